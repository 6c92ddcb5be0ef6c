package dev.decant.suite;

import java.util.function.DoubleBinaryOperator;

/** Some of a machine. Threads count since each takes a process id, and Linux often has only 32,768 of those. */
record Resources(double cores, double memoryGiB, double diskGiB, double threads) {
    static final Resources NONE = new Resources(0, 0, 0, 0);
    static final double KIB_IN_A_GIB = 1 << 20;

    Resources plus(Resources other) {
        return with(other, Double::sum);
    }

    /** Never less than nothing. */
    Resources less(Resources other) {
        return with(other, (mine, theirs) -> Math.max(0, mine - theirs));
    }

    Resources max(Resources other) {
        return with(other, Math::max);
    }

    Resources times(double factor) {
        return new Resources(cores * factor, memoryGiB * factor, diskGiB * factor, threads * factor);
    }

    Resources withCores(double count) {
        return new Resources(count, memoryGiB, diskGiB, threads);
    }

    boolean fitsIn(Resources room) {
        return less(room).equals(NONE);
    }

    private Resources with(Resources other, DoubleBinaryOperator both) {
        return new Resources(
                both.applyAsDouble(cores, other.cores),
                both.applyAsDouble(memoryGiB, other.memoryGiB),
                both.applyAsDouble(diskGiB, other.diskGiB),
                both.applyAsDouble(threads, other.threads));
    }
}
