package dev.decant.protocol.move;

import dev.decant.protocol.catalog.CopyTotals;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.row.Storage;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What the steps of a move ask of the store that holds its rows. Any of it may be repeated, by any mover, at any later time. */
public interface StepWork {
    /** This site's part of the step, after its handshake. The result goes into the confirmation. */
    CompletableFuture<CopyTotals> perform(MoveTask task, Step step, TableIncarnation incarnation);

    /** After the work of each step before the promotion: whether the target has lost deletion markers that the primary has collected, and so cannot give back. */
    CompletableFuture<Boolean> hasLostMarkers(MoveTask task, TableIncarnation incarnation);

    /** Before a collection begins. Fails unless each replica of the table, in every site, has just answered or has been replaced. */
    CompletableFuture<Void> requireEveryReplica(MoveTask task);

    /** Fails unless the target has just answered in every site. */
    CompletableFuture<Void> answeredLately(Storage target);

    /** Fails unless the replicas that this site uses serve every shard of the target. */
    CompletableFuture<Void> requireServed(MoveTask task, Storage target);

    /** Just before the other copies are sealed, which then happens in all sites at once. Fails unless every site can read all of the target. */
    CompletableFuture<Void> beforePurge(MoveTask task);

    /** A held move may have waited for days, and a promotion can be cancelled only while its target answers. */
    CompletableFuture<Void> beforePromotion(MoveTask task);

    /** The last look before this site's clients depend on the target alone. */
    CompletableFuture<Void> beforeSwitch(MoveTask task, TableIncarnation incarnation);

    /** What holds the step's work back, in words for an operator. */
    Optional<String> obstacle(Step step);

    /** The primary, unless it is the target already, as after an early cancel: that works with the destination dead. */
    static Optional<Storage> source(TableIncarnation incarnation) {
        return incarnation
                .primary()
                .filter(primary -> !incarnation.top().order().targets(primary));
    }
}
