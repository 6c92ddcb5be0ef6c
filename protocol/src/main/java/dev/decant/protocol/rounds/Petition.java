package dev.decant.protocol.rounds;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.Overloaded;
import dev.decant.protocol.port.Unavailable;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A request that waits for a round. */
final class Petition {
    /** An expiry gets no ruling. */
    final CompletableFuture<Optional<Ruling>> answer = new CompletableFuture<>();

    final Change change;
    final BooleanSupplier isWanted;
    final long arrivedNanos;
    private final boolean isReserved;

    /** One without a reservation gets it in its first round. An expiry needs none, as a second one changes nothing. */
    Optional<RequestId> id;

    /** Whether some ballot's value has it, and so it may yet take effect. */
    boolean isProposed;

    Petition(Change change, Optional<RequestId> id, BooleanSupplier isWanted, long arrivedNanos) {
        this.change = change;
        this.id = id;
        this.isReserved = id.isPresent();
        this.isWanted = isWanted;
        this.arrivedNanos = arrivedNanos;
    }

    /** Whether it has a reservation from no later than that, and no round has taken it up yet. */
    boolean isReservedUpTo(long micros) {
        return isReserved && !isProposed && micros != 0 && id.orElseThrow().high() <= micros;
    }

    /** The timestamp of its reservation, or 0. */
    long reservedMicros() {
        return isReserved ? id.orElseThrow().high() : 0;
    }

    /** A refusal says that nothing has changed, which nobody knows once the request has been proposed. */
    void fail(Throwable failure) {
        answer.completeExceptionally(
                isProposed && (failure instanceof RequestRefused || failure instanceof Overloaded)
                        ? new Unavailable("during the write: " + failure.getMessage())
                        : failure);
    }

    void tell(Ruling ruling) {
        try {
            answer.complete(Optional.of(ruling.requireFor(id.orElseThrow())));
        } catch (RequestRefused refusal) {
            answer.completeExceptionally(refusal);
        }
    }
}
