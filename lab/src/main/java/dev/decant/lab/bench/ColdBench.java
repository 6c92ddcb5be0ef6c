package dev.decant.lab.bench;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.Traffic;
import dev.decant.lab.rig.LocalRun;
import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.support.Async;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What it takes to start among many tables: for all servers of a site at once, and for its movers. */
@Command(name = "cold", description = "Time the start of a site's servers, and of its movers, among many tables.")
final class ColdBench implements Callable<Integer> {
    private static final int LOOKUPS_AT_ONCE = 64;
    private static final Duration AFTER_A_MOVERS_START = Duration.ofSeconds(15);
    private static final String CALLS = "decant_storage_calls_total";

    @Mixin
    private BenchOptions setup = BenchOptions.of(1, 3, 2, 0);

    @Option(names = "--tables", description = "Default: ${DEFAULT-VALUE}.")
    private int tables = 70_000;

    @Option(names = "--moved", description = "Of those, how many move first. Default: ${DEFAULT-VALUE}.")
    private int moved = 5_000;

    @Option(names = "--cold-servers", description = "They run in this process. Default: ${DEFAULT-VALUE}.")
    private int coldServers = 150;

    @Option(names = "--one-by-one", description = "Also time so many servers that load no views in bulk.")
    private int oneByOne;

    @Option(names = "--repeats", description = "Default: ${DEFAULT-VALUE}.")
    private int repeats = 3;

    private final Report report = new Report();
    private final LongAdder wrong = new LongAdder();
    private final LongAdder failed = new LongAdder();

    /**
     * @param coldNodesSeconds until every server has had every view, after the catalog's nodes have restarted too
     * @param moverSeconds from the start of the movers' processes until a move that was ordered then is promoted
     */
    record Figures(
            List<Double> coldNodesSeconds,
            List<Double> warmNodesSeconds,
            List<Double> moverSeconds,
            long failedLookups,
            long wrongViews) {}

    @Override
    public Integer call() throws IOException {
        List<Table> all = IntStream.range(0, tables)
                .mapToObj(n -> new Table("t" + n, "hot", 4, 0))
                .toList();
        try (Testbed bed = new Testbed(setup, setup.shape().catalogRing(true).frugal(false), all, report)) {
            report.timed("creating %,d tables".formatted(tables), bed.load()::createTables);
            String plan = Workload.plan(all.stream().limit(moved).map(it -> new Workload.PlannedMove(it, "cold", 4)));
            if (moved > 0) {
                report.timed("moving %,d".formatted(moved), () -> move(bed, plan));
            }
            Figures figures = measure(bed, all);
            if (setup.json) {
                report.json(figures);
            }
            return figures.wrongViews() + figures.failedLookups() == 0 ? 0 : 1;
        }
    }

    private static void move(Testbed bed, String plan) {
        try (Traffic few = bed.load().start(RequestMix.PLAIN, 1);
                LocalRun run = bed.countInTurns(few, true)) {
            run.apply(plan, false);
        }
    }

    private Figures measure(Testbed bed, List<Table> all) {
        LocalCluster cluster = bed.cluster();
        List<Double> cold = new ArrayList<>();
        List<Double> warm = new ArrayList<>();
        List<Double> movers = new ArrayList<>();
        for (int i = 0; i < repeats; i++) {
            Table table = all.get(tables - 1);
            movers.add(restartMovers(bed, new Workload.PlannedMove(table, "hot", i % 2 == 0 ? 8 : 4)));
        }
        if (oneByOne > 0) {
            lookUpAll(cluster, "one by one", oneByOne, new WithoutBulk());
        }
        for (int i = 0; i < repeats; i++) {
            cluster.processes(ClusterProcess.Role.STORAGE, cluster.sites().get(0)).stream()
                    .map(ClusterProcess::name)
                    .filter(name -> name.contains("-catalog-"))
                    .forEach(name -> restart(cluster, List.of(name)));
            cold.add(lookUpAll(cluster, "from nodes that have just started", coldServers, Limits.STANDARD));
            warm.add(lookUpAll(cluster, "from warm nodes", coldServers, Limits.STANDARD));
        }
        return new Figures(cold, warm, movers, failed.sum(), wrong.sum());
    }

