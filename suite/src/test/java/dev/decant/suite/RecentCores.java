package dev.decant.suite;

import java.time.Duration;

/**
 * The cores that a running job has used of late. The average starts at the job's listed cost, and then follows what is
 * measured. So a stale cost neither leaves the machine idle nor crowds it for long. Journal 4041.
 */
final class RecentCores {
    /** Longer than most pauses of a fault test, so that a job which waits out a fault keeps most of its claim. */
    private static final double MEMORY_SECONDS = 40;

    private double average;
    private double seconds;
    private double cpuSeconds;

    RecentCores(double expected) {
        average = expected;
    }

    double average() {
        return average;
    }

    void observe(Duration age, double cpuSecondsSoFar) {
        double passed = age.toMillis() / 1000.0 - seconds;
        if (passed > 0) {
            double cores = Math.max(0, cpuSecondsSoFar - cpuSeconds) / passed;
            average += (1 - Math.exp(-passed / MEMORY_SECONDS)) * (cores - average);
            seconds += passed;
            // A process that ends between two readings is missing from one of them, and must not count twice later.
            cpuSeconds = Math.max(cpuSeconds, cpuSecondsSoFar);
        }
    }
}
