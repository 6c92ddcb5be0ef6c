package dev.decant.wire.process;

import java.time.Duration;

/**
 * The moments at which routine work runs. Most of what it costs an idle process is for caches that have gone cold since it last woke, so
 * tasks cost less at one moment than apart. Journal 2260.
 *
 * @param phase a moment, by the monotonic clock, at which all periods begin
 */
record Ticks(long phase) {
    static final long SECOND = Duration.ofSeconds(1).toNanos();
    private static final long QUARTER = SECOND / 4;

    /** Work of a longer period is large, and is better not done by all at once. */
    private static final int MOST_SECONDS_IN_STEP = 10;

    /** Each of those periods divides it. */
    static final long CYCLE = 2520 * SECOND;

    /** At most that delay, and at least a third of it. A task of whole seconds comes to run at their multiples, a second nearer each time. */
    long shorten(long now, long delay) {
        long end = now + delay - phase;
        if (delay < SECOND) {
            long early = delay == QUARTER || delay == 2 * QUARTER ? Math.floorMod(end, delay) : 0;
            return Math.max(delay / 3, delay - early);
        }
        long toTick = delay - Math.floorMod(end, SECOND);
        long seconds = (delay + SECOND / 2) / SECOND;
        boolean isInStep = seconds > MOST_SECONDS_IN_STEP || Math.floorDiv(end, SECOND) % seconds == 0;
        return Math.max(delay / 3, isInStep || toTick - SECOND < delay / 3 ? toTick : toTick - SECOND);
    }

    long untilNext(long now, long period) {
        return period - Math.floorMod(now - phase, period);
    }
}
