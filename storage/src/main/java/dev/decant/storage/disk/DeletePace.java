package dev.decant.storage.disk;

import java.time.Duration;

/**
 * How much of a deleted file {@link SlowDeletes} frees at once, and how long it then rests. Steps are as small and as rare as clients
 * would like, unless the backlog would then outlast {@link #WITHIN}. That goes by the clock, since on a busy host every short wait
 * lasts several times as long as it should. Journal 4420.
 */
final class DeletePace {
    static final Duration WITHIN = Duration.ofSeconds(20);
    static final long LEAST_STEP_BYTES = 256 << 10;

    /** Steps grow while they take less than half of this, as they do on a disk that is told nothing. */
    static final long STEP_NANOS = 300_000;

    private static final long MOST_STEP_BYTES = 64 << 20;
    private static final long MOST_CATCHING_UP_BYTES = 8 << 20;
    private static final long LEAST_BYTES_PER_SECOND = 16 << 20;

    /** So many times as long as a step took lies before the next. */
    private static final int REST = 3;

    /** What it is behind is made up for in about so many steps, and not in one. */
    private static final int STEPS_TO_CATCH_UP = 16;

    /** A longer wait was for an operator's hold, which does not count. */
    private static final long LONGEST_WAIT_NANOS = Duration.ofMillis(200).toNanos();

    private long gentleBytes = LEAST_STEP_BYTES;
    private double bytesPerNano;
    private double behindBytes;

    void begin(long backlogBytes) {
        bytesPerNano = Math.max(LEAST_BYTES_PER_SECOND / 1e9, (double) backlogBytes / WITHIN.toNanos());
        behindBytes = 0;
    }

    long stepBytes() {
        return gentleBytes + (long) (Math.max(0, behindBytes) / STEPS_TO_CATCH_UP);
    }

    /**
     * Gives how long to rest, in nanoseconds.
     *
     * @param waitedNanos between the last step and this one
     * @param wasWhole false if the file had less left than a step
     */
    long afterStep(long waitedNanos, long tookNanos, boolean wasWhole) {
        double fellDue = bytesPerNano * (double) (Math.min(waitedNanos, LONGEST_WAIT_NANOS) + tookNanos);
        behindBytes = Math.max(
                (double) -gentleBytes,
                Math.min(STEPS_TO_CATCH_UP * MOST_CATCHING_UP_BYTES, behindBytes + fellDue - (double) stepBytes()));
        if (tookNanos > STEP_NANOS) {
            gentleBytes = Math.max(LEAST_STEP_BYTES, gentleBytes / 2);
        } else if (tookNanos < STEP_NANOS / 2 && wasWhole) {
            gentleBytes = Math.min(MOST_STEP_BYTES, 2 * gentleBytes);
        }
        return Math.min(REST * tookNanos, (long) (Math.max(0, -behindBytes) / bytesPerNano));
    }
}
