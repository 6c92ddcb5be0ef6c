package dev.decant.store.transfer;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ByteRateLimiter;
import dev.decant.store.transfer.TransferCalls.Carry;
import dev.decant.store.transfer.TransferCalls.Pace;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Whether one carry goes on, and how fast. A carry may take hours, so its mover can change that while it runs. */
final class CarryPace {
    private final BooleanSupplier wanted;
    private final Supplier<Pace> pace;
    private final ByteRateLimiter rate;

    /** For a carry that keeps the pace with which it was ordered. */
    CarryPace(ProtocolLoop loop, Carry carry, BooleanSupplier wanted) {
        this(loop, carry, wanted, Optional::empty);
    }

    CarryPace(ProtocolLoop loop, Carry carry, BooleanSupplier wanted, Supplier<Optional<Pace>> told) {
        Pace ordered = new Pace(Optional.of(carry.priority()), carry.bytesPerSecond());
        this.wanted = wanted;
        this.pace = () -> told.get().orElse(ordered);
        this.rate = new ByteRateLimiter(loop, () -> isLimited() ? pace.get().bytesPerSecond() : Long.MAX_VALUE);
    }

    boolean isWanted() {
        return wanted.getAsBoolean();
    }

    Optional<WorkPriority> priority() {
        return pace.get().priority();
    }

    /** Done once the rate allows more after these bytes. */
    CompletableFuture<Void> restAfter(long bytes) {
        rate.charge(bytes);
        return isLimited() ? rate.acquire(0) : Async.done();
    }

    /** A carry that nobody wants must not sleep on, as it holds a snapshot. */
    private boolean isLimited() {
        return pace.get().bytesPerSecond() != 0 && isWanted();
    }
}
