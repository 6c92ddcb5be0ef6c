package dev.decant.mover.pacing;

import dev.decant.mover.config.Limits;
import dev.decant.mover.pacing.RequestTimer.LatencySample;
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
    private static final int QUIET_SAMPLES = 40;

    /** With fewer requests than this in all the quiet laps, there is no 99th percentile to keep. */
    private static final int FEWEST_QUIET_REQUESTS = 200;

    /** The share by which a lap without a slow request raises the rate. */
    private static final double GAIN = 0.05;

    /** One lap counts as at most this many times too slow: a single long pause says little about the copy. */
    private static final double WORST_SAMPLE = 10;

    /** How far the rate that reads would bear may run ahead of the one that writes do, or the other way round. */
    private static final double MOST_LEAD = 2;

    /** A lap was disturbed if its 90th percentile was this many times that of the better laps. */
    private static final double DISTURBED = 1.5;

    /**
     * The further the rate has fallen below its first, the less likely it is that slow requests are the copy's doing.
     * Without this a quiet 99th percentile that was learnt a little too low would take it all the way down.
     */
    private static final double DOUBT = 0.02;

    private final Limits limits;
    private final Deque<LatencySample> quietSamples = new ArrayDeque<>();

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
    void quiet(LatencySample sample) {
        quietSamples.add(sample);
        if (quietSamples.size() > QUIET_SAMPLES) {
            quietSamples.remove();
        }
        // What the last copy taught fades, since clients may be others by the next.
        double fade = StrictMath.pow((double) limits.firstBytesPerSecond() / bytesPerSecond(), 1.0 / QUIET_SAMPLES);
        scale(fade, fade);
    }

    /** What they saw during a copy. A rate that held nothing back has not been put to the test, and does not rise. */
    void busy(LatencySample sample, boolean heldBack) {
        double share = (double) bytesPerSecond() / limits.firstBytesPerSecond();
        LatencySample quiet = undisturbed(quietSamples);
        double reads = factor(sample.reads(), quiet.reads());
        double writes = factor(sample.writes(), quiet.writes());
        if (heldBack) {
            double doubt = StrictMath.pow(Math.min(1, share), -DOUBT);
            scale(reads * doubt, writes * doubt);
        } else if (bytesPerSecond() > limits.firstBytesPerSecond()) {
            scale(Math.min(1, reads), Math.min(1, writes));
        }
    }

    /**
     * A lap without a copy may still be a bad one, as when many moves take their other steps, and to learn from it would
     * make anything look tolerable. Such laps show in their 90th percentile, which a rare pause does not move.
     */
    private static LatencySample undisturbed(Deque<LatencySample> samples) {
        return new LatencySample(
                undisturbed(samples.stream().map(LatencySample::reads).toList()),
                undisturbed(samples.stream().map(LatencySample::writes).toList()));
    }

    private static LatencyHistogram undisturbed(List<LatencyHistogram> samples) {
        double[] tails = samples.stream()
                .mapToDouble(Throttle::tail)
                .filter(it -> it > 0)
                .sorted()
                .toArray();
        double worst = tails.length == 0 ? 0 : DISTURBED * tails[tails.length / 4];
        LatencyHistogram quiet = new LatencyHistogram();
        samples.stream().filter(sample -> tail(sample) <= worst).forEach(quiet::add);
        return quiet;
    }

    private static double tail(LatencyHistogram sample) {
        return isQuiet(sample) ? 0 : sample.exceededBy(0.1);
    }

    static boolean hasClients(LatencySample sample) {
        return !isQuiet(sample.reads()) || !isQuiet(sample.writes());
    }

    private static boolean isQuiet(LatencyHistogram sample) {
        return sample.count() * QUIET_SAMPLES < FEWEST_QUIET_REQUESTS;
    }

    private double factor(LatencyHistogram now, LatencyHistogram quiet) {
        boolean knowsSlow = quiet.count() >= FEWEST_QUIET_REQUESTS;
        if (isQuiet(now) && (!knowsSlow || now.count() == 0)) {
            return MOST_LEAD;
        }
        if (!knowsSlow) {
            return 1;
        }
        double slow = now.slowerThan(limits.tolerableSlowdown() * quiet.exceededBy(TAIL));
        return StrictMath.exp(GAIN * (1 - Math.min(slow / (TAIL * now.count()), WORST_SAMPLE)));
    }

    private void scale(double reads, double writes) {
        forReads = Math.max((double) limits.leastBytesPerSecond(), forReads * reads);
        forWrites = Math.max((double) limits.leastBytesPerSecond(), forWrites * writes);
        double most = Math.min((double) limits.mostBytesPerSecond(), MOST_LEAD * bytesPerSecond());
        forReads = Math.min(most, forReads);
        forWrites = Math.min(most, forWrites);
    }
}
