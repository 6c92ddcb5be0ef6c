package dev.decant.lab.bench;

import static java.util.stream.Collectors.toSet;

import dev.decant.client.DecantClient;
import dev.decant.lab.bench.ReferenceCopy.Piece;
import dev.decant.lab.bench.ReferenceCopy.Style;
import dev.decant.lab.bench.Workload.PlannedMove;
import dev.decant.lab.history.Table;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The main job: how fast, and at what cost, tables move under traffic, beside two copies that verify nothing. */
@Command(name = "move", description = "Move tables under traffic, beside two plain copies with the driver.")
final class MoveBench implements Callable<Integer> {
    private static final double SKEW = 1.4;
    private static final int SMALL_TABLES = 20;
    private static final int SMALL_DOCS = 1_000;
    private static final double WARM_UP_SHARE = 0.15;
    private static final double RAW_COPY_SHARE = 0.25;
    private static final double ROW_BY_ROW_SHARE = 0.05;
    /** Commit logs, the small tables, and files that are being compacted. */
    private static final double SPARE_MEGABYTES = 400;

    private static final int DOCS_PER_PIECE = 4_096;

    @Mixin
    private BenchOptions setup;

    @Option(names = "--megabytes", description = "How much moves. Default: ${DEFAULT-VALUE}.")
    private double megabytes = 2_000;

    @Option(names = "--tables", description = "How many tables move. As many stay. Default: ${DEFAULT-VALUE}.")
    private int tables = 48;

    /**
     * Saves the time and disk of two plain copies (not measured). Off, since a move's figures are judged beside theirs.
     * Turn it on to compare two commits, as journal 0113 does.
     */
    @Option(names = "--no-references", description = "Leave out rawCopy and rowByRow.")
    private boolean skipReferences;

    @Option(names = "--reference-workers", description = "Scans at once in rawCopy. Default: ${DEFAULT-VALUE}.")
    private int referenceWorkers = 16;

    private final Report report = new Report();

    record Cost(double mbPerSecond, double cpuMicrosPerRow, double crossSiteBytesPerByte, P99Ratio p99Ratio) {}

    record Figures(
            double mbPerSecond,
            double cpuMicrosPerRow,
            double crossSiteBytesPerByte,
            P99Ratio p99Ratio,
            double smallMoveSecondsP95,
            long failedRequests,
            long violations,
            Cost rawCopy,
            Cost rowByRow) {}

    @Override
    public Integer call() throws IOException {
        // They are copies through CQL.
        skipReferences |= !setup.isOnCassandra();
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

    /** Every site keeps up to three replicas of the tables, of their mirrors, and of what the references copy. */
    private void requireRoom() throws IOException {
        double copies = 2 * (1 + WARM_UP_SHARE) + (skipReferences ? 0 : RAW_COPY_SHARE + 2 * ROW_BY_ROW_SHARE);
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
        List<Piece> pieces = pieces(client, trips);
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
        Cost move = cost("move", Workload.docs(moving), busy, settling, before, after);
        report.result("after    %s", after);
        long failed = bed.meter().failedRequests();

        List<Cost> references = skipReferences ? Collections.nCopies(2, null) : references(bed, pieces, after);
        return new Figures(
                move.mbPerSecond(),
                move.cpuMicrosPerRow(),
                move.crossSiteBytesPerByte(),
                move.p99Ratio(),
                smallSeconds,
                failed,
                bed.verify().violations(),
                references.get(0),
                references.get(1));
    }

    private double smallMoves(MoveOperator operator, List<Table> small) {
        List<Double> seconds = operator.move(Workload.trips(small), Duration.ofMillis(200)).stream()
                .sorted()
                .toList();
        double p95 = seconds.get((int) Math.ceil(0.95 * seconds.size()) - 1);
        report.result("small moves: median %.2f s, p95 %.2f s", seconds.get(seconds.size() / 2), p95);
        return Report.round(p95);
    }

    /**
     * They read the retained copies, so the very rows that the move read. They run last, because an unpaced copy can
     * leave hints behind that would disturb the windows after it.
     */
    private List<Cost> references(Testbed bed, List<Piece> pieces, MeasuredPeriod quiet) {
        try (ReferenceCopy copy = new ReferenceCopy(bed.cluster())) {
            List<Piece> sample = pieces.subList(0, (int) Math.ceil(pieces.size() * ROW_BY_ROW_SHARE));
            List<Piece> raw = pieces.subList(0, (int) Math.ceil(pieces.size() * RAW_COPY_SHARE));
            copy.copy(elsewhere(sample), Style.BATCHES, referenceWorkers);
            bed.quiesce(copy::storage);
            return List.of(
                    reference("rawCopy", bed, copy, quiet, () -> copy.copy(raw, Style.BATCHES, referenceWorkers)),
                    reference("rowByRow", bed, copy, quiet, () -> copy.copy(elsewhere(sample), Style.ROW_BY_ROW, 4)));
        }
    }

    private Cost reference(String name, Testbed bed, ReferenceCopy copy, MeasuredPeriod quiet, LongSupplier work) {
        bed.meter().sample();
        long rows = work.getAsLong();
        MeasuredPeriod busy = bed.meter().sample();
        bed.quiesce(copy::storage);
        return cost(name, rows, busy, bed.meter().sample(), quiet, quiet);
    }

    /** Speed and latency count until the work is done; CPU and bytes until its flushes and compactions are too. */
    private Cost cost(
            String name,
            long rows,
            MeasuredPeriod busy,
            MeasuredPeriod settling,
            MeasuredPeriod before,
            MeasuredPeriod after) {
        double bytes = rows * Workload.BYTES_PER_DOC;
        MeasuredPeriod extra = busy.plus(settling).beyond(before);
        Cost cost = new Cost(
                Report.round(bytes / 1e6 / busy.seconds()),
                Report.round(extra.totalCpuSeconds() * 1e6 / rows),
                Report.round(extra.crossSiteBytes() / bytes),
                P99Ratio.of(busy, before, after));
        report.result("%-8s %s; then %.1f s to settle", name, busy, settling.seconds());
        report.result(
                "  %.1f MB/s, %.0f us/row (%s)",
                cost.mbPerSecond(), cost.cpuMicrosPerRow(), extra.cpuByKind(1e6 / rows));
        return cost;
    }

    /** In a fixed random order, so that any part of them is a fair sample, and keeps all nodes busy. */
    private static List<Piece> pieces(DecantClient client, List<PlannedMove> trips) {
        List<Piece> pieces = new ArrayList<>();
        for (PlannedMove planned : trips) {
            Storage from = Preload.primaryOf(client, planned.table());
            Storage to = newStorage(planned.placement(), planned.shards());
            int count =
                    Math.max(to.shards(), Integer.highestOneBit(planned.table().docs() / DOCS_PER_PIECE));
            IntStream.range(0, count).forEach(n -> pieces.add(new Piece(from, to, HashRange.slice(n, count))));
        }
        Collections.shuffle(pieces, new Random(0));
        return pieces;
    }

    /** The same pieces into fresh storages, since to overwrite rows is other work than to add them. */
    private static List<Piece> elsewhere(List<Piece> pieces) {
        return pieces.stream()
                .map(piece -> new Piece(
                        piece.from(),
                        newStorage(piece.to().placement(), piece.to().shards()),
                        piece.range()))
                .toList();
    }

    private static Storage newStorage(String placement, int shards) {
        return new Storage(UUID.randomUUID().toString().replace("-", ""), placement, shards);
    }
}
