package dev.decant.core.copy;

import dev.decant.core.Limits;
import dev.decant.core.lease.Latencies;
import dev.decant.core.lease.Stopwatch.Lap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Finds the copy rate that a site's clients do not notice. It remembers their 99th percentile from when nothing was
 * copied, and then steers so that only one request in a hundred is slower than that by more than the tolerance.
 *
 * <p>It counts slow requests rather than comparing percentiles. A percentile of half a second is mostly noise, whereas
 * counts add up: what a bad moment overspends, the following ones make good.
 */
final class Throttle {
    private static final double TAIL = 0.01;
    private static final int QUIET_LAPS = 40;

    /** With fewer requests than this in all the quiet laps, there is no 99th percentile to keep. */
    private static final int FEWEST_QUIET_REQUESTS = 200;

    /** The share by which a lap without a slow request raises the rate. */
    private static final double GAIN = 0.05;

    /** One lap counts as at most this many times too slow: a single long pause says little about the copy. */
    private static final double WORST_LAP = 10;

    /** How far the rate that reads would bear may run ahead of the one that writes do, or the other way round. */
    private static final double MOST_LEAD = 2;

    /** A lap was disturbed if its 90th percentile was this many times that of the better laps. */
    private static final double DISTURBED = 1.5;

    /**
     * The further the rate has fallen below its first, the less likely it is that slow requests are the copy's doing.
     * Without this a quiet 99th percentile that was learnt a little too low would take it all the way down.
     */
    private static final double DOUBT = 0.02;

    /**
     * At this share of the first rate, what clients see is taken for what they would see anyway. That excuses any rate
     * up to the first, and none above: what disturbed them may have been the leftovers of moves.
     */
    private static final double HARMLESS = 0.125;

    private final Limits limits;
    private final Deque<Lap> quietLaps = new ArrayDeque<>();
    private final Deque<Lap> harmlessLaps = new ArrayDeque<>();

    // Apart, since the worse of two noisy counts, taken lap by lap, would always look bad.
    private double forReads;
    private double forWrites;

    Throttle(Limits limits) {
        this.limits = limits;
        this.forReads = limits.firstBytesPerSecond();
        this.forWrites = forReads;
    }

    long bytesPerSecond() {
        return (long) Math.min(forReads, forWrites);
    }

    /** What clients saw while nothing was being copied. */
    void quiet(Lap lap) {
        remember(quietLaps, lap);
        harmlessLaps.clear();
        // What the last copy taught fades, since clients may be others by the next.
        double fade = StrictMath.pow((double) limits.firstBytesPerSecond() / bytesPerSecond(), 1.0 / QUIET_LAPS);
        scale(fade, fade);
    }

    /** What they saw during a copy. A rate that held nothing back has not been put to the test, and does not rise. */
    void busy(Lap lap, boolean heldBack) {
        double share = (double) bytesPerSecond() / limits.firstBytesPerSecond();
        if (share < HARMLESS) {
            remember(harmlessLaps, lap);
        }
        Lap quiet = undisturbed(quietLaps);
        Lap anyway = share < 1 && harmlessLaps.size() > QUIET_LAPS / 4 ? undisturbed(harmlessLaps) : quiet;
        double reads = Math.max(factor(lap.reads(), quiet.reads()), factor(lap.reads(), anyway.reads()));
        double writes = Math.max(factor(lap.writes(), quiet.writes()), factor(lap.writes(), anyway.writes()));
        if (heldBack) {
            double doubt = StrictMath.pow(Math.min(1, share), -DOUBT);
            scale(reads * doubt, writes * doubt);
        } else if (bytesPerSecond() > limits.firstBytesPerSecond()) {
            scale(Math.min(1, reads), Math.min(1, writes));
        }
    }

    private static void remember(Deque<Lap> laps, Lap lap) {
        laps.add(lap);
        if (laps.size() > QUIET_LAPS) {
            laps.remove();
        }
    }

    /**
     * A lap without a copy may still be a bad one, as when many moves take their other steps, and to learn from it would
     * make anything look tolerable. Such laps show in their 90th percentile, which a rare pause does not move.
     */
    private static Lap undisturbed(Deque<Lap> laps) {
        return new Lap(
                undisturbed(laps.stream().map(Lap::reads).toList()),
                undisturbed(laps.stream().map(Lap::writes).toList()));
    }

    private static Latencies undisturbed(List<Latencies> laps) {
        double[] tails = laps.stream()
                .mapToDouble(Throttle::tail)
                .filter(it -> it > 0)
                .sorted()
                .toArray();
        double worst = tails.length == 0 ? 0 : DISTURBED * tails[tails.length / 4];
        Latencies quiet = new Latencies();
        laps.stream().filter(lap -> tail(lap) <= worst).forEach(quiet::add);
        return quiet;
    }

    private static double tail(Latencies lap) {
        return isQuiet(lap) ? 0 : lap.exceededBy(0.1);
    }

    static boolean hasClients(Lap lap) {
        return !isQuiet(lap.reads()) || !isQuiet(lap.writes());
    }

    private static boolean isQuiet(Latencies lap) {
        return lap.count() * QUIET_LAPS < FEWEST_QUIET_REQUESTS;
    }

    private double factor(Latencies now, Latencies quiet) {
        boolean knowsSlow = quiet.count() >= FEWEST_QUIET_REQUESTS;
        if (isQuiet(now) && (!knowsSlow || now.count() == 0)) {
            return MOST_LEAD;
        }
        if (!knowsSlow) {
            return 1;
        }
        double slow = now.slowerThan(limits.tolerableSlowdown() * quiet.exceededBy(TAIL));
        return StrictMath.exp(GAIN * (1 - Math.min(slow / (TAIL * now.count()), WORST_LAP)));
    }

    private void scale(double reads, double writes) {
        forReads = Math.max(limits.leastBytesPerSecond(), forReads * reads);
        forWrites = Math.max(limits.leastBytesPerSecond(), forWrites * writes);
        double most = Math.min(limits.mostBytesPerSecond(), MOST_LEAD * bytesPerSecond());
        forReads = Math.min(most, forReads);
        forWrites = Math.min(most, forWrites);
    }
}
