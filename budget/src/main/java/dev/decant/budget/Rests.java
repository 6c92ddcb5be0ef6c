package dev.decant.budget;

import java.util.SplittableRandom;

/**
 * The short spells in which all background work rests, so that servers can compare requests' times with and without it. They follow
 * from the wall clock alone. Clocks that differ by more than a few hundredths of a second blur the comparison, and do no other harm.
 */
public final class Rests {
    static final long ROUND_MILLIS = 1000;
    static final long REST_MILLIS = 140;
    static final double PART_OF_THE_TIME = (double) REST_MILLIS / ROUND_MILLIS;

    /** What was begun before a rest, such as an ingest or a file on its way, takes so long to end. */
    private static final long SETTLING_MILLIS = 25;

    /** A request that begins later may meet the work that follows. */
    private static final long LAST_MILLIS = 15;

    static final long CALM_MILLIS = REST_MILLIS - SETTLING_MILLIS - LAST_MILLIS;

    enum Phase {
        WORK,
        EDGE,
        REST
    }

    private Rests() {}

    static Phase phaseAt(long wallMillis) {
        long left = millisLeftAt(wallMillis);
        if (left == 0) {
            return Phase.WORK;
        }
        return left > REST_MILLIS - SETTLING_MILLIS || left <= LAST_MILLIS ? Phase.EDGE : Phase.REST;
    }

    /** Zero outside a rest. Each round's rest begins at another moment, or routine work that runs in step would always fall on one side. */
    public static long millisLeftAt(long wallMillis) {
        long begins =
                new SplittableRandom(Math.floorDiv(wallMillis, ROUND_MILLIS)).nextLong(ROUND_MILLIS - REST_MILLIS);
        long into = Math.floorMod(wallMillis, ROUND_MILLIS) - begins;
        return into >= 0 && into < REST_MILLIS ? REST_MILLIS - into : 0;
    }
}
