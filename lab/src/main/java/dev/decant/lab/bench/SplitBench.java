package dev.decant.lab.bench;

import dev.decant.lab.bench.Workload.PlannedMove;
import dev.decant.lab.check.Verdict;
import dev.decant.lab.history.Table;
import dev.decant.lab.rig.LocalRun;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How soon an operator can relieve one large table that takes all the traffic. */
@Command(name = "split", description = "Split a hot table from 16 shards to 256, and check every answer.")
final class SplitBench implements Callable<Integer> {
    private static final int SHARDS_BEFORE = 16;
    private static final int SHARDS_AFTER = 256;
    private static final int READ_BACK = 100_000;

    @Mixin
    private BenchOptions setup = BenchOptions.of(1, 3, 2, 2_000);

    @Option(names = "--megabytes", description = "The table's size. Default: ${DEFAULT-VALUE}.")
    private double megabytes = 10_000;

    private final Report report = new Report();

    record Figures(double promotedSeconds, P99Ratio p99Ratio, long failedRequests, long violations) {}

    @Override
    public Integer call() throws IOException {
        Table table = new Table("split", "hot", SHARDS_BEFORE, (int) (megabytes * 1e6 / Workload.BYTES_PER_DOC));
        try (Testbed bed = new Testbed(setup, List.of(table), report)) {
            bed.load().createTables();
            report.timed("filling it", bed::preloadUnrecorded);
            bed.quiesce();
            bed.startTraffic();
            Figures figures = measure(bed, new PlannedMove(table, "hot", SHARDS_AFTER));
            if (setup.json) {
                report.json(figures);
            }
            return figures.violations() + figures.failedRequests() == 0 ? 0 : 1;
        }
    }

    private Figures measure(Testbed bed, PlannedMove split) {
        try (LocalRun run = bed.countInTurns()) {
            double seconds = run.apply(Workload.plan(Stream.of(split)), true).promotedSeconds();
            report.result("promoted after %.1f s that were not held", seconds);
            P99Ratio p99 = P99Ratio.report(run, report);
            Verdict verdict = bed.verifyWritten(READ_BACK);
            return new Figures(Report.round(seconds), p99, bed.meter().failedRequests(), verdict.violations());
        }
    }
}