    private static void restart(LocalCluster cluster, List<String> names) {
        names.forEach(cluster::kill);
        names.forEach(cluster::start);
        names.forEach(cluster::awaitReady);
    }

    private double restartMovers(Testbed bed, Workload.PlannedMove move) {
        LocalCluster cluster = bed.cluster();
        ClusterMetrics nodes = new ClusterMetrics(cluster, ClusterProcess.Role.STORAGE);
        long before = nodes.sum(CALLS);
        double idleSeconds = Report.seconds(() -> Testbed.sleep(setup.quiet()));
        long atStart = nodes.sum(CALLS);
        long began = System.nanoTime();
        restart(
                cluster,
                cluster.processes(ClusterProcess.Role.MOVER).stream()
                        .map(ClusterProcess::name)
                        .toList());
        new MoveOperator(bed.operator()).move(List.of(move), Duration.ZERO);
        double seconds = Report.secondsSince(began);
        Testbed.sleep(AFTER_A_MOVERS_START);
        report.result(
                "new movers promoted a move after %.1f s, and the nodes took %,.0f calls more than idle ones",
                seconds, nodes.sum(CALLS) - atStart - (atStart - before) * Report.secondsSince(began) / idleSeconds);
        return seconds;
    }

    /** Each server asks for every table's view, in an order of its own, from the moment at which all have their leases. */
    private double lookUpAll(LocalCluster cluster, String how, int count, Limits limits) {
        List<SiteStore> stores = IntStream.range(0, count)
                .mapToObj(n -> SiteStore.open(cluster, cluster.sites().get(0)))
                .toList();
        try {
            List<ServerRole> servers = stores.stream()
                    .map(it -> LeaseHolders.newRole(cluster, it, "cold-" + stores.indexOf(it), limits))
                    .toList();
            List<List<Integer>> orders = servers.stream().map(it -> shuffled()).toList();
            onEach(stores, n -> {
                servers.get(n).start();
                return Async.repeatWhile(
                        () -> !servers.get(n).isReady(),
                        () -> Async.sleep(stores.get(n).loop(), Duration.ofMillis(50)));
            });
            double cpu = catalogCpu(cluster);
            double seconds = Report.seconds(() -> onEach(
                    stores,
                    n -> Async.forEach(orders.get(n), LOOKUPS_AT_ONCE, t -> check(stores.get(n), servers.get(n), t))));
            report.result(
                    "%d servers had %,d views each after %.1f s, %s, which spent %.1f s of CPU",
                    count, tables, seconds, how, catalogCpu(cluster) - cpu);
            onEach(stores, n -> servers.get(n).stop());
            return seconds;
        } finally {
            stores.parallelStream().forEach(SiteStore::close);
        }
    }

    private List<Integer> shuffled() {
        List<Integer> order = new ArrayList<>(IntStream.range(0, tables).boxed().toList());
        Collections.shuffle(order);
        return order;
    }

    /** The loop gets a turn after each, or a server with a full cache would renew no lease. */
    private CompletableFuture<?> check(SiteStore store, ServerRole server, int table) {
        return server.documents()
                .views()
                .hold(TableRef.named("t" + table))
                .handle((held, failure) -> {
                    if (failure != null) {
                        failed.increment();
                    } else if (held.view().live().size() != 1
                            || !PlacementName.parse(held.view().live().get(0).placement())
                                    .isCalled(table < moved ? "cold" : "hot")) {
                        wrong.increment();
                    }
                    return table;
                })
                .thenCompose(checked -> Async.whenFree(store.loop(), checked));
    }

    private static void onEach(List<SiteStore> stores, IntFunction<CompletableFuture<?>> work) {
        IntStream.range(0, stores.size())
                .mapToObj(n -> CompletableFuture.supplyAsync(
                                () -> work.apply(n), stores.get(n).loop())
                        .thenCompose(running -> running))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static double catalogCpu(LocalCluster cluster) {
        return UsageMeter.cpuSoFar(cluster).getOrDefault("storage", 0.0);
    }

    private static final class WithoutBulk implements Limits {
        @Override
        public int missesWhenCold() {
            return Integer.MAX_VALUE;
        }
    }
}
