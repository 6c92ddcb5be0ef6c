package dev.decant.lab.load;

import java.util.random.RandomGenerator;

/**
 * The share of requests of each kind. The rest are gets.
 *
 * @param uniform whether all tables are as busy, and all keys of a table. Otherwise both are zipfian
 */
public record RequestMix(
        double puts, double deletes, double batches, double scanPages, double badPuts, boolean uniform) {

    /** Five reads to one write, one document each: the traffic of the benchmarks. */
    public static final RequestMix PLAIN = new RequestMix(0.16, 1 / 6.0 - 0.16, 0, 0, 0);

    /** Every call, and more writes: the traffic that looks for bugs. */
    public static final RequestMix SEARCHING = new RequestMix(0.25, 0.04, 0.03, 0.03, 0.002);

    public RequestMix(double puts, double deletes, double batches, double scanPages, double badPuts) {
        this(puts, deletes, batches, scanPages, badPuts, false);
    }

    RequestMix withUniform(boolean uniform) {
        return new RequestMix(puts, deletes, batches, scanPages, badPuts, uniform);
    }

    /** One of so many tables or keys. */
    int draw(RandomGenerator random, int size) {
        return uniform ? random.nextInt(size) : Zipf.next(random, size);
    }
}
