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
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Pauses;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.support.Async;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a batch does about one of its items. */
final class BatchItemExecutor {
    /** An item after a look, and its move while that is under way. */
    record Seen(BatchItem item, Optional<MoveStatus> move) {}

    private final Settings settings;
    private final Catalog catalog;
    private final MoveCommands moves;
    private final Header header;

    /** By move, the wish that it has been told. To tell it again would change nothing, and costs a read. */
    private final Map<String, DesiredState> told = new HashMap<>();

    BatchItemExecutor(Settings settings, Catalog catalog, MoveCommands moves, Header header) {
        this.settings = settings;
        this.catalog = catalog;
        this.moves = moves;
        this.header = header;
    }

    /**
     * Orders the item's move unless it has been, and looks at it. The idempotency key makes one call do both. It orders
     * even a move that it will cancel at once: the cancel then outranks an earlier driver's order that is still on its way,
     * unless that one outranks the move, and then it is cancelled in its turn.
     */
    CompletableFuture<Seen> attend(BatchItem item, DesiredState desired, boolean detailed) {
        return moves.start(item.move().table(), requestOf(item), header.origin().by(), detailed)
                .thenCompose(move -> judge(item, move, desired))
                .exceptionallyCompose(failure -> Async.cause(failure) instanceof RequestRefused refusal
                        ? refused(item, desired, refusal)
                        : CompletableFuture.failedFuture(failure));
    }

    CompletableFuture<Boolean> isOrdered(BatchItem item) {
        return findMove(item).thenApply(Optional::isPresent);
    }

    CompletableFuture<Optional<MoveCommands.Started>> findMove(BatchItem item) {
        return moves.findStarted(item.move().table(), requestOf(item));
    }

    private MoveRequest requestOf(BatchItem item) {
        MovePlan.Move line = item.move();
        return new MoveRequest(
                line.placement(),
                line.shards(),
                new Order.Terms(line.retain(), line.hold(), line.priority(), header.name(), line.collect()),
                Optional.of("batch " + header.name() + " " + header.digest()),
                line.runs());
    }

    private CompletableFuture<Seen> judge(BatchItem item, MoveStatus move, DesiredState desired) {
        if (move.step().isAtLeast(Step.PROMOTED)) {
            // Its pause can cross the promotion. The batch lets go of the move here, and would never lift it.
            CompletableFuture<?> running = move.paused() ? liftPause(move.table(), move.id()) : Async.done();
            return running.thenCompose(resumed -> conclude(item, move));
        }
        if (move.superseded()) {
            return conclude(item, move);
        }
        if (desired.isCancel()) {
            // Only a look after the write tells whether it came in time, so the next round counts it.
            return moves.cancelForBatch(
                            move.table(), move.order(), header.origin().by())
                    .thenApply(written -> new Seen(item, Optional.of(move)));
        }
        if (told.getOrDefault(move.id(), DesiredState.FIRST).equals(desired)) {
            return CompletableFuture.completedFuture(new Seen(item, Optional.of(move)));
        }
        return moves.changePauses(
                        move.table(),
                        move.id(),
                        it -> it.followBatch(Math.toIntExact(desired.count()), desired.isPause()))
                .thenApply(now -> {
                    told.put(move.id(), desired);
                    return new Seen(item, Optional.of(now));
                });
    }

    private CompletableFuture<MoveStatus> liftPause(String table, String move) {
        return moves.changePauses(table, move, Pauses::liftPauseOfBatch);
    }

