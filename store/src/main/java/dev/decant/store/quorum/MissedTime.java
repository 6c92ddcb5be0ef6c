package dev.decant.store.quorum;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts the time that this process's monotonic clock has missed, by the clocks in its quorums' answers. Only how far each node's clock
 * has gone on since its last answer matters, so they may show any time. Both of a quorum must have gone on.
 */
final class MissedTime {
    /** Less is drift, and well within a lease's margin. */
    private static final long LEAST_MICROS = 100_000;

    /** Longer than any lease. A wild clock's nanoseconds would overflow. */
    private static final long MOST_MICROS = 86_400_000_000L;

    /** How far a node's clock is ahead of {@link #micros}. */
    private static final class Lead {
        long micros;
    }

    private final LongSupplier nanos;
    private final Map<String, Lead> leads = new HashMap<>();
    private @Nullable Lead lastHeard;
    private long missedMicros;

    MissedTime(LongSupplier nanos) {
        this.nanos = nanos;
    }

    long missedNanos() {
        return missedMicros * 1000;
    }

    /** The monotonic clock, with what it is known to have missed. */
    long micros() {
        return nanos.getAsLong() / 1000 + missedMicros;
    }

    /**
     * A quorum of one names its node twice.
     *
     * @param askedAt by {@link #micros}, before either was asked
     */
    void heard(long askedAt, String node, long clock, String otherNode, long otherClock) {
        long now = micros();
        Lead one = leads.get(node);
        Lead other = leads.get(otherNode);
        // Nodes that are both new to this process are taken to show what the last one did.
        Lead guess = one == null && other == null ? lastHeard : null;
        long missed = Math.min(
                gain(one == null ? guess : one, clock - now), gain(other == null ? guess : other, otherClock - now));
        long gained = missed > LEAST_MICROS && missed < Long.MAX_VALUE ? Math.min(missed, MOST_MICROS) : 0;
        missedMicros += gained;
        note(node, one, clock - now - gained, clock - askedAt - gained);
        lastHeard = note(otherNode, other, otherClock - now - gained, otherClock - askedAt - gained);
    }

    private static long gain(@Nullable Lead before, long leastLeadNow) {
        return before == null ? Long.MAX_VALUE : leastLeadNow - before.micros;
    }

    /** The node read its clock between the question and the answer, so a slow answer changes nothing that is known. */
    private Lead note(String node, @Nullable Lead known, long least, long most) {
        Lead lead = known != null ? known : leads.computeIfAbsent(node, first -> new Lead());
        lead.micros = known == null ? most : Math.max(least, Math.min(most, lead.micros));
        return lead;
    }
}
