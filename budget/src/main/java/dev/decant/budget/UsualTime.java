package dev.decant.budget;

import java.util.Arrays;

/**
 * Compares the median time of reads with what it was before the work began. On a machine that is nearly full, queues outlast the
 * {@link Rests}, which then look no better than the work. The median shows that within a round, and a host's stalls hardly move it.
 * Journal 4422.
 */
final class UsualTime {
    private static final int LEAST_READS = 32;
    private static final int MOST_READS = 256;

    private static final double WEIGHT_OF_A_CALM_ROUND = 0.2;

    /** Clients may just have begun to read larger documents. So in a few minutes of work, any time becomes the usual one. */
    private static final double WEIGHT_OF_A_WORKING_ROUND = 0.01;

    private final long[] latest = new long[MOST_READS];
    private int count;
    private boolean wasCalm = true;
    private double calmNanos;
    private double ratio = 1;

    void add(long nanos) {
        latest[count++ % MOST_READS] = nanos;
    }

    /** Gives the median over the calm one. Rounds with few reads are taken together. */
    double endRound(boolean isCalm) {
        if (count >= LEAST_READS) {
            long[] sorted = Arrays.copyOf(latest, Math.min(count, MOST_READS));
            Arrays.sort(sorted);
            double median = (double) Math.max(1, sorted[sorted.length / 2]);
            // The first round after work still has its queues.
            double weight = isCalm && wasCalm ? WEIGHT_OF_A_CALM_ROUND : WEIGHT_OF_A_WORKING_ROUND;
            calmNanos = calmNanos == 0 ? median : calmNanos * Math.pow(median / calmNanos, weight);
            ratio = median / calmNanos;
            count = 0;
        }
        wasCalm = isCalm;
        return ratio;
    }
}
