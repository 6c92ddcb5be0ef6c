package dev.decant.mover.groups;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.Bugs;
import dev.decant.store.call.Answer;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.transfer.Errands;
import dev.decant.store.transfer.MarkReader.Mark;
import dev.decant.store.transfer.TransferCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Gives a site's quorum what fills have brought one replica of a shard. A replica may answer a mover and yet reach no other, so for one
 * that fails, as a giver or a taker, a neighbour stands in.
 */
final class ShardSpread {
    private final Replicas replicas;
    private final Answer<Mark> model;
    private final Shard shard;
    private final Optional<WorkPriority> pace;
    private final BooleanSupplier wanted;
    private final List<Holder> tried = new ArrayList<>();
    private final List<Holder> served = new ArrayList<>();
    private final List<Throwable> failures = new ArrayList<>();

    /** @param pace absent if clients wait for it */
    ShardSpread(Replicas replicas, Answer<Mark> model, Optional<WorkPriority> pace, BooleanSupplier wanted) {
        this.replicas = replicas;
        this.model = model;
        this.shard = model.body().shard().shard();
        this.pace = pace;
        this.wanted = wanted;
    }

    /** Once only. */
    CompletableFuture<Void> to(List<Answer<Mark>> quorum) {
        return serve(quorum, quorum.size())
                .thenCompose(first -> failures.isEmpty()
                        ? Async.done()
                        : replicas.answering(quorum.get(0).from().site(), shard)
                                .thenCompose(all -> serve(all, quorum.size())))
                .thenCompose(ended -> served.size() == quorum.size()
                        ? Async.done()
                        : CompletableFuture.failedFuture(failures.get(0)));
    }

    private CompletableFuture<Void> serve(List<Answer<Mark>> takers, int needed) {
        return Async.forEach(takers, 1, it -> {
            Holder taker = it.from();
            if (served.size() == needed
                    || !it.voice().voting()
                    || it.body().shard().state().isSealed()
                    || tried.stream().anyMatch(other -> other.seat() == taker.seat())) {
                return Async.done();
            }
            tried.add(taker);
            return (hasAll(it) ? Async.done() : copyTo(taker)).handle((copied, failure) -> {
                if (failure == null) {
                    return served.add(taker);
                }
                Bugs.reportIfBug(failure);
                return failures.add(failure);
            });
        });
    }

    /** From a neighbour if one is served, so that the rows cross between the sites once. */
    private CompletableFuture<Void> copyTo(Holder taker) {
        Holder first = served.isEmpty() ? model.from() : served.get(served.size() - 1);
        return copy(first, taker)
                .exceptionallyCompose(failure -> replicas.answering(model.from().site(), shard)
                        .thenCompose(all -> copyFromAny(
                                all.stream()
                                        .filter(this::hasAll)
                                        .map(Answer::from)
                                        .filter(it -> !it.id().equals(first.id()))
                                        .toList(),
                                taker,
                                failure)));
    }

    private CompletableFuture<Void> copyFromAny(List<Holder> givers, Holder taker, Throwable lastFailure) {
        return givers.isEmpty() || !(Async.cause(lastFailure) instanceof Unavailable)
                ? CompletableFuture.failedFuture(lastFailure)
                : copy(givers.get(0), taker)
                        .exceptionallyCompose(failure -> copyFromAny(givers.subList(1, givers.size()), taker, failure));
    }

    private boolean hasAll(Answer<Mark> other) {
        ShardRecord has = other.body().shard();
        return other.voice().voting()
                && other.body().isFilled()
                && has.lineage().covers(model.body().shard().lineage());
    }

    private CompletableFuture<Void> copy(Holder giver, Holder taker) {
        return Async.call(() -> {
            Errands.requireWanted(wanted);
            return replicas.errands()
                    .run(taker, TransferCalls.RESTORE, new TransferCalls.Restore(shard, giver, pace), wanted)
                    .thenAccept(restored -> {});
        });
    }
}
