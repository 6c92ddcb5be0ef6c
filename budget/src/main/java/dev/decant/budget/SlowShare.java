package dev.decant.budget;

import java.util.Arrays;

/** Counts how much more often one kind of wait is slow beside background work than in its {@link Rests}. */
final class SlowShare {
    private static final int REMEMBERED = 2048;
    private static final int LEAST_KNOWN = 40;

    /** A wait is slow if it takes a quarter longer than all but so few of those at rest. The 99th percentile would take minutes to measure. */
    private static final double TAIL = 0.05;

    private static final double TOLERATED_RATIO = 1.25;

    /** What a wait may grow by in any case, as it is only a part of a request's time. */
    private static final long UNNOTICED_NANOS = 100_000;

    private final long[] atRest = new long[REMEMBERED];
    private long known;
    private long slowNanos = Long.MAX_VALUE;
    private int working;
    private int slowWorking;
    private int resting;
    private int slowResting;

    void add(long nanos, Rests.Phase phase) {
        int slow = nanos > slowNanos ? 1 : 0;
        if (phase == Rests.Phase.WORK) {
            working++;
            slowWorking += slow;
        } else if (phase == Rests.Phase.REST) {
            resting++;
            slowResting += slow;
            atRest[(int) (known++ % REMEMBERED)] = nanos;
        }
    }

    /** Gives this round's share of slow waits beside work, less that at rest. A noisy host raises both, and so leaves it at zero on average. */
    double endRound() {
        double excess =
                working == 0 || resting == 0 ? 0 : (double) slowWorking / working - (double) slowResting / resting;
        working = 0;
        slowWorking = 0;
        resting = 0;
        slowResting = 0;
        if (known >= LEAST_KNOWN) {
            long[] sorted = Arrays.copyOf(atRest, (int) Math.min(known, REMEMBERED));
            Arrays.sort(sorted);
            slowNanos =
                    (long) (TOLERATED_RATIO * (double) sorted[(int) ((1 - TAIL) * sorted.length)]) + UNNOTICED_NANOS;
        }
        return excess;
    }
}
