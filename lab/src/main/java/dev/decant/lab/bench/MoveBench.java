package dev.decant.lab.bench;

import static java.util.stream.Collectors.toSet;

import dev.decant.client.DecantClient;
import dev.decant.lab.bench.Workload.PlannedMove;
import dev.decant.lab.history.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The main job: how fast, and at what cost, tables move under traffic. */
@Command(name = "move", description = "Move tables under traffic, and check every answer.")
final class MoveBench implements Callable<Integer> {
    private static final double SKEW = 1.4;
    private static final int SMALL_TABLES = 20;
    private static final int SMALL_DOCS = 1_000;
    private static final double WARM_UP_SHARE = 0.15;
    /** Write-ahead logs, the small tables, and files that are being compacted. */
    private static final double SPARE_MEGABYTES = 400;

    @Mixin
    private BenchOptions setup;

    @Option(names = "--megabytes", description = "How much moves. Default: ${DEFAULT-VALUE}.")
    private double megabytes = 2_000;

    @Option(names = "--tables", description = "How many tables move. As many stay. Default: ${DEFAULT-VALUE}.")
    private int tables = 48;

    private final Report report = new Report();

    record Cost(double mbPerSecond, double cpuMicrosPerRow, double crossSiteBytesPerByte, P99Ratio p99Ratio) {}

    record Figures(
            double mbPerSecond,
            double cpuMicrosPerRow,
            double crossSiteBytesPerByte,
            P99Ratio p99Ratio,
            double smallMoveSecondsP95,
            long failedRequests,
            long violations) {}

    @Override
    public Integer call() throws IOException {
        requireRoom();
        List<Table> moving = Workload.heavyTailed("moving", tables, megabytes, SKEW);
        List<Table> warmUp = Workload.heavyTailed("warm-up", 6, megabytes * WARM_UP_SHARE, SKEW);
        List<Table> small = Workload.alike("small", SMALL_TABLES, SMALL_DOCS);
        List<Table> all = Workload.interleaved(Workload.still(tables, SMALL_DOCS), moving);
        all.addAll(warmUp);
        all.addAll(small);
        try (Testbed bed = new Testbed(setup, all, report)) {
            bed.load().createTables();
            Preload.run(bed.cluster(), bed.load());
            report.progress("loaded %,d documents", Workload.docs(all));
            bed.quiesce();
            bed.startTraffic();
            Figures figures = measure(bed, moving, warmUp, small);
            if (setup.json) {
                report.json(figures);
            }
            return figures.violations() + figures.failedRequests() == 0 ? 0 : 1;
        }
    }

    /** Every site keeps up to three replicas of the tables and of their mirrors. */
    private void requireRoom() throws IOException {
        double copies = 2 * (1 + WARM_UP_SHARE);
        int replicas = setup.sites * Math.min(3, setup.nodes);
        Path where = (setup.dir != null ? setup.dir : Path.of(System.getProperty("java.io.tmpdir"))).toAbsolutePath();
        double free = Files.getFileStore(Files.createDirectories(where)).getUsableSpace() / 1e6;
        double fits = (free / replicas - SPARE_MEGABYTES) / copies;
        if (megabytes > fits) {
            throw new IllegalArgumentException("this takes %.0f GB, and %s has %.0f: at most --megabytes %.0f fit"
                    .formatted(
                            replicas * (megabytes * copies + SPARE_MEGABYTES) / 1e3,
                            where,
                            free / 1e3,
                            Math.max(0, fits)));
        }
    }

    private Figures measure(Testbed bed, List<Table> moving, List<Table> warmUp, List<Table> small) {
        DecantClient client = bed.operator();
        MoveOperator operator = new MoveOperator(client);
        List<PlannedMove> trips = Workload.trips(moving);
        Set<String> names = moving.stream().map(Table::name).collect(toSet());

        operator.move(Workload.trips(warmUp), Duration.ZERO);
        double smallSeconds = smallMoves(operator, small);
        bed.quiesce();

        report.progress("measuring");
        bed.countAsMoving(names::contains);
        MeasuredPeriod before = bed.quietWindow();
        report.result("before   %s", before);
        bed.countAsMoving(operator::isMoving);
        MeasuredPeriod busy = bed.meter().during(() -> operator.move(trips, Duration.ZERO));
        bed.countAsMoving(names::contains);
        bed.quiesce();
        MeasuredPeriod settling = bed.meter().sample();
        MeasuredPeriod after = bed.quietWindow();
        Cost move = cost(Workload.docs(moving), busy, settling, before, after);
        report.result("after    %s", after);
        long failed = bed.meter().failedRequests();

        return new Figures(
                move.mbPerSecond(),
                move.cpuMicrosPerRow(),
                move.crossSiteBytesPerByte(),
                move.p99Ratio(),
                smallSeconds,
                failed,
                bed.verify().violations());
    }

    private double smallMoves(MoveOperator operator, List<Table> small) {
        List<Double> seconds = operator.move(Workload.trips(small), Duration.ofMillis(200)).stream()
                .sorted()
                .toList();
        double p95 = seconds.get((int) Math.ceil(0.95 * seconds.size()) - 1);
        report.result("small moves: median %.2f s, p95 %.2f s", seconds.get(seconds.size() / 2), p95);
        return Report.round(p95);
    }

    /** Speed and latency count until the work is done; CPU and bytes until its flushes and compactions are too. */
    private Cost cost(
            long rows, MeasuredPeriod busy, MeasuredPeriod settling, MeasuredPeriod before, MeasuredPeriod after) {
        double bytes = rows * Workload.BYTES_PER_DOC;
        MeasuredPeriod extra = busy.plus(settling).beyond(before);
        Cost cost = new Cost(
                Report.round(bytes / 1e6 / busy.seconds()),
                Report.round(extra.totalCpuSeconds() * 1e6 / rows),
                Report.round(extra.crossSiteBytes() / bytes),
                P99Ratio.of(busy, before, after));
        report.result("move     %s; then %.1f s to settle", busy, settling.seconds());
        report.result(
                "  %.1f MB/s, %.0f us/row (%s)",
                cost.mbPerSecond(), cost.cpuMicrosPerRow(), extra.cpuByKind(1e6 / rows));
        return cost;
    }
}
