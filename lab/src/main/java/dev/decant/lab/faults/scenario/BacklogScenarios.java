package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.DirectStore;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.lab.load.Stats;
import dev.decant.lab.load.Traffic;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/** Cuts after which there is much to bring over. */
public final class BacklogScenarios {

    private static final Duration SOON = Duration.ofMinutes(1);
    private static final RequestMix WRITERS = new RequestMix(0.7, 0, 0, 0, 0);
    private static final int READ_BACK = 1_000;
    private static final int TOLERATED = 5;

    private BacklogScenarios() {}

    /**
     * In a cut, an import fills the logs. Behind it go clients' writes to a few of many tables, and one node loses its disk.
     * The clients' writes must reach the other sites soon all the same.
     */
    public static void backlog(ScenarioRun run) {
        run.rest();
        List<Table> many = IntStream.range(0, run.form().of(60, 8_000))
                .mapToObj(i -> new Table("crowd-" + i, "hot", 16, 50))
                .toList();
        Table large = new Table("import", "hot", 16, run.form().of(4_000, 200_000));
        try (Load manyTables = run.besides("crowd", many);
                Load imported = run.besides("import", List.of(large))) {
            manyTables.createTables();
            imported.createTables();
            run.note("created %,d tables; meanwhile %s".formatted(many.size(), run.sample()));

            run.cluster().cut(run.lastSite());
            imported.preloadPart(imported.clients().subList(0, 1), batch -> true);
            run.note("imported %,d documents; meanwhile %s".formatted(large.docs(), run.sample()));
            writeAndLoseADisk(run, manyTables);

            run.sample();
            run.cluster().heal();
            Instant healed = Instant.now();
            manyTables.settleWritten(run.limit(ScenarioRun.REPLICATION_SETTLES), READ_BACK);
            run.note("the cut's writes were read back " + since(healed) + ": " + run.expectKept(manyTables));
            run.demand(Instant.now().isBefore(healed.plus(SOON)), "the cut's writes took over a minute to settle");
            run.expectServed("meanwhile", run.sample(), 0.999);

            Duration patience = run.limit(ScenarioRun.REPLICATION_SETTLES.multipliedBy(2));
            boolean agreed = RetryingCalls.await(
                    patience, () -> run.load().agreedUpTo("hot").isAfter(healed));
            run.note((agreed ? "the sites were known to agree " : "no round had ended ") + since(healed));
            run.expect(agreed, "the sites were not known to agree in time");
            run.expectServed("meanwhile", run.sample(), 0.999);
            // With no second try, so that the figure is held to its word.
            imported.settleWritten(Duration.ZERO, 5 * READ_BACK);
            run.note("the import was read back: " + run.expectKept(imported));
        }
        run.resume();
    }

    private static void writeAndLoseADisk(ScenarioRun run, Load manyTables) {
        try (Traffic writers = manyTables.start(WRITERS, run.rate())) {
            // Longer than the network keeps bytes.
            run.pass(33, 60);
            run.note("in the cut: " + writers.sample());
        }
        ClusterProcess node = run.faultCluster().nodes(run.lastSite(), "hot").get(1);
        run.faultCluster().kill(node);
        long lost = new DataFolderFaults(node).loseLogAndRows();
        run.note("%,d bytes of log and rows are lost".formatted(lost));
        run.expect(lost > 0, "the node had nothing to lose");
        run.faultCluster().revive(List.of(node));
    }

    /** A site returns to the catalog's writes of a long and busy cut: very many, tiny, and all for one partition. */
    public static void rush(ScenarioRun run) {
        run.rest();
        String site = run.lastSite();
        run.sample();
        run.pass(0, 30);
        Stats normal = run.sample().in(site);
        run.cluster().cut(site);
        int lines = run.form().of(2_000, 200_000);
        run.sites().stream()
                .filter(other -> !other.equals(site))
                .forEach(other ->
                        writeNotifications(run, other, lines / (run.sites().size() - 1)));
        run.pass(5, 30);
        run.note("%,d lines await the site; meanwhile %s".formatted(lines, run.sample()));

        ProcessLogs logs = new ProcessLogs(run.cluster());
        run.cluster().heal();
        Stats after = new Stats();
        for (int sample = run.form().of(3, 18); sample > 0; sample--) {
            run.pass(5, 5);
            Stats now = run.sample().in(site);
            run.note("healed: " + now);
            after = after.plus(now);
        }
        run.note("normally: " + normal);
        run.expectServed("after healing", after, 1);
        run.demand(logs.events("lease-lapsed").isEmpty(), "healing cost a lease");
        run.demand(
                after.writes().millisAt(99) <= TOLERATED * normal.writes().millisAt(99),
                "after healing, p99 of writes was over %d times normal".formatted(TOLERATED));
        run.resume();
    }

    /** Stands for the notifications of thousands of waiting moves. It lies beside the facts, in a partition that nobody reads. */
    private static void writeNotifications(ScenarioRun run, String site, int lines) {

        MetadataPartition planted = Catalog.partitionOf("!planted").keptFor(Duration.ofSeconds(10));
        try (DirectStore store = new DirectStore(run.cluster(), site)) {
            RetryingCalls.forEach(
                    IntStream.range(0, lines).boxed(),
                    32,
                    line -> store.write(planted, new MetadataRow(site + line % 64, line + 1L, new byte[1])));
        }
    }

    private static String since(Instant healed) {
        return Duration.between(healed, Instant.now()).toSeconds() + " s after healing";
    }
}
