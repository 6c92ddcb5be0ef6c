package dev.decant.mover.pacing;

import dev.decant.mover.config.Limits;
import dev.decant.mover.pacing.RequestTimer.LatencySample;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.Stream;

/**
 * The rate of one mover's urgent repair. Clients may notice it, but it must not swamp nodes that were busy already.
 * Every mover of every site begins at once, and each page is read in all sites, so it starts slowly and halves at once.
 */
final class RepairThrottle {
    private static final int USUAL_SAMPLES = 40;
    private static final double TOLERABLE_SLOWDOWN = 1.7;
    private static final double GAIN = 1.25;
    private static final double SWAMPED_NANOS = 600e6;
    private static final double SWAMPED_SHARE = 0.1;

    /** The floor falls to this share while clients are swamped, and comes back in about ten seconds. */
    private static final double SWAMPED_FLOOR = 1 / 8.0;

    private static final double FLOOR_GAIN = 1.15;

    /** Clients may be slow for reasons of their own, and what is urgent must not then take longer than a routine. */
    private final double least;

    private final double most;
    private final Deque<LatencySample> usualSamples = new ArrayDeque<>();
    private double floor;
    private double bytesPerSecond;

    RepairThrottle(Limits limits) {
        this.most = (double) limits.urgentRepairBytesPerSecond();
        this.least = Math.min(most, (double) limits.routineRepairBytesPerSecond());
        this.floor = least;
        this.bytesPerSecond = least;
    }

    long bytesPerSecond() {
        return (long) bytesPerSecond;
    }

    /** What clients saw while nothing was being repaired. */
    void idle(LatencySample sample) {
        usualSamples.add(sample);
        if (usualSamples.size() > USUAL_SAMPLES) {
            usualSamples.remove();
        }
        floor = least;
        bytesPerSecond = Throttle.hasClients(sample) ? Math.max(least, bytesPerSecond / GAIN) : most;
    }

    void busy(LatencySample sample) {
        LatencySample usual = LatencySample.empty();
        usualSamples.forEach(usual::add);
        boolean hurts = isSlow(sample, usual);
        floor = hurts && isSwamped(sample) ? SWAMPED_FLOOR * least : Math.min(least, floor * FLOOR_GAIN);
        bytesPerSecond = Math.min(most, Math.max(floor, bytesPerSecond * (hurts ? 0.5 : GAIN)));
    }

    /** Clients who wait this long are about to be refused, and even the least rate is then too much. */
    private static boolean isSwamped(LatencySample sample) {
        return Stream.of(sample.reads(), sample.writes())
                .anyMatch(it -> it.count() > 0 && it.exceededBy(SWAMPED_SHARE) > SWAMPED_NANOS);
    }

    private static boolean isSlow(LatencySample now, LatencySample usual) {
        return Throttle.hasClients(now) && (isSlow(now.reads(), usual.reads()) || isSlow(now.writes(), usual.writes()));
    }

    /** By the median, which half a second is enough to measure. */
    private static boolean isSlow(LatencyHistogram now, LatencyHistogram usual) {
        return now.count() > 0 && usual.count() > 0 && now.exceededBy(0.5) > TOLERABLE_SLOWDOWN * usual.exceededBy(0.5);
    }
}
