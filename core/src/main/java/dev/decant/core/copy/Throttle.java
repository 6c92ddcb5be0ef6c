package dev.decant.core.copy;

import dev.decant.core.Limits;
import dev.decant.core.lease.Latencies;
import dev.decant.core.lease.Stopwatch.Lap;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Finds the copy rate that clients do not notice. It remembers their 99th percentile from when nothing was copied, and
 * then steers so that only one request in a hundred is slower than that by more than the tolerance.
 *
 * <p>It counts slow requests rather than comparing percentiles. A percentile of half a second is mostly noise, whereas
 * counts add up: what a bad moment overspends, the following ones make good.
 */
final class Throttle {
    private static final double TAIL = 0.01;
    private static final int QUIET_LAPS = 40;

    /** With fewer requests than this there is no 99th percentile to keep. */
    private static final int FEWEST_QUIET_REQUESTS = 200;

    /** The share by which a lap without a slow request raises the rate. */
    private static final double GAIN = 0.08;

    /** One lap counts as at most this many times too slow: a single long pause says little about the copy. */
    private static final double WORST_LAP = 4;

    private final Limits limits;
    private final Deque<Lap> quietLaps = new ArrayDeque<>();
    private double bytesPerSecond;

    Throttle(Limits limits) {
        this.limits = limits;
        this.bytesPerSecond = limits.firstBytesPerSecond();
    }

    long bytesPerSecond() {
        return (long) bytesPerSecond;
    }

    /** What clients saw while nothing was being copied. */
    void quiet(Lap lap) {
        quietLaps.add(lap);
        if (quietLaps.size() > QUIET_LAPS) {
            quietLaps.remove();
        }
        // What was learnt in the last copy fades, since clients may be others by the next.
        bytesPerSecond *= StrictMath.pow(limits.firstBytesPerSecond() / bytesPerSecond, 1.0 / (4 * QUIET_LAPS));
    }

    /** What they saw during a copy. A rate that held nothing back has not been put to the test, and does not rise. */
    void busy(Lap lap, boolean heldBack) {
        Lap quiet = Lap.empty();
        quietLaps.forEach(quiet::add);
        double spent = Math.max(spent(lap.reads(), quiet.reads()), spent(lap.writes(), quiet.writes()));
        double factor = hasClients(lap) ? StrictMath.exp(GAIN * (1 - Math.min(spent, WORST_LAP))) : 2;
        bytesPerSecond =
                Math.max(limits.leastBytesPerSecond(), bytesPerSecond * (heldBack ? factor : Math.min(1, factor)));
    }

    static boolean hasClients(Lap lap) {
        return lap.reads().count() + lap.writes().count() >= FEWEST_QUIET_REQUESTS / QUIET_LAPS;
    }

    /** The slow requests of a lap, over as many as it may have. Where nothing tells what is slow, just that many. */
    private double spent(Latencies now, Latencies quiet) {
        if (now.count() * QUIET_LAPS < FEWEST_QUIET_REQUESTS) {
            return 0;
        }
        if (quiet.count() < FEWEST_QUIET_REQUESTS) {
            return 1;
        }
        return now.slowerThan(limits.tolerableSlowdown() * quiet.exceededBy(TAIL)) / (TAIL * now.count());
    }
}
