package dev.decant.budget;

import java.util.Arrays;

/**
 * A factor of the budget that goes by the median time of reads, against what that was before the work began. On a machine that is
 * nearly full, queues outlast the {@link Rests}, which then look no better than the work. The median shows that within a round, and a
 * host's stalls hardly move it. So this factor falls and recovers in seconds. Journal 4422.
 */
final class MedianPart {
    /** The median grows far less than the slowest requests do. Up to this much of that may be noise. */
    private static final double TOLERATED_RATIO = 1.3;

    private static final double MOST_FALL = 0.67;
    private static final double MOST_RISE = 1.25;
    private static final int LEAST_READS = 32;
    private static final int MOST_READS = 256;

    private static final double WEIGHT_OF_A_CALM_ROUND = 0.2;

    /** Clients may just have begun to read larger documents. So in a few minutes of work, any time becomes the usual one. */
    private static final double WEIGHT_OF_A_WORKING_ROUND = 0.01;

    private final long[] latest = new long[MOST_READS];
    private int count;
    private boolean wasCalm = true;
    private double calmNanos;
    private double part = SteeredPart.MOST;

    double value() {
        return part;
    }

    void add(long nanos) {
        latest[count++ % MOST_READS] = nanos;
    }

    /**
     * Rounds with few reads are taken together.
     *
     * @param inUse the least of all factors
     */
    void endRound(boolean isCalm, double inUse) {
        if (count >= LEAST_READS) {
            double median = takeMedian();
            // The first round after work still has its queues. And what the least budget does not cure is not the
            // work's doing.
            boolean isUsual = (isCalm && wasCalm) || part < 1.5 * SteeredPart.LEAST;
            double weight = isUsual ? WEIGHT_OF_A_CALM_ROUND : WEIGHT_OF_A_WORKING_ROUND;
            calmNanos = calmNanos == 0 ? median : calmNanos * Math.pow(median / calmNanos, weight);
            if (!isCalm) {
                double step = Math.max(MOST_FALL, Math.min(MOST_RISE, Math.sqrt(TOLERATED_RATIO * calmNanos / median)));
                part = Math.max(SteeredPart.LEAST, Math.min(SteeredPart.MOST, step * (step < 1 ? inUse : part)));
            }
        }
        wasCalm = isCalm;
    }

    private double takeMedian() {
        long[] sorted = Arrays.copyOf(latest, Math.min(count, MOST_READS));
        Arrays.sort(sorted);
        count = 0;
        return (double) Math.max(1, sorted[sorted.length / 2]);
    }
}
