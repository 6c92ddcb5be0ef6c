package dev.decant.lab.faults.scenario;

import dev.decant.client.Batch;
import dev.decant.client.Batches;
import dev.decant.client.DecantClient;
import dev.decant.client.Machines;
import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.DirectStore;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.Traffic;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** All tables are put on three of a site's nodes, and the ring grows. A plan must even out the disks, and a full node must not stop a move. */
public final class Rebalance {
    private static final int TABLES = 24;
    private static final int SHARDS = 16;

    private final ScenarioRun run;
    private final DecantClient operator;
    private final String site;

    private Rebalance(ScenarioRun run) {
        this.run = run;
        site = run.sites().get(0);
        operator = run.cluster().client(site);
    }

    public static void run(ScenarioRun run) {
        List<Table> tables = IntStream.range(0, TABLES)
                .mapToObj(it -> new Table(
                        "ballast-" + it, "hot", SHARDS, 4_000 + run.form().of(300, 1_000) * it))
                .toList();
        try (Load ballast = run.besides("ballast", tables)) {
            new Rebalance(run).play(ballast);
            ballast.settle(run.limit(ScenarioRun.REPLICATION_SETTLES));
            run.note("ballast: " + run.expectKept(ballast));
        }
    }

    private void play(Load ballast) {
        ballast.createTables();
        crowd(run, ballast);
        ballast.preload();
        try (Traffic traffic = ballast.start(RequestMix.PLAIN, run.rate() / 10)) {
            int before = groups().size();
            run.sites().forEach(each -> run.cluster().addNode(each, "hot", Optional.empty()));
            run.await(
                    "new groups",
                    () -> groups().size() > before
                            && operator.nodes().execute().stream()
                                    .allMatch(it -> it.stage().equals("settled")));
            try (DirectStore store = new DirectStore(run.cluster(), site)) {
                run.await("them to be in use", () -> store.groupsOf("hot").size() == groups().size());
            }
            run.rest();
            evenOut();
            run.expectServed("in the tables that moved", traffic.sample(), 1);
        }
        run.resume();
        split();
        run.expectServed("until a disk fills", run.sample(), 1);
        moveBesideFullNode(run.subjectOf(ballast));
    }

    /** Puts all of the tables in one group. */
    static void crowd(ScenarioRun run, Load tables) {
        Rebalance ring = new Rebalance(run);
        String one = ring.groups().get(0).id();
        ring.awaitPurged(ring.apply(tables.tables().stream()
                .map(it -> "%s groups=%s:%d".formatted(it.name(), one, it.shards()) + " retain=0s\n")
                .collect(Collectors.joining())));
    }

    private void evenOut() {
        run.note("before the plan, disks have " + disks(run));
        Batches.Proposal plan = operator.batches().planRebalance().execute();
        run.note(plan.plan().lines().filter(it -> it.startsWith("#")).collect(Collectors.joining(" ")));
        Batch batch = apply(plan.plan().replace(" id=", " retain=0s id="));
        for (String each : run.sites()) {
            List<ClusterProcess> movers = run.cluster().processes(ClusterProcess.Role.MOVER, each);
            movers.forEach(run.faultCluster()::kill);
            run.faultCluster().revive(movers);
        }
        awaitPurged(batch);
        Batches.Proposal second = operator.batches().planRebalance().execute();
        run.expect(second.moves() == 0, "a second plan is not empty: " + second.plan());
        awaitEven(run);
    }

    static void awaitEven(ScenarioRun run) {
        try {
            run.await(
                    "the disks to be within 15% of even",
                    () -> {
                        LongSummaryStatistics all =
                                disks(run).stream().mapToLong(it -> it).summaryStatistics();
                        return all.getMax() <= 1.15 * all.getAverage() && all.getMin() >= 0.85 * all.getAverage();
                    });
        } finally {
            run.note("after the plan, disks have " + disks(run));
        }
    }

    private void split() {
        String table = run.load().tables().get(0).name();
        awaitPurged(apply(table + " shards=1 retain=0s"));
        int before = nodesOf(table).size();
        awaitPurged(apply(table + " shards=2 retain=0s"));
        run.note("a split took the busiest table from %d nodes a site to %d"
                .formatted(before, nodesOf(table).size()));
        run.expect(nodesOf(table).size() > before, "a split has not spread the table");
    }

    private void moveBesideFullNode(ScenarioTable table) {
        ClusterProcess node = run.faultCluster().nodes(run.lastSite(), "hot").get(1);
        DataFolderFaults disk = run.faultCluster().smallDisk(node);
        disk.fill();
        try (DirectStore store = new DirectStore(run.cluster(), node.site())) {
            run.await(
                    "the node to say that it is full",
                    () -> operator.nodes().execute().stream()
                            .anyMatch(it -> it.name().equals(node.name())
                                    && it.freeBytes() != null
                                    && it.freeBytes() < 1 << 20));
            // A server goes by what the nodes said a few seconds ago.
            run.pass(3, 3);
            Move move = table.await(table.start("hot", false), "promoted");
            // A full node tells nothing of its shards.
            disk.makeRoom();
            run.cluster().awaitReady(node.name());
            run.expect(
                    store.shardsOn(node).stream().noneMatch(it -> it.storage().equals(move.to())),
                    "the move has used the full node");
        } finally {
            disk.makeRoom();
        }
    }

    private Set<String> nodesOf(String table) {
        String storage = operator.tables().get(table).execute().primary().id();
        try (DirectStore store = new DirectStore(run.cluster(), site)) {
            return store.unpurgedShards().stream()
                    .filter(it -> it.shard().storage().equals(storage))
                    .map(DirectStore.Unpurged::node)
                    .collect(Collectors.toSet());
        }
    }

    /** The files of rows, in KiB. The logs are left out: on tables this small they are as large as the rows. */
    static List<Long> disks(ScenarioRun run) {
        return run.faultCluster().nodes(run.sites().get(0), "hot").stream()
                .map(node -> new DataFolderFaults(node)
                                .files(".*\\.sst").stream()
                                        .mapToLong(it -> it.toFile().length())
                                        .sum()
                        >> 10)
                .toList();
    }

    private List<Machines.Group> groups() {
        return operator.machines().groups().stream()
                .filter(it -> "hot".equals(it.placement()))
                .toList();
    }

    private Batch apply(String plan) {
        return operator.batches().apply(plan).execute();
    }

    private void awaitPurged(Batch batch) {
        run.await(
                "batch " + batch.name() + " to be purged",
                () -> operator.batches().get(batch.name()).execute().moves().purged()
                        == batch.moves().total());
    }
}