    private CompletableFuture<Void> liftPauseUnlessOver(String table, String move) {
        return liftPause(table, move)
                .thenAccept(lifted -> {})
                .exceptionallyCompose(failure -> Async.cause(failure) instanceof RequestRefused
                        ? Async.done()
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Seen> refused(BatchItem item, DesiredState desired, RequestRefused refusal) {
        return switch (refusal.code()) {
            case "same-shape" ->
                lookAtPromoted(item)
                        .thenCompose(table -> ended(
                                table.map(it -> MoveOutcome.isInEverySite(
                                                        it, it.top().rank(), settings.sites()))
                                                .orElse(true)
                                        ? item.at(BatchItem.Stage.PROMOTED)
                                        : item));
            case "table-not-found" ->
                catalog.load(item.table())
                        .thenCompose(facts -> ended(
                                wasPromoted(facts, item)
                                        ? item.at(BatchItem.Stage.PROMOTED)
                                        : item.refused(requireNonNull(refusal.getMessage()))));
            // It went on while the batch was steering it, and the next look will tell how.
            case "move-superseded" -> ended(item);
            case "move-in-progress" -> awaitIfMoreUrgent(item, desired, refusal);

            default -> ended(item.refused(requireNonNull(refusal.getMessage())));
        };
    }

    /** A line waits for a more urgent move of its table, and is ordered once that is promoted. A proposed one does not, as its reason may be gone by then. */
    private CompletableFuture<Seen> awaitIfMoreUrgent(BatchItem item, DesiredState desired, RequestRefused refusal) {
        return catalog.load(item.table())
                .thenApply(facts -> item.move()
                        .table()
                        .in(facts)
                        .map(TableIncarnation::top)
                        .filter(top -> item.move().because().isEmpty())
                        .filter(top -> MoveCommands.isMoreUrgent(
                                top.order().terms(), requestOf(item).terms()))
                        .map(top -> new Seen(
                                desired.isCancel() ? item.at(BatchItem.Stage.CANCELLED) : item, Optional.empty()))
                        .orElseGet(
                                () -> new Seen(item.refused(requireNonNull(refusal.getMessage())), Optional.empty())));
    }

    /** Whether the line's move was the last to be promoted before its table was deleted. */
    private boolean wasPromoted(TableFacts facts, BatchItem item) {
        return facts.incarnations().stream()
                .filter(it -> item.move().table().allows(it.number()))
                .flatMap(it -> it.orders().stream()
                        .filter(order -> order.order().target().isPresent() && order.reached(Step.PROMOTED))
                        .limit(1))
                .map(OrderState::order)
                .anyMatch(
                        it -> it.kind() == Order.Kind.MOVE && it.terms().batch().equals(header.name()));
    }

    /** For a move that is promoted or superseded. Until its outcome is final, it waits for what the table's latest order does. */
    private CompletableFuture<Seen> conclude(BatchItem item, MoveStatus move) {
        return lookAtPromoted(item).thenCompose(found -> {
            if (found.isEmpty()) {
                return ended(item.at(
                        move.step().isAtLeast(Step.PROMOTED) ? BatchItem.Stage.PROMOTED : BatchItem.Stage.CANCELLED));
            }
            TableIncarnation table = found.get();
            TableFacts facts = new TableFacts(item.table(), List.of(table), List.of(), List.of(), List.of());
            BatchItem.Stage stage = new MoveOutcome(table, move, settings.sites()).stage();
            if (stage == BatchItem.Stage.MOVING) {
                MoveStatus shown = move.superseded()
                        ? move.waitingAs(moves.brief(facts, table.latestMove(settings.sites())))
                        : move;
                return CompletableFuture.completedFuture(new Seen(item, Optional.of(shown)));
            }
            boolean isPruned = table.find(move.order().rank()).isEmpty();
            return isPruned
                    ? moves.isCancelledByBatch(facts, move.order())
                            .thenCompose(undone -> ended(item.at(undone ? BatchItem.Stage.CANCELLED : stage)))
                    : ended(item.at(stage));
        });
    }

    private static CompletableFuture<Seen> ended(BatchItem item) {
        return CompletableFuture.completedFuture(new Seen(item, Optional.empty()));
    }

    /** Whether the table is down to one copy, be it through this move's purge or a rollback's. */
    CompletableFuture<Boolean> isPurged(BatchItem item) {
        return lookAtPromoted(item)
                .thenApply(table -> table.map(
                                it -> it.storages(settings.sites()).size() == 1)
                        .orElse(true));
    }

    /** An earlier driver's pause may land after the batch has let go of the move, or on that driver's own late order. */
    private CompletableFuture<Optional<TableIncarnation>> lookAtPromoted(BatchItem item) {
        return catalog.load(item.table()).thenApply(facts -> {
            Optional<TableIncarnation> table = item.move().table().in(facts);
            table.map(it -> it.latestMove(settings.sites()))
                    .filter(move -> move.order().terms().batch().equals(header.name()))
                    .filter(move -> move.pauses().isPausedByBatch())
                    .ifPresent(move -> Async.detach(
                            liftPauseUnlessOver(item.table(), move.order().moveId())));
            return table;
        });
    }
}
