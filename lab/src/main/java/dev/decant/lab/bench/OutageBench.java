package dev.decant.lab.bench;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Stats;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * What one node's failure costs the slowest requests. The node is killed, started again, paused and resumed, and each of those begins a
 * window. The first failure also meets code that no process has compiled yet, as it would in production.
 */
@Command(name = "outage", description = "Measure the p99 while a node is killed, returns, and is paused.")
final class OutageBench implements Callable<Integer> {
    private static final int TABLES = 16;
    private static final int READ_BACK = 20_000;

    @Mixin
    private BenchOptions setup = defaults();

    @Option(names = "--megabytes", description = "The size of all tables. Default: ${DEFAULT-VALUE}.")
    private double megabytes = 100;

    private final Report report = new Report();

    /** Over the p99 of the calm window before the first failure. */
    record Ratio(double read, double write) {}

    record Figures(Map<String, Ratio> p99Ratio, long failedRequests, long violations) {}

    private static BenchOptions defaults() {
        BenchOptions options = BenchOptions.of(1, 3, 2, 0);
        options.percent = 60;
        options.quietSeconds = 5;
        return options;
    }

    @Override
    public Integer call() throws IOException {
        List<Table> tables = Workload.heavyTailed("outage", TABLES, megabytes, 1);
        try (Testbed bed = new Testbed(setup, tables, report)) {
            bed.load().createTables();
            bed.preloadUnrecorded();
            bed.quiesce();
            bed.startTraffic();
            Map<String, Ratio> ratios = measure(bed);
            long violations = bed.verifyWritten(READ_BACK).violations();
            Figures figures = new Figures(ratios, bed.meter().failedRequests(), violations);
            if (setup.json) {
                report.json(figures);
            }
            return figures.violations() + figures.failedRequests() == 0 ? 0 : 1;
        }
    }

    private Map<String, Ratio> measure(Testbed bed) {
        LocalCluster cluster = bed.cluster();
        String node = cluster.processes(ClusterProcess.Role.STORAGE).get(0).name();
        Testbed.sleep(setup.quiet().dividedBy(2));
        MeasuredPeriod calm = bed.quietWindow();
        report.result("%-8s %s", "calm", calm.stats());
        report.result("us a request: %s", calm.cpuByKind(1e6 / calm.stats().requests()));

        Map<String, Runnable> events = new LinkedHashMap<>();
        events.put("killed", () -> cluster.kill(node));
        events.put("returns", () -> {
            cluster.start(node);
            cluster.awaitReady(node);
        });
        events.put("paused", () -> cluster.pause(node));
        events.put("resumed", () -> cluster.resume(node));

        Map<String, Ratio> ratios = new LinkedHashMap<>();
        events.forEach((name, event) -> {
            Stats stats = bed.meter()
                    .during(() -> {
                        event.run();
                        Testbed.sleep(setup.quiet());
                    })
                    .stats();
            Ratio ratio = new Ratio(
                    over(stats.reads(), calm.stats().reads()),
                    over(stats.writes(), calm.stats().writes()));
            ratios.put(name, ratio);
            report.result("%-8s %s; p99 %.2f and %.2f times", name, stats, ratio.read, ratio.write);
        });
        return ratios;
    }

    private static double over(Stats some, Stats calm) {
        return Report.round(some.millisAt(99) / calm.millisAt(99));
    }
}
