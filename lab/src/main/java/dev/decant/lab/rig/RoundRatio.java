package dev.decant.lab.rig;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.DoubleStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * One p99 over another, each from the pooled latencies of all rounds.
 *
 * @param low with {@code high}, holds 95% of the ratios that the same number of rounds, drawn again at random, give.
 *     Requests are not drawn singly, since those of one round share the same noise
 */
public record RoundRatio(
        double ratio,
        double low,
        double high,
        double millis,
        double heldMillis,
        int rounds,
        long samples,
        long heldSamples) {
    private static final int RESAMPLES = 400;

    /** Latencies in microseconds. */
    record Round(Histogram measured, Histogram held) {
        Round() {
            this(new Histogram(3), new Histogram(3));
        }

        static Round pool(List<Round> rounds) {
            Round all = new Round();
            for (Round round : rounds) {
                all.measured.add(round.measured);
                all.held.add(round.held);
            }
            return all;
        }

        boolean hasBoth() {
            return measured.getTotalCount() > 0 && held.getTotalCount() > 0;
        }

        double ratio() {
            return p99Millis(measured) / p99Millis(held);
        }
    }

    /** Null where there is nothing to compare. */
    static @Nullable RoundRatio of(List<Round> rounds) {
        Round all = Round.pool(rounds);
        if (!all.hasBoth()) {
            return null;
        }
        Random random = new Random(0);
        List<Round> drawn = new ArrayList<>(rounds);
        double[] ratios = DoubleStream.generate(() -> {
                    drawn.replaceAll(any -> rounds.get(random.nextInt(rounds.size())));
                    Round resample = Round.pool(drawn);
                    return resample.hasBoth() ? resample.ratio() : Double.NaN;
                })
                .filter(Double::isFinite)
                .limit(RESAMPLES)
                .sorted()
                .toArray();
        int tail = RESAMPLES / 40;
        return new RoundRatio(
                all.ratio(),
                ratios[tail],
                ratios[RESAMPLES - 1 - tail],
                p99Millis(all.measured()),
                p99Millis(all.held()),
                (int) rounds.stream().filter(Round::hasBoth).count(),
                all.measured().getTotalCount(),
                all.held().getTotalCount());
    }

    @Override
    public String toString() {
        return "x%.2f (%.2f to %.2f): %.2f ms over %.2f, from %,d and %,d requests"
                .formatted(ratio, low, high, millis, heldMillis, samples, heldSamples);
    }

    static double p99Millis(Histogram micros) {
        return micros.getValueAtPercentile(99) / 1e3;
    }
}
