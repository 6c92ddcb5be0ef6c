package dev.decant.mover.schedule;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A token bucket for starting moves. Thousands that start as fast as they can go through their steps in crowds. */
final class MoveStartRate {
    private final ProtocolLoop loop;
    private final Limits limits;
    private final BooleanSupplier isHeld;
    private double tokens;
    private long filledAt;

    MoveStartRate(ProtocolLoop loop, Limits limits, BooleanSupplier isHeld) {
        this.loop = loop;
        this.limits = limits;
        this.isHeld = isHeld;
        this.tokens = limits.moveStartsAtOnce();
        this.filledAt = loop.nanos();
    }

    /** A hold earns no tokens, or its end would let a crowd go. */
    boolean tryStart() {
        double earned = isHeld.getAsBoolean() ? 0 : (loop.nanos() - filledAt) / 1e9 * limits.moveStartsPerSecond();
        tokens = Math.min(limits.moveStartsAtOnce(), tokens + earned);
        filledAt = loop.nanos();
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }

    /** Done when it is worth trying again. */
    CompletableFuture<Void> next() {
        return Async.sleep(loop, Duration.ofSeconds(1).dividedBy(limits.moveStartsPerSecond()));
    }
}
