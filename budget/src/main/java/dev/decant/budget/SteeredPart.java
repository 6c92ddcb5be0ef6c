package dev.decant.budget;

/** A factor of the budget, which each round moves a little by one {@link SlowShare}. It so settles where the excess is as tolerated. */
final class SteeredPart {
    static final double LEAST = 0.1;
    static final double MOST = 3;

    private static final double MOST_GAIN = 5;
    private static final double MOST_STEP = 0.4;

    /** How far noise alone may take the part's logarithm. With few requests, or on noisy hosts, it therefore moves more slowly. */
    private static final double DRIFT = 0.35;

    private static final double WEIGHT_OF_A_ROUND = 0.05;

    private double part = 1;
    private double mean;
    private double variance = 0.03 * 0.03;

    double value() {
        return part;
    }

    /** @param most beyond which it does not rise */
    void step(double excess, double tolerated, double most) {
        // The gain rests on earlier rounds only. A stall of a host is rare and large in a rest, and frequent and small
        // outside.
        double gain = Math.min(MOST_GAIN, 2 * tolerated * DRIFT * DRIFT / variance);
        double step = Math.max(-MOST_STEP, Math.min(MOST_STEP, gain * (tolerated - excess)));
        part = Math.max(LEAST, Math.min(Math.max(most, part), part * Math.exp(step)));
        variance += WEIGHT_OF_A_ROUND * ((excess - mean) * (excess - mean) - variance);
        mean += 5 * WEIGHT_OF_A_ROUND * (excess - mean);
    }
}
