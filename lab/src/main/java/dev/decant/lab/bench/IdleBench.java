package dev.decant.lab.bench;

import static java.util.Objects.requireNonNull;

import dev.decant.lab.load.Stats;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a cluster costs while nothing is asked of it: leases, polls, the catalog scan and the continuous repair. */
@Command(name = "idle", description = "Measure the CPU that an idle cluster uses, as lease holders are added.")
final class IdleBench implements Callable<Integer> {
    @Mixin
    private BenchOptions setup;

    @Option(names = "--tables", description = "How many tables there are. Default: ${DEFAULT-VALUE}.")
    private int tables = 1_000;

    @Option(names = "--lease-holders", split = ",", description = "Ascending. Default: ${DEFAULT-VALUE}.")
    private List<Integer> counts = List.of(8, 60, 600);

    record Point(int leaseHolders, double storageCores, double moverCores) {}

    record Figures(int tables, List<Point> idle) {}

    @Override
    public Integer call() throws IOException {
        Report report = new Report();
        List<Point> points = new ArrayList<>();
        try (Testbed bed = new Testbed(setup, Workload.still(tables, 0), report)) {
            bed.load().createTables();
            bed.warmUp();
            bed.quiesce();
            try (LeaseHolders holders = new LeaseHolders(bed.cluster())) {
                UsageMeter meter = new UsageMeter(bed.cluster(), Stats::new);
                for (int count : counts) {
                    holders.growTo(count);
                    Testbed.sleep(setup.quiet());
                    MeasuredPeriod idle = meter.during(() -> Testbed.sleep(setup.quiet()));
                    report.result("%d lease holders, cores: %s", count, idle.cpuByKind(1 / idle.seconds()));
                    points.add(new Point(count, cores(idle, "storage"), cores(idle, "mover")));
                }
            }
        }
        if (setup.json) {
            report.json(new Figures(tables, points));
        }
        return 0;
    }

    private static double cores(MeasuredPeriod window, String kind) {
        return Report.round(requireNonNull(window.cpuSeconds().get(kind)) / window.seconds());
    }
}
