package dev.decant.lab.bench;

import dev.decant.client.DecantClient;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.check.Checker;
import dev.decant.lab.check.Verdict;
import dev.decant.lab.check.ViolationKind;
import dev.decant.lab.history.HistoryEntry.Settled;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Client;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.TargetServers;
import dev.decant.lab.load.Traffic;
import dev.decant.lab.rig.LocalRun;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A local cluster with tables, clients in every site, and a meter on all of it. */
final class Testbed implements AutoCloseable {
    private static final Duration REPLICATION_PATIENCE = Duration.ofMinutes(2);
    private static final Duration COMPACTION_PATIENCE = Duration.ofMinutes(30);
    private static final int LEAST_ANSWERS = 10;

    private final BenchOptions setup;
    private final Report report;
    private final Path dir;
    private final LocalCluster cluster;
    private Load load;
    private Traffic traffic;
    private UsageMeter meter;

    Testbed(BenchOptions setup, List<Table> tables, Report report) throws IOException {
        this(setup, setup.shape(), tables, report);
    }

    @SuppressWarnings("NullAway.Init") // traffic and its meter start later
    Testbed(BenchOptions setup, ClusterShape shape, List<Table> tables, Report report) throws IOException {
        this.setup = setup;
        this.report = report;
        dir = setup.dir != null ? setup.dir : Files.createTempDirectory("decant-bench");
        cluster = LocalCluster.up(dir, shape);
        load = new Load(TargetServers.read(dir.resolve("cluster.json")), tables, dir.resolve("history"));
        report.progress("%d processes are up in %s", cluster.processes().size(), dir);
    }

    LocalCluster cluster() {
        return cluster;
    }

    Load load() {
        return load;
    }

    Traffic traffic() {
        return traffic;
    }

    UsageMeter meter() {
        return meter;
    }

    /** Starts the record anew afterwards, as that of so many documents would not fit in memory. */
    void preloadUnrecorded() {
        Preload.run(cluster, load);
        load.close();
        load = new Load(TargetServers.read(dir.resolve("cluster.json")), load.tables(), dir.resolve("history"), true);
    }

    /** A client in the first site. */
    DecantClient operator() {
        return cluster.client(cluster.sites().get(0));
    }

    /** Warms up, then leaves the traffic running at its rate. Only now do failures count. */
    void startTraffic() {
        traffic = load.start(RequestMix.PLAIN, warmUp());
        meter = new UsageMeter(cluster, traffic::sample);
    }

    /** Warms every JIT at full load, and gives the rate to measure at. */
    double warmUp() {
        report.progress("warming up");
        double capacity;
        try (Traffic probe = load.start(RequestMix.PLAIN, CapacitySearch.FIRST_RATE)) {
            capacity = CapacitySearch.probe(probe, setup.warmUp());
        }
        double rate = setup.rate > 0 ? setup.rate : capacity * setup.percent / 100;
        report.result("capacity %,.0f requests/s; traffic at %,.0f", capacity, rate);
        return rate;
    }

    LocalRun countInTurns() {
        return countInTurns(traffic, false);
    }

    LocalRun countInTurns(Traffic clients, boolean endsAtPurge) {
        return new LocalRun(
                load.clients().stream().map(Client::site).toList(),
                clients,
                () -> UsageMeter.cpuSoFar(cluster),
                setup.quiet(),
                endsAtPurge);
    }

    MeasuredPeriod quietWindow() {
        return meter.during(() -> sleep(setup.quiet()));
    }

    /** Returns when no node has a flush or a compaction to do. */
    void quiesce() {
        ClusterMetrics nodes = new ClusterMetrics(cluster, ClusterProcess.Role.STORAGE);
        long deadline = System.nanoTime() + COMPACTION_PATIENCE.toNanos();
        while (nodes.sum("decant_storage_replicas_compacting") > 0) {
            if (System.nanoTime() - deadline > 0) {
                throw new IllegalStateException("the nodes are still compacting");
            }
            sleep(Duration.ofMillis(500));
        }
    }

    /** Stops the clients, reads every row in every site, and judges all that was ever answered. */
    Verdict verify() {
        traffic.close();
        meter.sample();
        return judge();
    }

    /** The same after {@link #preloadUnrecorded}, by reading up to this many of the keys that clients wrote. */
    Verdict verifyWritten(int most) {
        traffic.close();
        meter.sample();
        load.settleWritten(REPLICATION_PATIENCE, most);
        Verdict verdict = load.check();
        report.result("%s", verdict);
        return verdict;
    }

    /** Until every site has every acknowledged write. */
    void settle() {
        load.settle(REPLICATION_PATIENCE);
    }

    Verdict judge() {
        report.progress("reading every row in every site");
        long stopped = load.recorder().now();
        sleep(Duration.ofSeconds(1));
        Settled claim = new Settled(stopped, load.recorder().now());
        load.audit();
        report.progress("checking the history");
        Verdict verdict =
                new Checker(true, LEAST_ANSWERS).check(load.recorder().history().with(claim));
        if (verdict.broken().containsKey(ViolationKind.LOST_WRITE)) {
            // Replication may take longer than a second. A check of so many rows is slow, so it is repeated only now.
            settle();
            verdict = load.check();
        }
        report.progress("done");
        report.result("%s", verdict);
        return verdict;
    }

    static void sleep(Duration time) {
        try {
            Thread.sleep(time.toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted", e);
        }
    }

    @Override
    public void close() {
        if (traffic != null) {
            traffic.close();
        }
        load.close();
        cluster.close();
        if (setup.dir == null) {
            try (Stream<Path> paths = Files.walk(dir)) {
                paths.sorted(Comparator.reverseOrder())
                        .forEach(path -> path.toFile().delete());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
