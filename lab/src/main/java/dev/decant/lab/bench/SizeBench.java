package dev.decant.lab.bench;

import static java.util.Objects.requireNonNull;

import dev.decant.client.Call;
import dev.decant.client.DecantClient;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.check.Verdict;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.Stats;
import dev.decant.lab.load.Traffic;
import dev.decant.lab.rig.LocalRun;
import dev.decant.store.format.Group;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What grows with a cluster: each process's needs, operators' waits, the return from an outage, and a week's batch. */
@Command(
        name = "size",
        description = "Measure a cluster of many nodes, servers and tables, beside a part of it."
                + " Exits with 1 if a promise was broken, or a request failed outside the outages.")
final class SizeBench implements Callable<Integer> {
    private static final Duration STALL = Duration.ofSeconds(15);
    private static final int READ_BACK = 20_000;

    @Mixin
    private BenchOptions setup = BenchOptions.of(4, 50, 25, 4_000);

    @Option(names = "--tables", description = "Default: ${DEFAULT-VALUE}.")
    private int tables = 70_000;

    @Option(names = "--shards", description = "Of each table. Default: ${DEFAULT-VALUE}.")
    private int shards = 4;

    @Option(names = "--moves", description = "The tables of a batch. Default: ${DEFAULT-VALUE}.")
    private int moves = 5_000;

    @Option(names = "--docs", description = "In each of those. The others start empty. Default: ${DEFAULT-VALUE}.")
    private int docs = 20;

    @Option(names = "--batches", description = "Out and back in turn; 52 are a year. Default: ${DEFAULT-VALUE}.")
    private int batches = 1;

    @Option(names = "--parts", split = ",", description = "Of that size, one run for each. Default: ${DEFAULT-VALUE}.")
    private List<Double> parts = List.of(0.1, 1.0);

    private final Report report = new Report();

    /** @param answerSeconds of operators' calls, after the batch */
    record Moved(
            double promotedSeconds,
            double purgedSeconds,
            double slowestBatchStatusSeconds,
            double p99Millis,
            P99Ratio p99Ratio,
            long failedRequests,
            Map<String, Double> answerSeconds) {}

    record Figures(
            int tables,
            int moves,
            double createdSeconds,
            Map<String, Footprint> idle,
            Map<String, Footprint> serving,
            double p99Millis,
            Map<String, Double> answerSeconds,
            double servedAfterRestartSeconds,
            double servedAfterStallSeconds,
            List<Moved> batches,
            long failedRequests,
            boolean promisesHeld) {}

    @Override
    public Integer call() throws IOException {
        List<Figures> runs = new ArrayList<>();
        for (double part : parts) {
            int moving = partOf(Math.min(moves, tables), part);
            List<Table> all = IntStream.range(0, partOf(tables, part))
                    .mapToObj(n -> new Table("t%05d".formatted(n), "hot", shards, n < moving ? docs : 0))
                    .toList();
            var shape = setup.shape()
                    .nodes(Math.max(Math.min(setup.nodes, Group.FULL_SEATS), partOf(setup.nodes, part)))
                    .servers(partOf(setup.servers, part));
            report.result(
                    "%,d tables, on %s",
                    all.size(), String.join(" ", shape.toArguments().subList(0, 4)));
            try (Testbed bed = new Testbed(setup, shape, all, report)) {
                runs.add(measure(bed, all.subList(0, moving), setup.rate * part));
            }
        }
        if (setup.json) {
            report.json(runs);
        }
        return runs.stream().allMatch(it -> it.promisesHeld && it.failedRequests == 0) ? 0 : 1;
    }

    static int partOf(int whole, double part) {
        return (int) Math.max(1, Math.round(whole * part));
    }

