package dev.decant.lab.bench;

import dev.decant.client.DecantClient;
import dev.decant.lab.bench.ReferenceCopy.Piece;
import dev.decant.lab.bench.ReferenceCopy.Style;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Client;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.Traffic;
import dev.decant.protocol.row.Storage;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * What a request costs through Decant, beside the bare driver. The two take turns on one ring, under the same traffic.
 * CPU is that of storage and clients, and for Decant of servers and movers too, less what they spend when idle. The
 * stand-in for the network between sites is left out, as it would only dilute the ratio.
 */
@Command(name = "requests", description = "Compare requests through Decant with the bare driver on the same ring.")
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

    @Option(names = "--turns", description = "How often each has its turn. Default: ${DEFAULT-VALUE}.")
    private int turns = 3;

    private final Report report = new Report();
    private long failedRequests;

    record ServerCpu(double get, double put) {}

    /** {@code p99Ratio} is the worse of the reads' and the writes'. Decant's own store has no driver, and so no ratios. */
    record Figures(
            @Nullable Double cpuRatio,
            @Nullable Double p99Ratio,
            ServerCpu serverCpuMicros,
            long failedRequests,
            long violations) {}

    @Override
    public Integer call() throws IOException {
        List<Table> tables = Workload.heavyTailed("requests", TABLES, megabytes, 1);
        try (Testbed bed = new Testbed(setup, tables, report);
                ReferenceCopy copy = setup.isOnCassandra() ? new ReferenceCopy(bed.cluster()) : null) {
            bed.load().createTables();
            bed.load().preload(32);
            Optional<BareDriver> driver = Optional.ofNullable(copy).map(it -> withTheSameRows(bed, it, tables));
            bed.quiesce();
            report.progress("loaded %,d documents", Workload.docs(tables));

            Figures figures = measure(bed, driver);
            if (setup.json) {
                report.json(figures);
            }
            return figures.violations() + figures.failedRequests() == 0 ? 0 : 1;
        }
    }

    private static BareDriver withTheSameRows(Testbed bed, ReferenceCopy copy, List<Table> tables) {
        DecantClient client = bed.operator();
        List<Storage> storages = tables.stream()
                .map(table -> client.tables().get(table.name()).execute().primary())
                .map(primary -> new Storage(primary.id(), primary.placement(), primary.shards()))
                .toList();
        List<Piece> shards = storages.stream()
                .flatMap(it -> IntStream.range(0, it.shards()).mapToObj(shard -> new Piece(it, it, it.rangeOf(shard))))
                .toList();
        bed.settle();
        copy.copy(shards, Style.BATCHES, 8);
        bed.quiesce(copy::storage);
        return new BareDriver(copy.sessions("hot"), ReferenceCopy.keyspace("hot"), tables, storages);
    }

    private Figures measure(Testbed bed, Optional<BareDriver> driver) {
        Load load = bed.load();
        double rate = bed.warmUp();
        driver.ifPresent(it -> window("warm-up", bed, load.start(RequestMix.PLAIN, rate, it)));
        MeasuredPeriod idle = window("idle", bed, load.start(RequestMix.PLAIN, IDLE_RATE));

        List<MeasuredPeriod> decants = new ArrayList<>();
        List<MeasuredPeriod> drivers = new ArrayList<>();
        for (int turn = 0; turn < turns; turn++) {
            decants.add(window("decant", bed, load.start(RequestMix.PLAIN, rate)));
            driver.ifPresent(it -> drivers.add(window("driver", bed, load.start(RequestMix.PLAIN, rate, it))));
        }
        MeasuredPeriod decant =
                decants.stream().reduce(MeasuredPeriod::plus).orElseThrow().beyond(idle);
        Optional<MeasuredPeriod> bare =
                drivers.stream().reduce(MeasuredPeriod::plus).map(it -> it.beyond(idle));
        window("warm-up", bed, toOneServer(load, RequestMix.PLAIN, Math.min(rate, SERVERS_PEAK)));
        MeasuredPeriod gets = window("gets", bed, toOneServer(load, GETS, Math.min(rate, SERVERS_PEAK)))
                .beyond(idle);
        MeasuredPeriod puts = window("puts", bed, toOneServer(load, PUTS, Math.min(rate, SERVERS_PEAK) / 3))
                .beyond(idle);
        report.result("decant, us a request: %s", decant.cpuByKind(perRequest(decant)));
        bare.ifPresent(it -> report.result("driver, us a request: %s", it.cpuByKind(perRequest(it))));
        return new Figures(
                bare.map(it -> Report.round(micros(decant, "clients", "storage", "server", "mover")
                                / micros(it, "clients", "storage")))
                        .orElse(null),
                bare.map(it -> p99Ratio(decant, it)).orElse(null),
                new ServerCpu(Report.round(micros(gets, "server")), Report.round(micros(puts, "server"))),
                failedRequests,
                bed.judge().violations());
    }

    private double p99Ratio(MeasuredPeriod decant, MeasuredPeriod bare) {
        double reads =
                decant.stats().reads().millisAt(99) / bare.stats().reads().millisAt(99);
        double writes =
                decant.stats().writes().millisAt(99) / bare.stats().writes().millisAt(99);
        report.result("p99 ratio: reads %.2f, writes %.2f", reads, writes);
        return Report.round(Math.max(reads, writes));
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
