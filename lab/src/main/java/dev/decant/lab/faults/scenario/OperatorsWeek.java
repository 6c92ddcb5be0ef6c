package dev.decant.lab.faults.scenario;

import static java.util.Objects.requireNonNull;

import dev.decant.client.DecantClient;
import dev.decant.client.Move;
import dev.decant.client.PlanTerms;
import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.Traffic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tables grow, heat up and go idle, while a mover and a node die. With no operator's command, the right tables must move and no others. On a
 * wide ring the tables also grow on three of its nodes, and a disk fills.
 */
public final class OperatorsWeek {
    private static final String PREFIX = "week:";
    private static final String GROWING = "growing:";
    private static final Duration EVERY = Duration.ofSeconds(5);
    private static final int DOCUMENTS = 200;
    private static final long HOT_SHARD = 20;
    private static final int GROWING_TABLES = 24;

    private final ScenarioRun run;
    private final DecantClient operator;

    private OperatorsWeek(ScenarioRun run) {
        this.run = run;
        this.operator = run.cluster().client(run.sites().get(0));
    }

    public static void run(ScenarioRun run) {
        new OperatorsWeek(run).play(() -> {});
    }

    public static void runWide(ScenarioRun run) {
        OperatorsWeek week = new OperatorsWeek(run);
        week.play(week::growUnevenly);
    }

    private void play(Runnable meanwhile) {
        try (Load quiet = load(
                        "quiet",
                        table("idle-1", "hot", 2),
                        table("idle-2", "hot", 2),
                        table("pinned", "hot", 2),
                        table("forgotten", "cold", 2));
                Load steady = load("steady", table("steady", "hot", 4));
                Load heated = load("heated", table("heated", "hot", 1));
                Load wanted = load("wanted", table("wanted", "cold", 2))) {
            operator.tables().pin(PREFIX + "pinned").execute();
            // The first filling is traffic too, and would have a table warmed or split.
            run.await("the filling to be reported", () -> isUsed("wanted"));
            run.await(
                    "the filling to be forgotten",
                    () -> Stream.of("idle-1", "idle-2", "pinned", "forgotten", "steady", "heated", "wanted")
                            .noneMatch(this::isUsed));
            try (Traffic always = steady.start(RequestMix.PLAIN, 4);
                    Traffic hot = heated.start(RequestMix.PLAIN, 2 * HOT_SHARD);
                    Traffic warm = wanted.start(RequestMix.PLAIN, 10)) {
                run.await(
                        "the traffic to be reported",
                        () -> Stream.of("steady", "heated", "wanted").allMatch(this::isUsed));
                set("archive", PlanTerms.archive(Duration.ofSeconds(30)).tablePrefix(PREFIX));
                set("warm", PlanTerms.warm().rate(3L).tablePrefix(PREFIX));
                set("split", PlanTerms.splitHot().rate(HOT_SHARD).tablePrefix(PREFIX));
                killAndRevive();
                meanwhile.run();
                run.await(
                        "the policies' moves",
                        () -> isOn("idle-1", "cold")
                                && isOn("idle-2", "cold")
                                && isOn("wanted", "hot")
                                && shown("heated").primary().shards() > 1);
                awaitTwoMoreRuns();
                expectOnlyThoseMoved();
                Stream.of(always, hot, warm)
                        .forEach(it -> run.expectServed("in a table of the week", it.sample(), 0.999));
            } finally {
                operator.policies()
                        .list()
                        .execute()
                        .forEach(it -> operator.policies().delete(it.name()).execute());
            }

            Stream.of(quiet, steady, heated, wanted).forEach(this::expectKept);
        }
    }

    /** The first site's movers run the policies. They die as soon as those have ordered something. */
    private void killAndRevive() {
        run.await(
                "a first batch",
                () -> operator.batches().list().execute().stream()
                        .anyMatch(it -> it.name().startsWith("policy.")));
        List<ClusterProcess> victims = new ArrayList<>(
                run.cluster().processes(ClusterProcess.Role.MOVER, run.sites().get(0)));
        victims.add(run.faultCluster().nodes(run.lastSite(), "hot").get(0));
        victims.forEach(run.faultCluster()::kill);
        run.pass(3, 20);
        run.faultCluster().revive(victims);
    }

    private void growUnevenly() {
        List<Table> tables = IntStream.range(0, GROWING_TABLES)
                .mapToObj(it ->
                        new Table(GROWING + it, "hot", 16, 2_000 + run.form().of(150, 1_000) * it))
                .toList();
        try (Load growing = run.besides("growing", tables)) {
            growing.createTables();
            Rebalance.crowd(run, growing);
            growing.preload();
            try (Traffic traffic = growing.start(RequestMix.PLAIN, run.rate() / 10)) {
                run.rest();
                run.note("the disks have " + Rebalance.disks(run));
                ClusterProcess node =
                        run.faultCluster().nodes(run.lastSite(), "hot").get(1);
                DataFolderFaults disk = run.faultCluster().smallDisk(node);
                disk.fill();
                try {
                    set("even", PlanTerms.rebalance().tablePrefix(GROWING).cooldown(Duration.ZERO));
                    run.pass(20, 60);
                } finally {
                    // As large as its neighbours', or its share would be less than theirs.
                    disk.makeRoom();
                    disk.resize((int) (new DataFolderFaults(run.faultCluster()
                                            .nodes(run.lastSite(), "hot")
                                            .get(0))
                                    .free()
                            >> 20));
                }
                Rebalance.awaitEven(run);
                run.expectServed("in the tables that grew", traffic.sample(), 0.999);
            }
            run.resume();
            expectKept(growing);
        }
    }

    private void awaitTwoMoreRuns() {
        for (int turn = 0; turn < 2; turn++) {
            String before = lastRun();
            run.await("another run", () -> !lastRun().equals(before));
        }
    }

    private String lastRun() {
        return requireNonNull(operator.policies().get("archive").execute().lastRun())
                .at();
    }

    /** A table whose requests come in a rush after a stall may be split again. */
    private void expectOnlyThoseMoved() {
        List<String> moved = operator.moves().list(null).stream()
                .map(Move::table)
                .filter(it -> it.startsWith(PREFIX))
                .map(it -> it.substring(PREFIX.length()))
                .sorted()
                .toList();
        run.note("the policies have moved " + moved);
        run.expect(
                moved.stream()
                        .filter(it -> !it.equals("heated"))
                        .toList()
                        .equals(List.of("idle-1", "idle-2", "wanted")),
                "the policies have moved " + moved);
    }

    private void expectKept(Load load) {
        load.settle(run.limit(ScenarioRun.REPLICATION_SETTLES));
        run.note(load.tables().get(0).name() + ": " + run.expectKept(load));
    }

    private void set(String name, PlanTerms terms) {
        operator.policies().set(name, terms.every(EVERY).retain(Duration.ZERO)).execute();
    }

    private Load load(String record, Table... tables) {
        Load load = run.besides(record, List.of(tables));
        load.createTables();
        load.preload();
        return load;
    }

    private static Table table(String name, String placement, int shards) {
        return new Table(PREFIX + name, placement, shards, DOCUMENTS);
    }

    private dev.decant.client.Table shown(String table) {
        return operator.tables().get(PREFIX + table).execute();
    }

    private boolean isOn(String table, String placement) {
        return shown(table).primary().placement().equals(placement);
    }

    private boolean isUsed(String table) {
        return operator.tables().usage(PREFIX + table).execute().requestsPerSecond() > 0;
    }
}
