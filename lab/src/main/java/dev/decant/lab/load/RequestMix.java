package dev.decant.lab.load;

/** The share of requests of each kind. The rest are gets. */
public record RequestMix(double puts, double deletes, double batches, double scanPages, double badPuts) {

    /** Five reads to one write, one document each: the traffic of the benchmarks. */
    public static final RequestMix PLAIN = new RequestMix(0.16, 1 / 6.0 - 0.16, 0, 0, 0);

    /** Every call, and more writes: the traffic that looks for bugs. */
    public static final RequestMix SEARCHING = new RequestMix(0.25, 0.04, 0.03, 0.03, 0.002);
}
