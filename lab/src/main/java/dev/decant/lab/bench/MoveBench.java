package dev.decant.lab.bench;

import dev.decant.lab.bench.Workload.PlannedMove;
import dev.decant.lab.history.Table;
import dev.decant.lab.rig.LocalRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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
    private static final int MOST_BATCHES_IN_TURNS = 8;
    /** Write-ahead logs, the small tables, and files that are being compacted. */
    private static final double SPARE_MEGABYTES = 400;

    @Mixin
    private BenchOptions setup;

    @Option(names = "--megabytes", description = "How much moves. Default: ${DEFAULT-VALUE}.")
    private double megabytes = 2_000;

    @Option(names = "--tables", description = "How many tables move. As many stay. Default: ${DEFAULT-VALUE}.")
    private int tables = 48;

    @Option(
            names = "--uneven",
            paramLabel = "MEGABYTES",
            description = "Also move so much in five uneven tables: rows from 100 bytes to 100 KB, deletion markers,"
                    + " patched documents, one huge prefix, and a table that is written fast.")
    private double unevenMegabytes;

    private final Report report = new Report();

    record Figures(
            double mbPerSecond,
            double cpuMicrosPerRow,
            double crossSiteBytesPerByte,
            P99Ratio p99Ratio,
            double heldP99Ratio,
            double heldCpuRatio,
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
            UnevenTables uneven = new UnevenTables(bed.operator(), unevenMegabytes);
            uneven.fill();
            report.progress("loaded %,d documents", Workload.docs(all));
            bed.quiesce();
            bed.startTraffic();
            Figures figures = measure(bed, moving, uneven, warmUp, small);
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
        if (megabytes + unevenMegabytes > fits) {
            throw new IllegalArgumentException("this takes %.0f GB, and %s has %.0f: at most --megabytes %.0f fit"
                    .formatted(
                            replicas * ((megabytes + unevenMegabytes) * copies + SPARE_MEGABYTES) / 1e3,
                            where,
                            free / 1e3,
                            Math.max(0, fits)));
        }
    }

    private Figures measure(
            Testbed bed, List<Table> moving, UnevenTables uneven, List<Table> warmUp, List<Table> small) {
        MoveOperator operator = new MoveOperator(bed.operator());
        operator.move(Workload.trips(warmUp), Duration.ZERO);
        double smallSeconds = smallMoves(operator, small);
        bed.quiesce();

        report.progress("measuring");
        uneven.startWriting();
        StallReport stalls = new StallReport(bed.cluster());
        MeasuredPeriod quiet = bed.quietWindow();
        stalls.print("without moves", report);
        report.result("quiet    %s", quiet);
        try (LocalRun run = bed.countInTurns()) {
            List<PlannedMove> trips = Workload.trips(
                    Stream.concat(moving.stream(), uneven.tables().stream()).toList());
            stalls = new StallReport(bed.cluster());
            MeasuredPeriod busy = bed.meter().during(() -> moveOutAndBack(run, trips));
            stalls.print("in all batches", report);
            long failedWrites = uneven.stopWriting();
            Map<String, Double> cpu = run.cpuMicrosPerRow();
            double micros = cpu.values().stream().mapToDouble(it -> it).sum();
            cpu.replaceAll((kind, part) -> Report.round(part));
            report.result("%.1f MB/s, %.0f us/row %s", run.mbPerSecond(), micros, cpu);
            return new Figures(
                    Report.round(run.mbPerSecond()),
                    Report.round(micros),
                    Report.round((double) busy.beyond(quiet).crossSiteBytes() / run.bytes()),
                    P99Ratio.report(run, report),
                    Report.round(run.heldP99Ratio()),
                    Report.round(run.heldCpuRatio()),
                    smallSeconds,
                    bed.meter().failedRequests() + failedWrites,
                    bed.verify().violations() + uneven.countWrong());
        } finally {
            uneven.stopWriting();
        }
    }

    /** In turns until the ratios have enough requests, and then once unbroken, since a hold lets the disks catch up. */
    private void moveOutAndBack(LocalRun run, List<PlannedMove> trips) {
        boolean inTurns = true;
        for (int batch = 0; inTurns; batch++) {
            inTurns = batch < MOST_BATCHES_IN_TURNS && !run.hasEnoughSamples();
            boolean isOut = batch % 2 == 0;
            long bytesBefore = run.bytes();
            LocalRun.Applied applied =
                    run.apply(Workload.plan(trips.stream().map(it -> isOut ? it : it.back())), inTurns);
            report.result(
                    "%s, %s: %.1f MB/s for %.1f s, then %.0f s of disk work",
                    isOut ? "out" : "back",
                    inTurns ? "in turns" : "unbroken",
                    (run.bytes() - bytesBefore) / 1e6 / applied.promotedSeconds(),
                    applied.promotedSeconds(),
                    applied.diskWorkSeconds());
        }
    }

    private double smallMoves(MoveOperator operator, List<Table> small) {
        List<Double> seconds = operator.move(Workload.trips(small), Duration.ofMillis(200)).stream()
                .sorted()
                .toList();
        double p95 = seconds.get((int) Math.ceil(0.95 * seconds.size()) - 1);
        report.result("small moves: median %.2f s, p95 %.2f s", seconds.get(seconds.size() / 2), p95);
        return Report.round(p95);
    }
}
