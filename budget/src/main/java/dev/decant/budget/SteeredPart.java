package dev.decant.budget;

/** A factor of the budget, which each round moves a little by one {@link SlowShare}. It so settles where the excess is as tolerated. */
final class SteeredPart {
    static final double LEAST = 0.1;
    static final double MOST = 3;

    /** So many more of the waits may be slow beside work. Clients' p99 then grew by about a fifth. */
    private static final double TOLERATED_EXCESS = 0.01;

    private static final double MOST_GAIN = 2;
    private static final double MOST_STEP = 0.3;

    /**
     * How far noise alone may take the part's logarithm. A noisy node steers more slowly, since a move goes at the pace of its slowest
     * nodes, and among many some would always have drifted far down.
     */
    private static final double DRIFT = 0.25;

    private static final double WEIGHT_OF_A_ROUND = 0.03;

    private double part = 1;
    private double mean;
    private double variance = 0.03 * 0.03;

    double value() {
        return part;
    }

    /** @param most beyond which it does not rise */
    void step(double excess, double most) {
        // The gain rests on earlier rounds only. A stall of the host is rare and large in a rest, and frequent and
        // small outside.
        double gain = Math.min(MOST_GAIN, 2 * TOLERATED_EXCESS * DRIFT * DRIFT / variance);
        double step = Math.max(-MOST_STEP, Math.min(MOST_STEP, gain * (TOLERATED_EXCESS - excess)));
        part = Math.max(LEAST, Math.min(Math.max(most, part), part * Math.exp(step)));
        variance += WEIGHT_OF_A_ROUND * ((excess - mean) * (excess - mean) - variance);
        mean += 10 * WEIGHT_OF_A_ROUND * (excess - mean);
    }
}
