package dev.decant.lab.bench;

import dev.decant.client.Background;
import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.history.Table;
import dev.decant.lab.rig.LocalRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A move's fixed cost: batches of tables that are so small that their steps are nearly all of the work. */
@Command(name = "small", description = "Move many small tables under traffic, and check every answer.")
final class SmallMovesBench implements Callable<Integer> {
    private static final int BUSY_TABLES = 20;
    private static final int BUSY_DOCS = 1_000;
    private static final int READ_BACK = 20_000;
    private static final String CALLS = "decant_storage_calls_total";

    @Mixin
    private BenchOptions setup = BenchOptions.of(1, 3, 1, 3_000);

    @Option(names = "--moves", description = "The tables of a batch. Default: ${DEFAULT-VALUE}.")
    private int moves = 1_000;

    @Option(names = "--docs", description = "In each of those. Default: ${DEFAULT-VALUE}.")
    private int docs = 100;

    @Option(names = "--tables", description = "Empty tables that stay beside them. Default: ${DEFAULT-VALUE}.")
    private int tables;

    @Option(names = "--batches", description = "Those that count, after one to warm up. Default: ${DEFAULT-VALUE}.")
    private int batches = 3;

    @Option(names = "--catalog-ring", description = "Give the catalog a ring of its own.")
    private boolean catalogRing;

    private final Report report = new Report();

    /** The costs are those of the last batch, from its order to its last purge, less what the traffic alone would take. */
    record Figures(
            double movesPerSecond,
            double cpuMillisPerMove,
            double callsPerMove,
            P99Ratio p99Ratio,
            double heldP99Ratio,
            long failedRequests,
            long violations) {}

    private record Cost(double movesPerSecond, double cpuMillis, double calls) {}

    @Override
    public Integer call() throws IOException {
        List<Table> moving = Workload.alike("small", moves, docs);
        List<Table> all = new ArrayList<>(Workload.still(BUSY_TABLES, BUSY_DOCS));
        all.addAll(moving);
        IntStream.range(0, tables).forEach(n -> all.add(new Table("empty-" + n, "hot", 1, 0)));
        try (Testbed bed =
                new Testbed(setup, setup.shape().catalogRing(catalogRing).frugal(false), all, report)) {
            report.timed("creating %,d tables".formatted(all.size()), bed.load()::createTables);
            Preload.run(bed.cluster(), bed.load());
            bed.quiesce();
            bed.startTraffic();
            Figures figures = measure(bed, moving);
            if (setup.json) {
                report.json(figures);
            }
            return figures.violations() + figures.failedRequests() == 0 ? 0 : 1;
        }
    }

    private Figures measure(Testbed bed, List<Table> moving) {
        ClusterMetrics nodes = new ClusterMetrics(bed.cluster(), ClusterProcess.Role.STORAGE);
        // At full speed, as the compilers need a certain number of moves and not of seconds.
        bed.operator()
                .background()
                .set(new Background.Wanted(null, null, 100L, null))
                .execute();
        try (LocalRun warmUp = bed.countInTurns(bed.traffic(), true)) {
            report.result(
                    "warming up: %.1f s", warmUp.apply(plan(moving, 0), false).promotedSeconds());
        }
        bed.operator()
                .background()
                .set(new Background.Wanted(null, null, null, null))
                .execute();
        bed.quiesce();
        StallReport stalls = new StallReport(bed.cluster());
        long callsBefore = nodes.sum(CALLS);
        MeasuredPeriod quiet = bed.quietWindow();
        double quietCalls = (nodes.sum(CALLS) - callsBefore) / quiet.seconds();
        stalls.print("without moves", report);
        report.result("quiet    %s", quiet);
        try (LocalRun run = bed.countInTurns(bed.traffic(), true)) {
            stalls = new StallReport(bed.cluster());
            Cost last = new Cost(0, 0, 0);
            for (int batch = 1; batch <= batches; batch++) {
                long calls = nodes.sum(CALLS);
                bed.meter().sample();
                LocalRun.Applied applied = run.apply(plan(moving, batch), true);
                MeasuredPeriod busy = bed.meter().sample();
                last = cost(applied, busy.beyond(quiet), nodes.sum(CALLS) - calls - quietCalls * busy.seconds());
            }
            stalls.print("in all batches", report);
            return new Figures(
                    Report.round(last.movesPerSecond),
                    Report.round(last.cpuMillis),
                    Report.round(last.calls),
                    P99Ratio.report(run, report),
                    Report.round(run.heldP99Ratio()),
                    bed.meter().failedRequests(),
                    bed.verifyWritten(READ_BACK).violations());
        }
    }

    private Cost cost(LocalRun.Applied applied, MeasuredPeriod extra, double calls) {
        Map<String, Double> millis = new TreeMap<>(extra.cpuSeconds());
        millis.keySet().removeAll(List.of("clients", "link"));
        millis.replaceAll((kind, seconds) -> Report.round(1000 * seconds / moves));
        Cost cost = new Cost(
                moves / applied.promotedSeconds(),
                millis.values().stream().mapToDouble(it -> it).sum(),
                calls / moves);
        report.result(
                "%.1f moves/s for %.1f s, purged %.0f s later; a move took %.0f calls and %.1f ms of CPU %s",
                cost.movesPerSecond,
                applied.promotedSeconds(),
                applied.diskWorkSeconds(),
                cost.calls,
                cost.cpuMillis,
                millis);
        return cost;
    }

    private static String plan(List<Table> moving, int batch) {
        return Workload.plan(moving.stream()
                .map(it -> new Workload.PlannedMove(it, batch % 2 == 0 ? "cold" : "hot", it.shards())));
    }
}
