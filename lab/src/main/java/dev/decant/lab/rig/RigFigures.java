package dev.decant.lab.rig;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a run comes to. A figure that it gives no ground for is NaN, and null in JSON.
 *
 * @param number in MB/s. It counts only if no limit is broken
 * @param p99RatioByLoad has no limit. It shows when one slow machine, held or not, has pulled the pooled ratio to 1
 * @param violations null unless every load came to its check
 */
record RigFigures(
        String commit,
        double number,
        List<String> limitsBroken,
        List<Double> mbPerSecond,
        double slowestOverMedian,
        WorstRatios p99Ratio,
        List<WorstRatios> p99RatioByLoad,
        double heldCpuRatio,
        double cpuMicrosPerRow,
        long requests,
        long failedRequests,
        @Nullable Long violations,
        Map<String, RoundRatio> reads,
        Map<String, RoundRatio> writes,
        List<OfBatch> batches) {
    private static final double P99_LIMIT = 1.25;
    private static final double MOVING_LIMIT = 1.5;
    private static final double HELD_CPU_LIMIT = 1.1;
    private static final int DISK_WORK_LIMIT_SECONDS = 120;

    record OfBatch(
            boolean inTurns,
            double megabytes,
            double seconds,
            double diskWorkSeconds,
            double heldCpuRatio,
            double cpuMicrosPerRow,
            double quietStorageCores) {}

    record Answers(long requests, long failed, @Nullable Long violations) {}

    static RigFigures of(
            String commit, BatchCount all, LatencyCount latencies, List<LatencyCount> byLoad, Answers answers) {
        Map<String, RoundRatio> reads = latencies.ratios(false);
        Map<String, RoundRatio> writes = latencies.ratios(true);
        WorstRatios worst = WorstRatios.of(reads, writes);
        List<OfBatch> batches = all.batches().stream()
                .map(batch -> ofBatch(batch, all.machines()))
                .toList();
        List<Double> speeds = batches.stream()
                .map(batch -> batch.megabytes() / batch.seconds())
                .toList();
        return new RigFigures(
                commit,
                all.number(),
                limitsBroken(all, worst, batches, answers),
                speeds,
                slowestOverMedian(speeds),
                worst,
                byLoad.stream()
                        .map(load -> WorstRatios.of(load.ratios(false), load.ratios(true)))
                        .toList(),
                all.heldCpuRatio(),
                all.cpuMicrosPerRow(),
                answers.requests(),
                answers.failed(),
                answers.violations(),
                reads,
                writes,
                batches);
    }

    private static OfBatch ofBatch(BatchTimeline batch, List<MachineCpu> machines) {
        BatchCount one = new BatchCount(List.of(batch), machines);
        return new OfBatch(
                batch.inTurns(),
                batch.bytes() / 1e6,
                batch.secondsToPromote(),
                batch.secondsOfDiskWork(),
                one.heldCpuRatio(),
                one.cpuMicrosPerRow(),
                one.quietStorageCores());
    }

    private static List<String> limitsBroken(BatchCount all, WorstRatios p99, List<OfBatch> batches, Answers answers) {
        List<String> broken = new ArrayList<>();
        atMost(broken, "the reads' p99 ratio", p99.read(), P99_LIMIT);
        atMost(broken, "the writes' p99 ratio", p99.write(), P99_LIMIT);
        atMost(broken, "the moving tables' p99 ratio", p99.moving(), MOVING_LIMIT);
        atMost(broken, "the CPU ratio while held", all.heldCpuRatio(), HELD_CPU_LIMIT);
        batches.forEach(batch ->
                atMost(broken, "a batch's seconds of disk work", batch.diskWorkSeconds(), DISK_WORK_LIMIT_SECONDS));
        atMost(broken, "the number of failed requests", (double) answers.failed(), 0);
        atMost(
                broken,
                "the number of violations",
                answers.violations() == null ? Double.NaN : answers.violations().doubleValue(),
                0);
        all.batches().stream()
                .filter(batch -> !batch.unfinished().isEmpty())
                .forEach(batch -> broken.add(batch.name() + ": " + batch.unfinished()));
        return broken;
    }

    private static void atMost(List<String> broken, String what, double figure, double limit) {
        if (Double.isNaN(figure)) {
            broken.add(what + " was not measured");
        } else if (figure > limit) {
            broken.add("%s is %.2f, over %s".formatted(what, figure, limit));
        }
    }

    private static double slowestOverMedian(List<Double> speeds) {
        double[] sorted =
                speeds.stream().mapToDouble(Double::doubleValue).sorted().toArray();
        return sorted[0] / ((sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2);
    }
}
