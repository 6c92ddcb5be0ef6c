package dev.decant.lab.bench;

import dev.decant.client.Batches;
import dev.decant.lab.bench.Workload.PlannedMove;
import dev.decant.lab.check.Verdict;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.lab.rig.LocalRun;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How soon an operator can relieve one large table that takes all the traffic. */
@Command(name = "split", description = "Split a hot table from 16 shards to 256, and check every answer.")
final class SplitBench implements Callable<Integer> {
    private static final int SHARDS_BEFORE = 16;
    private static final int SHARDS_AFTER = 256;
    private static final int READ_BACK = 100_000;
    private static final int TABLES_BESIDE = 8;
    private static final Duration BATCH_PATIENCE = Duration.ofMinutes(30);

    @Mixin
    private BenchOptions setup = BenchOptions.of(1, 3, 2, 2_000);

    @Option(names = "--megabytes", description = "The table's size. Default: ${DEFAULT-VALUE}.")
    private double megabytes = 10_000;

    @Option(
            names = "--beside",
            paramLabel = "MEGABYTES",
            description = "Then split it twice more, unbroken: alone, and with a higher priority beside a batch"
                    + " of this size, which should outlast it. The batch's tables take some of the traffic.")
    private double besideMegabytes;

    private final Report report = new Report();

    /** @param besideRatio how many times as long the split took beside the batch, if there was one */
    record Figures(
            double promotedSeconds,
            P99Ratio p99Ratio,
            @Nullable Double besideRatio,
            long failedRequests,
            long violations) {}

    @Override
    public Integer call() throws IOException {
        Table table = new Table("split", "hot", SHARDS_BEFORE, (int) (megabytes * 1e6 / Workload.BYTES_PER_DOC));
        List<Table> others =
                Workload.heavyTailed("beside", besideMegabytes > 0 ? TABLES_BESIDE : 0, besideMegabytes, 0);
        try (Testbed bed = new Testbed(
                setup, Stream.concat(Stream.of(table), others.stream()).toList(), report)) {
            bed.load().createTables();
            report.timed("filling it", bed::preloadUnrecorded);
            bed.quiesce();
            bed.startTraffic();
            Figures figures = measure(bed, new PlannedMove(table, "hot", SHARDS_AFTER), others);
            if (setup.json) {
                report.json(figures);
            }
            return figures.violations() + figures.failedRequests() == 0 ? 0 : 1;
        }
    }

    private Figures measure(Testbed bed, PlannedMove split, List<Table> others) {
        try (LocalRun run = bed.countInTurns()) {
            double seconds = run.apply(Workload.plan(Stream.of(split)), true).promotedSeconds();
            report.result("promoted after %.1f s that were not held", seconds);
            P99Ratio p99 = P99Ratio.report(run, report);
            Double beside = others.isEmpty() ? null : Report.round(besideABatch(bed, run, split, others));
            Verdict verdict = bed.verifyWritten(READ_BACK);
            return new Figures(Report.round(seconds), p99, beside, bed.meter().failedRequests(), verdict.violations());
        }
    }

    /** The first split ran in cold processes, so it is no measure for this one. */
    private double besideABatch(Testbed bed, LocalRun run, PlannedMove split, List<Table> others) {
        String back = Workload.plan(Stream.of(split.back()));
        String urgent = Workload.plan(Stream.of(split)).replace("\n", " priority=9\n");
        run.apply(back, false);
        double alone = run.apply(urgent, false).promotedSeconds();
        run.apply(back, false);

        Batches batches = bed.operator().batches();
        String name = batches.apply(Workload.plan(Workload.trips(others).stream()))
                .execute()
                .name();
        RetryingCalls.await(
                BATCH_PATIENCE, () -> batches.get(name).execute().progress().bytes() > 0);
        double beside = run.apply(urgent, false).promotedSeconds();
        report.result("unbroken, it took %.1f s alone and %.1f s beside the batch", alone, beside);
        if (!RetryingCalls.await(
                BATCH_PATIENCE, () -> batches.get(name).execute().hasEnded())) {
            throw new IllegalStateException("the batch beside the split did not end");
        }
        return beside / alone;
    }
}
