package dev.decant.protocol.documents;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Repeats a read, ever less often, until its row covers a version. */
record AwaitedRead(ProtocolLoop loop, Supplier<CompletableFuture<Optional<Row>>> read, DocumentVersion version) {
    private static final long FIRST_REST_NANOS = 5_000_000;
    private static final long LONGEST_REST_NANOS = 250_000_000;

    /** It looks once more at the very end. A read that fails is repeated too, as a new table is ready in one site before another. */
    CompletableFuture<Optional<Row>> within(Duration wait, BooleanSupplier isWanted) {
        CompletableFuture<Optional<Row>> answer = new CompletableFuture<>();
        look(loop.nanos(), wait.toNanos(), isWanted, answer);
        return answer;
    }

    private void look(long began, long waitNanos, BooleanSupplier isWanted, CompletableFuture<Optional<Row>> answer) {
        Async.whenEnded(Async.call(read).thenApply(this::requireCovered), (row, failure) -> {
            if (failure == null) {
                answer.complete(row);
                return;
            }
            Throwable cause = Async.cause(failure);
            long waited = loop.nanos() - began;
            if (waited >= waitNanos
                    || !(cause instanceof NotYet || cause instanceof Unavailable)
                    || !isWanted.getAsBoolean()) {
                answer.completeExceptionally(cause);
                return;
            }
            // So it answers at most a tenth later than it could have.
            long rest = Math.max(FIRST_REST_NANOS, Math.min(LONGEST_REST_NANOS, waited / 10));
            loop.after(
                    Duration.ofNanos(Math.min(rest, waitNanos - waited)),
                    () -> look(began, waitNanos, isWanted, answer));
        });
    }

    /** Comparing the strings would not do: another site's patch can be greater without containing the caller's. */
    private Optional<Row> requireCovered(Optional<Row> found) {
        if (found.filter(row -> row.shownVersion().covers(version)).isEmpty() && Safeguard.AT_LEAST_COVERS.holds()) {
            throw new NotYet();
        }
        return found;
    }
}
