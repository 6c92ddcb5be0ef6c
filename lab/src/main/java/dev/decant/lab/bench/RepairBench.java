package dev.decant.lab.bench;

import static java.util.Objects.requireNonNull;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.lab.load.Stats;
import dev.decant.lab.load.TargetServers;
import dev.decant.mover.config.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * What a round of the continuous repair costs as idle data and idle tables are added. The same keys are rewritten while
 * the movers are paused, so the window after they wake holds their round and none of the writes.
 */
@Command(name = "repair", description = "Measure what a round of repair costs, as idle data and idle tables are added.")
final class RepairBench implements Callable<Integer> {
    private static final int CHANGED_TABLES = 20;
    private static final int WARM_UP_ROUNDS = 2;
    private static final int MEGABYTES_PER_LOAD = 1_000;
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    /** Long enough for a round to begin and end, and the same for all, since an idle cluster costs something too. */
    private static final Duration WINDOW =
            Limits.STANDARD.repairRound().multipliedBy(3).dividedBy(2).plusSeconds(5);

    @Mixin
    private BenchOptions setup;

    @Option(names = "--keys", description = "Keys that change before each round. Default: ${DEFAULT-VALUE}.")
    private int keys = 100_000;

    @Option(names = "--megabytes", split = ",", description = "Idle data, ascending. Default: ${DEFAULT-VALUE}.")
    private List<Integer> megabytes = List.of(2_000, 20_000);

    @Option(names = "--tables", description = "Idle tables that are added last. Default: ${DEFAULT-VALUE}.")
    private int tables = 70_000;

    @Option(
            names = "--rounds",
            description = "Rounds at each point, of which the median counts. Default: ${DEFAULT-VALUE}.")
    private int rounds = 3;

    /** A window's whole cost. In an unchanged one nothing had been written, so the difference is the keys' own. */
    record Cost(double storageCpuSeconds, long crossSiteBytes) {}

    record Point(int idleMegabytes, int idleTables, Cost changed, Cost unchanged, long keysSettled, long fullPasses) {}

    record Figures(int keys, List<Point> points) {}

    private final Report report = new Report();

    @Override
    public Integer call() throws IOException {
        if (!setup.isOnCassandra()) {
            throw new IllegalArgumentException(
                    "this measures the repair that movers do for Cassandra. On Decant's own store they do none: unset DECANT_STORE");
        }
        List<Point> points = new ArrayList<>();
        List<Table> changing = IntStream.range(0, CHANGED_TABLES)
                .mapToObj(n -> new Table("changing-" + n, "hot", 16, keys / CHANGED_TABLES))
                .toList();
        try (Testbed bed = new Testbed(setup, changing, report)) {
            bed.load().createTables();
            report.progress("warming up");
            // A cold JIT would make the first point the dearest, and so flatter the ratios.
            IntStream.range(0, WARM_UP_ROUNDS).forEach(n -> round(bed, true));
            int loaded = 0;
            for (int wanted : megabytes) {
                while (loaded < wanted) {
                    int more = Math.min(MEGABYTES_PER_LOAD, wanted - loaded);
                    add(bed, Workload.alike("idle" + loaded, 4, (int) (more * 1e6 / 4 / Workload.BYTES_PER_DOC)));
                    loaded += more;
                    report.progress("%,d MB are idle", loaded);
                }
                points.add(measure(bed, loaded, 0, points));
            }
            if (tables > 0) {
                add(bed, Workload.still(tables, 0));
                points.add(measure(bed, loaded, tables, points));
            }
        }
        if (setup.json) {
            report.json(new Figures(keys, points));
        }
        return 0;
    }

    private static void add(Testbed bed, List<Table> idle) throws IOException {
        Path dir = bed.cluster().dir();
        try (Load load = new Load(TargetServers.read(dir.resolve("cluster.json")), idle, dir.resolve("idle-history"))) {
            load.createTables();
            if (Workload.docs(idle) > 0) {
                Preload.run(bed.cluster(), load);
            }
        }
        Files.delete(dir.resolve("idle-history"));
    }

    private Point measure(Testbed bed, int idleMegabytes, int idleTables, List<Point> earlier) {
        ClusterMetrics counters = new ClusterMetrics(bed.cluster(), Role.MOVER);
        long keysBefore = counters.sum("decant_repair_keys_total");
        long passesBefore = counters.sum("decant_repair_full_passes_total");
        List<Cost> costs = Stream.generate(() -> round(bed, true)).limit(rounds).toList();
        Cost changed = costs.stream()
                .sorted(Comparator.comparingDouble(Cost::storageCpuSeconds))
                .toList()
                .get(rounds / 2);
        Point point = new Point(
                idleMegabytes,
                idleTables,
                changed,
                round(bed, false),
                (counters.sum("decant_repair_keys_total") - keysBefore) / rounds,
                counters.sum("decant_repair_full_passes_total") - passesBefore);
        Cost first = earlier.isEmpty() ? changed : earlier.get(0).changed();
        report.result(
                "%,d MB and %,d tables idle: a round of %,d keys took %.1f s of storage CPU (%.2f times the first) and %,d bytes"
                        + " between sites (%.2f times); with no change %.1f s and %,d bytes; %d full passes",
                idleMegabytes,
                idleTables,
                point.keysSettled(),
                changed.storageCpuSeconds(),
                changed.storageCpuSeconds() / first.storageCpuSeconds(),
                changed.crossSiteBytes(),
                (double) changed.crossSiteBytes() / first.crossSiteBytes(),
                point.unchanged().storageCpuSeconds(),
                point.unchanged().crossSiteBytes(),
                point.fullPasses());
        return point;
    }

    private Cost round(Testbed bed, boolean change) {
        LocalCluster cluster = bed.cluster();
        List<ClusterProcess> movers = cluster.processes(Role.MOVER);
        movers.forEach(mover -> cluster.pause(mover.name()));
        if (change) {
            bed.load().preload();
        }
        Testbed.sleep(setup.quiet());
        bed.quiesce();
        Instant written = Instant.now();
        MeasuredPeriod window = new UsageMeter(cluster, Stats::new).during(() -> {
            movers.forEach(mover -> cluster.resume(mover.name()));
            Testbed.sleep(WINDOW);
            if (!RetryingCalls.await(
                    PATIENCE, () -> bed.load().agreedUpTo("hot").isAfter(written))) {
                throw new IllegalStateException("the sites did not come to agree");
            }
        });
        Cost cost = new Cost(Report.round(requireNonNull(window.cpuSeconds().get("storage"))), window.crossSiteBytes());
        report.progress("%s in %.0f s", cost, window.seconds());
        return cost;
    }
}
