package dev.decant.budget;

import java.util.SplittableRandom;

/**
 * The short spells in which background work rests, so that a node can compare what clients wait for with and without it. They follow
 * from the wall clock alone, since nodes that share a disk or a host must rest together. Clocks that differ only blur the comparison.
 */
final class Rests {
    static final long ROUND_MILLIS = 500;
    static final long REST_MILLIS = 60;
    static final double PART_OF_THE_TIME = (double) REST_MILLIS / ROUND_MILLIS;

    /** What was begun before a rest, such as an ingest or a file on its way, takes so long to end. */
    private static final long SETTLING_MILLIS = 12;

    enum Phase {
        WORK,
        SETTLING,
        REST
    }

    private Rests() {}

    static Phase phaseAt(long wallMillis) {
        long left = millisLeftAt(wallMillis);
        if (left == 0) {
            return Phase.WORK;
        }
        return left > REST_MILLIS - SETTLING_MILLIS ? Phase.SETTLING : Phase.REST;
    }

    /** Zero outside a rest. Each round's rest begins at another moment, or routine work that runs in step would always fall on one side. */
    static long millisLeftAt(long wallMillis) {
        long begins =
                new SplittableRandom(Math.floorDiv(wallMillis, ROUND_MILLIS)).nextLong(ROUND_MILLIS - REST_MILLIS);
        long into = Math.floorMod(wallMillis, ROUND_MILLIS) - begins;
        return into >= 0 && into < REST_MILLIS ? REST_MILLIS - into : 0;
    }
}
