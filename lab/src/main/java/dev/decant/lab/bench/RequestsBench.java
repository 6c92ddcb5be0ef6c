package dev.decant.lab.bench;

import dev.decant.lab.history.Table;
import dev.decant.lab.load.Client;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.Traffic;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a request costs: the CPU of clients, storage nodes, servers and movers, less what they spend when idle. */
@Command(name = "requests", description = "Measure the CPU and the latency of requests.")
final class RequestsBench implements Callable<Integer> {
    private static final int TABLES = 16;
    private static final double IDLE_RATE = 20;

    /** Requests a second at each of 600 servers, at the peak that Decant is sized for. */
    private static final double SERVERS_PEAK = 4_000;

    private static final Duration RUN_IN = Duration.ofSeconds(2);
    private static final RequestMix GETS = new RequestMix(0, 0, 0, 0, 0);
    private static final RequestMix PUTS = new RequestMix(1, 0, 0, 0, 0);

    @Mixin
    private BenchOptions setup;

    @Option(names = "--megabytes", description = "The size of all tables. Default: ${DEFAULT-VALUE}.")
    private double megabytes = 200;

    @Option(names = "--turns", description = "How many windows are measured. Default: ${DEFAULT-VALUE}.")
    private int turns = 3;

    private final Report report = new Report();
    private long failedRequests;

    record ServerCpu(double get, double put) {}

    record Figures(ServerCpu serverCpuMicros, long failedRequests, long violations) {}

    @Override
    public Integer call() throws IOException {
        List<Table> tables = Workload.heavyTailed("requests", TABLES, megabytes, 1);
        try (Testbed bed = new Testbed(setup, tables, report)) {
            bed.load().createTables();
            bed.load().preload(32);
            bed.quiesce();
            report.progress("loaded %,d documents", Workload.docs(tables));

            Figures figures = measure(bed);
            if (setup.json) {
                report.json(figures);
            }
            return figures.violations() + figures.failedRequests() == 0 ? 0 : 1;
        }
    }

    private Figures measure(Testbed bed) {
        Load load = bed.load();
        double rate = bed.warmUp();
        MeasuredPeriod idle = window("idle", bed, load.start(RequestMix.PLAIN, IDLE_RATE));

        List<MeasuredPeriod> decants = new ArrayList<>();
        for (int turn = 0; turn < turns; turn++) {
            decants.add(window("decant", bed, load.start(RequestMix.PLAIN, rate)));
        }
        MeasuredPeriod decant =
                decants.stream().reduce(MeasuredPeriod::plus).orElseThrow().beyond(idle);
        window("warm-up", bed, toOneServer(load, RequestMix.PLAIN, Math.min(rate, SERVERS_PEAK)));
        MeasuredPeriod gets = window("gets", bed, toOneServer(load, GETS, Math.min(rate, SERVERS_PEAK)))
                .beyond(idle);
        MeasuredPeriod puts = window("puts", bed, toOneServer(load, PUTS, Math.min(rate, SERVERS_PEAK) / 3))
                .beyond(idle);
        report.result("decant, us a request: %s", decant.cpuByKind(perRequest(decant)));
        return new Figures(
                new ServerCpu(Report.round(micros(gets, "server")), Report.round(micros(puts, "server"))),
                failedRequests,
                bed.judge().violations());
    }

    /** A server's CPU for a request falls steeply with its load, and the ring cannot keep all of them busy at once. */
    private static Traffic toOneServer(Load load, RequestMix mix, double rate) {
        Client first = load.clients().get(0);
        Optional<URI> server = Optional.of(first.site().servers().get(0));
        return load.start(mix, rate, (any, op) -> first.send(op, server));
    }

    /** Leaves out the start, when connections open. */
    private MeasuredPeriod window(String name, Testbed bed, Traffic started) {
        try (Traffic traffic = started) {
            UsageMeter meter = new UsageMeter(bed.cluster(), traffic::sample);
            Testbed.sleep(RUN_IN);
            MeasuredPeriod window = meter.during(() -> Testbed.sleep(setup.quiet()));
            failedRequests += meter.failedRequests();
            report.result("%-8s %.1f cores; %s", name, window.totalCpuSeconds() / window.seconds(), window.stats());
            return window;
        }
    }

    private static double micros(MeasuredPeriod window, String... kinds) {
        return Stream.of(kinds).mapToDouble(window.cpuSeconds()::get).sum() * perRequest(window);
    }

    private static double perRequest(MeasuredPeriod window) {
        return 1e6 / window.stats().requests();
    }
}
