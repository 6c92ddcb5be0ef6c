package dev.decant.operations.batch;

import static java.util.Objects.requireNonNull;

import dev.decant.mover.config.Settings;
import dev.decant.operations.batch.MoveBatch.DesiredState;
import dev.decant.operations.batch.MoveBatch.Header;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.tables.MoveCommands;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.support.Async;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a batch does about one of its items, by the same calls as an operator would. */
record BatchItemExecutor(Settings settings, Catalog catalog, MoveCommands moves, Header header) {

    /** An item after a look, and its move while that is under way. */
    record Seen(BatchItem item, Optional<MoveStatus> move) {}

    /**
     * Orders the item's move unless it has been, and looks at it. The idempotency key makes one call do both.
     *
     * @param newDesired to pass on. An old one is not, so that an operator can still pause or resume one move by hand
     */
    CompletableFuture<Seen> attend(BatchItem item, Optional<DesiredState> newDesired, boolean detailed) {
        MovePlan.Move line = item.move();
        MoveRequest request = new MoveRequest(
                line.placement(),
                line.shards(),
                new Order.Terms(line.retain(), line.hold(), line.priority(), header.name()),
                Optional.of("batch " + header.name() + " " + header.digest()));
        return moves.start(line.table(), request, header.origin().by(), detailed)
                .thenCompose(move -> judge(item, move, newDesired))
                .exceptionallyCompose(failure -> Async.cause(failure) instanceof RequestRefused refusal
                        ? refused(item, refusal)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Seen> judge(BatchItem item, MoveStatus move, Optional<DesiredState> newDesired) {
        if (move.step().isAtLeast(Step.PROMOTED)) {
            // A pause can cross the promotion. The batch lets go of the move here, and would never lift it.
            CompletableFuture<?> running = move.paused() ? moves.resume(move.table(), move.id()) : Async.done();
            return running.thenCompose(resumed -> ended(item.at(BatchItem.Stage.PROMOTED)));
        }
        if (move.superseded()) {
            return ended(item.at(BatchItem.Stage.CANCELLED));
        }
        if (newDesired.filter(DesiredState::isCancel).isPresent()) {
            return moves.cancel(move.table(), move.id(), true, header.origin().by())
                    .thenCompose(back -> ended(item.at(BatchItem.Stage.CANCELLED)));
        }
        CompletableFuture<MoveStatus> steered = newDesired
                .filter(desired -> desired.isPause() != move.paused())
                .map(desired -> desired.isPause()
                        ? moves.pause(move.table(), move.id())
                        : moves.resume(move.table(), move.id()))
                .orElse(CompletableFuture.completedFuture(move));
        return steered.thenApply(now -> new Seen(item, Optional.of(now)));
    }

    private static CompletableFuture<Seen> refused(BatchItem item, RequestRefused refusal) {
        return ended(
                switch (refusal.code()) {
                    case "same-shape" -> item.at(BatchItem.Stage.PROMOTED);
                    // It went on while the batch was steering it, and the next look will tell how.
                    case "move-superseded", "old-copy-expired" -> item;
                    default -> item.refused(requireNonNull(refusal.getMessage()));
                });
    }

    private static CompletableFuture<Seen> ended(BatchItem item) {
        return CompletableFuture.completedFuture(new Seen(item, Optional.empty()));
    }

    /** Whether the table is down to one copy, be it through this move's purge or a rollback's. */
    CompletableFuture<Boolean> isPurged(BatchItem item) {
        return catalog.load(item.move().table().name())
                .thenApply(facts -> item.move()
                        .table()
                        .in(facts)
                        .map(incarnation ->
                                incarnation.storages(settings.sites()).size() == 1)
                        .orElse(true));
    }
}
