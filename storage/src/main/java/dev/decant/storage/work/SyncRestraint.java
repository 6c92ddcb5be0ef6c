package dev.decant.storage.work;

/**
 * Holds background work back while it makes clients' syncs slow, which no count of CPU shows. It compares the syncs beside
 * such work with those of quiet times.
 */
public final class SyncRestraint {
    /** Fewer syncs than these say too little, and mean that there are hardly any clients. */
    private static final int LEAST_SYNCS = 20;

    private static final double TOLERATED_RATIO = 1.5;
    private static final double TOLERATED_NANOS = 300_000;
    private static final double WEIGHT_OF_A_QUIET_SAMPLE = 0.1;
    private static final double BACK_OFF = 0.7;
    private static final double RECOVERY = 0.1;

    /** A disk may be slow for other reasons, so the work is never held back altogether. */
    private static final double LEAST_PART = 0.2;

    private long syncs;
    private long syncNanos;
    private double quietNanos;
    private double part = 1;

    public synchronized void synced(long nanos) {
        syncs++;
        syncNanos += nanos;
    }

    /** Ends a sample, and returns the part of its budget that background work may now use. */
    public synchronized double sample(boolean hadBackgroundWork) {
        boolean isSlow = false;
        if (syncs >= LEAST_SYNCS) {
            double mean = (double) syncNanos / syncs;
            if (hadBackgroundWork) {
                isSlow = quietNanos > 0 && mean > TOLERATED_RATIO * quietNanos + TOLERATED_NANOS;
            } else {
                quietNanos += (quietNanos > 0 ? WEIGHT_OF_A_QUIET_SAMPLE : 1) * (mean - quietNanos);
            }
        }
        part = isSlow ? Math.max(LEAST_PART, part * BACK_OFF) : Math.min(1, part + RECOVERY);
        syncs = 0;
        syncNanos = 0;
        return part;
    }
}
