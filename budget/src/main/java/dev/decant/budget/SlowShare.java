package dev.decant.budget;

import java.util.Arrays;
import java.util.OptionalDouble;

/** Counts how much more often one kind of request is slow beside background work than in its {@link Rests}. */
final class SlowShare {
    private static final int REMEMBERED = 2048;
    private static final int LEAST_KNOWN = 100;

    /** The 98th percentile stands in for the 99th, which would take twice as long to measure. */
    private static final double TAIL = 0.02;

    /** It may grow so much. Clients are promised 1.25, and also feel the steps of moves, which do not rest, and their own way to the server. */
    private static final double TOLERATED_RATIO = 1.15;

    private static final double LEAST_TOLERATED = TAIL / 4;

    private final long[] atRest = new long[REMEMBERED];
    private long known;
    private long slowNanos = Long.MAX_VALUE;
    private double tolerated = LEAST_TOLERATED;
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

    /** If not, the slow requests of a rest meet the work after it, and the two look alike whatever the work does. */
    boolean fitInARest() {
        return slowNanos == Long.MAX_VALUE || slowNanos < 1_000_000 * Rests.CALM_MILLIS;
    }

    /** The excess at which the percentile has grown as far as it may. */
    double tolerated() {
        return tolerated;
    }

    /** Gives this round's share of slow requests beside work, less that at rest. A noisy host raises both, and so leaves it at zero on average. */
    OptionalDouble endRound() {
        OptionalDouble excess = working == 0 || resting == 0 || slowNanos == Long.MAX_VALUE
                ? OptionalDouble.empty()
                : OptionalDouble.of((double) slowWorking / working - (double) slowResting / resting);
        working = 0;
        slowWorking = 0;
        resting = 0;
        slowResting = 0;
        return excess;
    }

    /** Sets anew what counts as slow. That takes a tenth of a millisecond. */
    void review() {
        if (known >= LEAST_KNOWN) {
            long[] sorted = Arrays.copyOf(atRest, (int) Math.min(known, REMEMBERED));
            Arrays.sort(sorted);
            long slow = (long) (TOLERATED_RATIO * (double) sorted[(int) ((1 - TAIL) * sorted.length)]);
            double slowAnyway =
                    (double) Arrays.stream(sorted).filter(it -> it > slow).count() / sorted.length;
            slowNanos = slow;
            tolerated = Math.max(LEAST_TOLERATED, TAIL - slowAnyway);
        }
    }
}
