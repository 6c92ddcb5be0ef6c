package dev.decant.store.quorum;

import dev.decant.store.format.Holder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The nodes that a poll has waited for in vain, to replace an answer that seemed to be from a resumed machine. No other poll waits
 * for one until it has answered something. Otherwise a wrong clock beside a dead node would slow every request.
 */
final class SilentNodes {
    private final LongSupplier nanos;
    private final long askEveryNanos;
    private final Map<String, Long> lastAsked = new HashMap<>();

    SilentNodes(LongSupplier nanos, Duration askEvery) {
        this.nanos = nanos;
        this.askEveryNanos = askEvery.toNanos();
    }

    void add(Holder holder) {
        lastAsked.put(holder.node().name(), nanos.getAsLong());
    }

    void heard(Holder holder) {
        if (!lastAsked.isEmpty()) {
            lastAsked.remove(holder.node().name());
        }
    }

    boolean has(Holder holder) {
        return lastAsked.containsKey(holder.node().name());
    }

    /** Whether it is time to find out if that one is back. */
    boolean isDue(Holder holder) {
        Long asked = lastAsked.get(holder.node().name());
        return asked == null || nanos.getAsLong() - asked >= askEveryNanos;
    }
}
