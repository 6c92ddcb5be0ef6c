package dev.decant.lab.rig;

import static dev.decant.lab.rig.UseProbe.NODE;

import java.util.List;
import java.util.OptionalDouble;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** What one storage machine did in those seconds of a batch that were not held, up to some moment. */
record NodeTime(MachineUse use, BatchTimeline batch, List<Long> seconds) {
    static final String INGESTED = NODE + "ingested_bytes_total";
    static final String COMPACTED = NODE + "compacted_bytes_total";
    static final String CHARGED = NODE + "background_cpu_seconds_total";
    static final String BUDGET = NODE + "background_budget_percent";
    private static final String WAITING = NODE + "background_waiting";

    /** A node that was charged less than this in a second did only its routine work. */
    private static final double LEAST_WORK_SECONDS = 0.05;

    /** Clients' writes go on being compacted, and a straggling row may come last, so the last hundredth does not count. */
    private static final double NEARLY_ALL = 0.99;

    static NodeTime until(MachineUse use, BatchTimeline batch, double end) {
        List<BatchTimeline.Period> held = batch.held();
        return new NodeTime(
                use,
                batch,
                LongStream.range(batch.began(), (long) Math.ceil(end))
                        .filter(second -> held.stream().noneMatch(hold -> hold.has(second)))
                        .boxed()
                        .toList());
    }

    /** When nearly all of a figure's growth in these seconds had happened. Empty if it did not grow. */
    OptionalDouble finished(String figure) {
        double wanted = NEARLY_ALL * total(figure);
        double sum = 0;
        for (long second : seconds) {
            sum += use.growth(figure, second, second + 1);
            if (wanted > 0 && sum >= wanted) {
                return OptionalDouble.of(second + 1.0);
            }
        }
        return OptionalDouble.empty();
    }

    double total(String figure) {
        return seconds.stream()
                .mapToDouble(second -> use.growth(figure, second, second + 1))
                .sum();
    }

    /** What the same number of quiet seconds before the batch came to. */
    double ifQuiet(String figure) {
        BatchTimeline.Period quiet = batch.quietBefore();
        return use.growth(figure, quiet.from(), quiet.to()) * seconds.size() / quiet.seconds();
    }

    double beyondQuiet(String figure) {
        return total(figure) - ifQuiet(figure);
    }

    double coreSeconds() {
        return total(UseProbe.COMPUTING) + total(UseProbe.PACKETS) + total(UseProbe.IDLE) + total(UseProbe.STOLEN);
    }

    /** The CPU beyond the quiet time's that the node's own threads used. */
    double ownCpuBeyondQuiet() {
        return use.namesBeginning(UseProbe.RAN).stream()
                .mapToDouble(this::beyondQuiet)
                .sum();
    }

    /** A tunnel's bytes show on several interfaces, so only the busiest counts. */
    double sentBeyondQuiet() {
        return use.namesBeginning(UseProbe.SENT).stream()
                .mapToDouble(this::beyondQuiet)
                .max()
                .orElse(0);
    }

    double mean(String gauge) {
        return seconds.stream()
                .mapToDouble(second -> use.at(gauge, second + 1))
                .average()
                .orElse(Double.NaN);
    }

    double secondsWaitingForBudget() {
        return count(this::waitsForBudget);
    }

    double secondsWithoutWork() {
        return count(second -> !waitsForBudget(second) && use.growth(CHARGED, second, second + 1) < LEAST_WORK_SECONDS);
    }

    private boolean waitsForBudget(long second) {
        return use.at(WAITING, second + 1) > 0;
    }

    private double count(LongPredicate test) {
        return (double) seconds.stream().filter(test::test).count();
    }
}
