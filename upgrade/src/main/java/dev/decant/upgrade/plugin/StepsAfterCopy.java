package dev.decant.upgrade.plugin;

import dev.decant.protocol.catalog.CopyTotals;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.move.StepWork;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A fill or a carry reads replicas, and would miss the rows that are still on a ring. So no step is confirmed for a table until its
 * storages are copied. Only a deletion goes ahead, as far as its purge, since it reads nothing.
 */
record StepsAfterCopy(StepWork work, Function<TableIncarnation, CompletableFuture<Void>> requireCopied)
        implements StepWork {
    @Override
    public CompletableFuture<CopyTotals> perform(MoveTask task, Step step, TableIncarnation incarnation) {
        return (task.order().isDeletion() && step != Step.PURGED ? Async.done() : requireCopied.apply(incarnation))
                .thenCompose(copied -> work.perform(task, step, incarnation));
    }

    @Override
    public CompletableFuture<Boolean> hasLostMarkers(MoveTask task, TableIncarnation incarnation) {
        return work.hasLostMarkers(task, incarnation);
    }

    @Override
    public CompletableFuture<Void> answeredLately(Storage target) {
        return work.answeredLately(target);
    }

    @Override
    public CompletableFuture<Void> requireServed(MoveTask task, Storage target) {
        return work.requireServed(task, target);
    }

    @Override
    public CompletableFuture<Void> beforePromotion(MoveTask task) {
        return requireCopied.apply(task.incarnation()).thenCompose(copied -> work.beforePromotion(task));
    }

    @Override
    public CompletableFuture<Void> beforeSwitch(MoveTask task, TableIncarnation incarnation) {
        return requireCopied.apply(incarnation).thenCompose(copied -> work.beforeSwitch(task, incarnation));
    }

    @Override
    public Optional<String> obstacle(Step step) {
        return work.obstacle(step);
    }
}
