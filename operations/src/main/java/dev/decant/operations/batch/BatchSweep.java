package dev.decant.operations.batch;

import static java.util.Objects.requireNonNull;

import dev.decant.operations.tables.MoveCommands;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.support.Async;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Rolls back or expires each move of a batch, by the very commands that an operator would give one by one. It all happens
 * within the call, and no mover acts on it later, when the tables may have been moved again. A call that fails has done a
 * part, and a repeat does the rest.
 */
public final class BatchSweep {
    private static final int TABLES_AT_ONCE = 256;

    /** A move to follow: the one that takes the table back, or the one whose old copy goes. */
    public record Ordered(String table, String id) {}

    /** A table that the batch has moved, and that is left as it is. */
    public record Skipped(String table, String reason) {}

    /** Both lists are by table. A line that has moved nothing is in neither. */
    public record Outcome(MoveBatch batch, List<Ordered> ordered, List<Skipped> skipped) {}

    private final MoveCommands moves;
    private final Map<String, Ordered> ordered = new TreeMap<>();
    private final Map<String, Skipped> skipped = new TreeMap<>();

    BatchSweep(MoveCommands moves) {
        this.moves = moves;
    }

    CompletableFuture<Void> over(
            BatchItemExecutor plan,
            List<BatchItem> items,
            Function<MoveCommands.Started, CompletableFuture<?>> action) {
        return Async.forEach(
                items,
                TABLES_AT_ONCE,
                item -> plan.findMove(item)
                        .thenCompose(found ->
                                found.isPresent() ? action.apply(found.get()).thenRun(() -> {}) : Async.done())
                        .exceptionallyCompose(failure -> Async.cause(failure) instanceof RequestRefused refusal
                                ? skip(item.table(), requireNonNull(refusal.getMessage()))
                                : CompletableFuture.failedFuture(failure)));
    }

    /** Also one that is not promoted here, as another site may be promoting it. */
    CompletableFuture<Void> rollBack(MoveCommands.Started line, String by) {
        MoveStatus move = line.move();
        if (!stands(line) && !isUndone(line)) {
            return skip(move.table(), "it has been moved again since");
        }
        return isUndone(line) && line.latest().step().isAtLeast(Step.PROMOTED)
                ? CompletableFuture.completedFuture(line.latest()).thenAccept(this::note)
                : moves.cancel(move.table(), move.id(), true, by).thenAccept(this::note);
    }

    /** After a rollback, the old copy is the one that the batch made. */
    CompletableFuture<Void> expire(MoveCommands.Started line) {
        boolean isLatestItsRollback =
                isUndone(line) && line.latest().from().equals(line.move().to());
        MoveStatus move = isLatestItsRollback ? line.latest() : line.undoneBy().orElse(line.move());
        boolean wasCancelled = !move.step().isAtLeast(Step.PROMOTED) && move.superseded();
        return wasCancelled || move.step() == Step.PURGED
                ? Async.done()
                : moves.expire(move.table(), move.id()).thenAccept(this::note);
    }

    /** Also if a later move has been cancelled. */
    private static boolean stands(MoveCommands.Started line) {
        return line.latest().order().targets(line.move().to());
    }

    private static boolean isUndone(MoveCommands.Started line) {
        return line.latest().order().targets(line.move().from());
    }

    private void note(MoveStatus move) {
        ordered.put(move.table(), new Ordered(move.table(), move.id()));
    }

    private CompletableFuture<Void> skip(String table, String reason) {
        skipped.put(table, new Skipped(table, reason));
        return Async.done();
    }

    int orderedCount() {
        return ordered.size();
    }

    Outcome outcome(MoveBatch batch) {
        return new Outcome(batch, List.copyOf(ordered.values()), List.copyOf(skipped.values()));
    }
}
