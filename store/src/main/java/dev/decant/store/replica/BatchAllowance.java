package dev.decant.store.replica;

import java.time.Duration;

/**
 * Tells a burst of a stream's batches from a lasting flow. Each batch of the catalog costs every replica of a site a sync. A lone
 * move should not wait for others to share those, but many moves can.
 */
final class BatchAllowance {
    /** More than one move makes. */
    static final int BURST = 64;

    private final long nanosEach;
    private long paidUntil;

    /** @param each how often a batch may come for good */
    BatchAllowance(Duration each, long now) {
        this.nanosEach = each.toNanos();
        this.paidUntil = now;
    }

    void count(long now) {
        paidUntil = now + Math.min(Math.max(0, paidUntil - now) + nanosEach, (BURST + 2) * nanosEach);
    }

    boolean isSpent(long now) {
        return paidUntil - now > BURST * nanosEach;
    }
}