    private Figures measure(Testbed bed, List<Table> moving, double rate) {
        LocalCluster cluster = bed.cluster();
        double created = report.timed("creating them", bed.load()::createTables);
        Preload.run(cluster, bed.load());
        Map<String, Footprint> idle = footprints("idle", cluster);
        Map<String, Footprint> serving;
        Map<String, Double> answers;
        Stats quiet;
        double restart;
        double stall;
        List<Moved> moved = new ArrayList<>();
        try (Traffic traffic = bed.load().start(RequestMix.PLAIN, rate > 0 ? rate : bed.warmUp())) {
            Testbed.sleep(setup.warmUp());
            traffic.sample();
            serving = footprints("serving", cluster);
            quiet = traffic.sample();
            report.result("%s", quiet);
            answers = askAsOperators(bed.operator());
            quiet = quiet.plusFailuresOf(traffic.sample());
            Outages outages = new Outages(cluster, traffic);
            restart = outages.restart(cluster.processes(ClusterProcess.Role.SERVER), dead -> {});
            report.result("served %.1f s after all servers were started", restart);
            Testbed.sleep(setup.warmUp());
            stall = outages.stall(requireNonNull(kinds(cluster).get("catalog")), STALL);
            report.result("served %.1f s after the catalog had stalled for %d s", stall, STALL.toSeconds());
            for (int number = 0; number < batches; number++) {
                moved.add(move(bed, moving, number, traffic));
            }
        }
        bed.load().settleWritten(Duration.ofMinutes(2), READ_BACK);
        Verdict verdict = bed.load().check();
        report.result("%s", verdict);
        return new Figures(
                bed.load().tables().size(),
                moving.size(),
                created,
                idle,
                serving,
                quiet.millisAt(99),
                answers,
                restart,
                stall,
                moved,
                quiet.failed() + moved.stream().mapToLong(Moved::failedRequests).sum(),
                verdict.broken().isEmpty());
    }

    private Map<String, Footprint> footprints(String when, LocalCluster cluster) {
        Map<String, Footprint> all = Footprint.over(setup.quiet(), kinds(cluster));
        all.forEach((kind, each) -> report.result("%s, %s: %s", when, kind, each));
        return all;
    }

    /** The storage nodes that also hold the catalog are a kind of their own. */
    private static Map<String, List<ClusterProcess>> kinds(LocalCluster cluster) {
        try (SiteStore site = SiteStore.open(cluster, cluster.sites().get(0))) {
            List<String> catalog = site.await(site.store().charters()::get).catalogs().stream()
                    .filter(group -> Group.hasLines(group.id()))
                    .flatMap(group -> group.holders().stream())
                    .map(holder -> holder.node().name())
                    .toList();
            return cluster.processes().stream()
                    .collect(Collectors.groupingBy(it -> catalog.contains(it.name())
                            ? "catalog"
                            : it.role().name().toLowerCase(Locale.ROOT)));
        }
    }

    private Map<String, Double> askAsOperators(DecantClient client) {
        Map<String, Call<?>> calls = new LinkedHashMap<>();
        calls.put("status", client.status());
        calls.put("placement list", client.placements().list());
        calls.put("batch list", client.batches().list());
        calls.put("plan rebalance", client.batches().planRebalance());
        calls.put("plan split-hot", client.batches().planSplitHot());
        calls.put("plan archive", client.batches().planArchive(Duration.ofDays(30), "cold"));
        calls.put("plan drain", client.batches().planDrain("hot", "cold"));
        Map<String, Double> seconds = new LinkedHashMap<>();
        calls.forEach((name, call) -> seconds.put(name, Report.seconds(call::execute)));
        report.result("seconds to answer: %s", seconds);
        return seconds;
    }

    private Moved move(Testbed bed, List<Table> moving, int number, Traffic traffic) {
        String plan = Workload.plan(moving.stream()
                .map(it -> new Workload.PlannedMove(it, number % 2 == 0 ? "cold" : "hot", shards)));
        traffic.sample();
        try (LocalRun run = bed.countInTurns(traffic, true)) {
            LocalRun.Applied applied = run.apply(plan, true);
            double purged = applied.promotedSeconds() + applied.diskWorkSeconds();
            Stats meanwhile = traffic.sample();
            report.result(
                    "week %d: %,d moves promoted after %.0f s that were not held, and purged after %.0f; batch status took at most %.2f s; %s",
                    number + 1,
                    moving.size(),
                    applied.promotedSeconds(),
                    purged,
                    applied.slowestStatusSeconds(),
                    meanwhile);
            return new Moved(
                    Report.round(applied.promotedSeconds()),
                    Report.round(purged),
                    Report.round(applied.slowestStatusSeconds()),
                    run.runningP99Millis(),
                    P99Ratio.report(run, report),
                    meanwhile.failed(),
                    askAsOperators(bed.operator()));
        }
    }
}
