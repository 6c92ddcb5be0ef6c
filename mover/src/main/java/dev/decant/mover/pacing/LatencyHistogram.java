package dev.decant.mover.pacing;

import dev.decant.protocol.support.RecordCodec;

/** How many requests took how long, in steps of a fifth from 0.1 ms to 1.6 s. Small enough for every heartbeat. */
public final class LatencyHistogram {
    private static final double LEAST_NANOS = 100_000;
    private static final double STEP = StrictMath.log(2) / 4;
    private static final int STEPS = 56;

    private final long[] counts = new long[STEPS];

    public void record(long nanos) {
        counts[(int) Math.min(STEPS - 1, position((double) nanos))]++;
    }

    public void add(LatencyHistogram other) {
        for (int step = 0; step < STEPS; step++) {
            counts[step] += other.counts[step];
        }
    }

    public long count() {
        return (long) slowerThan(0);
    }

    /** Within a step, requests are taken to be spread evenly. */
    public double slowerThan(double nanos) {
        double position = position(nanos);
        double slower = 0;
        for (int step = 0; step < STEPS; step++) {
            slower += counts[step] * Math.max(0, Math.min(1, step + 1 - position));
        }
        return slower;
    }

    /** The time, in nanoseconds, that this share of the requests exceeded. There must have been some. */
    public double exceededBy(double share) {
        double left = share * count();
        int step = STEPS - 1;
        for (; counts[step] < left; step--) {
            left -= counts[step];
        }
        return LEAST_NANOS * StrictMath.exp(STEP * (step + 1 - left / counts[step]));
    }

    private static double position(double nanos) {
        return StrictMath.log(Math.max(1, nanos / LEAST_NANOS)) / STEP;
    }

    RecordCodec.Out write(RecordCodec.Out out) {
        for (long count : counts) {
            out.number(count);
        }
        return out;
    }

    static LatencyHistogram read(RecordCodec.In in) {
        LatencyHistogram latencies = new LatencyHistogram();
        for (int step = 0; step < STEPS; step++) {
            latencies.counts[step] = in.number();
        }
        return latencies;
    }
}
