package dev.decant.lab.load;

import java.util.random.RandomGenerator;

/** Draws from a power law with YCSB's exponent, by inverting its continuous form: no table for each size is needed. */
final class Zipf {

    private static final double RISE = 1 - 0.99;

    private Zipf() {}

    /** A number below {@code size}; 0 is the likeliest. */
    static int next(RandomGenerator random, int size) {
        double drawn = Math.pow((Math.pow(size + 1.0, RISE) - 1) * random.nextDouble() + 1, 1 / RISE);
        return Math.min(size - 1, (int) drawn - 1);
    }
}
