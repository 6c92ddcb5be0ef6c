package dev.decant.lab.faults.scenario;

import dev.decant.cassandra.Schema;
import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.Cql;
import dev.decant.lab.faults.Disk;
import dev.decant.lab.faults.Logs;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.Mix;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.lab.load.Stats;
import dev.decant.lab.load.Traffic;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/** Cuts after which there is much to bring over. */
public final class Backlogs {

    private static final Duration SOON = Duration.ofMinutes(1);
    private static final Mix WRITERS = new Mix(0.7, 0, 0, 0, 0);
    private static final int READ_BACK = 1_000;
    private static final int TOLERATED = 5;

    private Backlogs() {}

    /**
     * In a cut, an import piles up hints. Behind those go clients' writes to a few of many tables, and one coordinator
     * loses its hints. The clients' writes must not have to wait for the import, nor for a repair of every table.
     */
    public static void backlog(ScenarioRun trial) {
        trial.rest();
        List<Table> many = IntStream.range(0, trial.form().of(60, 8_000))
                .mapToObj(i -> new Table("crowd-" + i, "hot", 16, 50))
                .toList();
        Table large = new Table("import", "hot", 16, trial.form().of(4_000, 200_000));
        try (Load batchingDelay = trial.besides("crowd", many);
                Load imported = trial.besides("import", List.of(large))) {
            batchingDelay.createTables();
            imported.createTables();
            trial.note("created %,d tables; meanwhile %s".formatted(many.size(), trial.sample()));

            trial.cluster().cut(trial.lastSite());
            imported.preloadPart(imported.clients().subList(0, 1), batch -> true);
            trial.note("imported %,d documents; meanwhile %s".formatted(large.docs(), trial.sample()));
            writeAndLoseHints(trial, batchingDelay);

            trial.sample();
            trial.cluster().heal();
            Instant healed = Instant.now();
            batchingDelay.settleWritten(trial.limit(ScenarioRun.REPLICATION_SETTLES), READ_BACK);
            trial.note("the cut's writes were read back " + since(healed) + ": " + trial.expectKept(batchingDelay));
            trial.demand(Instant.now().isBefore(healed.plus(SOON)), "the cut's writes took over a minute to settle");
            trial.expectServed("meanwhile", trial.sample(), 0.999);

            Duration patience = trial.limit(ScenarioRun.REPLICATION_SETTLES.multipliedBy(2));
            boolean agreed = RetryingCalls.await(
                    patience, () -> trial.load().agreedUpTo("hot").isAfter(healed));
            trial.note((agreed ? "the sites were known to agree " : "no round had ended ") + since(healed));
            trial.expect(agreed, "the sites were not known to agree in time");
            trial.expectServed("meanwhile", trial.sample(), 0.999);
            // With no second try, so that the figure is held to its word.
            imported.settleWritten(Duration.ZERO, 5 * READ_BACK);
            trial.note("the import was read back: " + trial.expectKept(imported));
        }
        trial.resume();
    }

    private static void writeAndLoseHints(ScenarioRun trial, Load batchingDelay) {
        try (Traffic writers = batchingDelay.start(WRITERS, trial.rate())) {
            // Longer than the network keeps bytes.
            trial.pass(33, 60);
            trial.note("in the cut: " + writers.sample());
        }
        ClusterProcess coordinator =
                trial.stage().nodes(trial.lastSite(), "hot").get(1);
        trial.stage().kill(coordinator);
        long lost = new Disk(coordinator).loseHints();
        trial.note("%,d bytes of hints are lost".formatted(lost));
        trial.expect(lost > 0, "the coordinator had no hints to lose");
        trial.stage().revive(List.of(coordinator));
    }

    /** A site returns to the catalog's hints of a long and busy cut: very many, tiny, and all for one partition. */
    public static void rush(ScenarioRun trial) {
        trial.rest();
        String site = trial.lastSite();
        trial.sample();
        trial.pass(0, 30);
        Stats normal = trial.sample().in(site);
        trial.cluster().cut(site);
        int lines = trial.form().of(2_000, 200_000);
        trial.sites().stream()
                .filter(other -> !other.equals(site))
                .forEach(other -> writeNews(trial, other, lines / (trial.sites().size() - 1)));
        trial.pass(5, 30);
        trial.note("%,d lines await the site; meanwhile %s".formatted(lines, trial.sample()));

        Logs logs = new Logs(trial.cluster());
        trial.cluster().heal();
        Stats after = new Stats();
        for (int sample = trial.form().of(3, 18); sample > 0; sample--) {
            trial.pass(5, 5);
            Stats now = trial.sample().in(site);
            trial.note("healed: " + now);
            after = after.plus(now);
        }
        trial.note("normally: " + normal);
        trial.expectServed("after healing", after, 1);
        trial.demand(logs.events("lease-lapsed").isEmpty(), "healing cost a lease");
        trial.demand(
                after.writes().millisAt(99) <= TOLERATED * normal.writes().millisAt(99),
                "after healing, p99 of writes was over %d times normal".formatted(TOLERATED));
        trial.resume();
    }

    /** Stands for the news of thousands of waiting moves. It lies beside the facts, in a partition that nobody reads. */
    private static void writeNews(ScenarioRun trial, String site, int lines) {
        try (Cql cql = new Cql(trial.stage(), trial.stage().nodes(site, "hot").get(0))) {
            cql.runMany(
                    "UPDATE " + Schema.CATALOG + ".lines USING TTL 10 SET value = 0x00"
                            + " WHERE shelf = 'facts' AND sheet = 'facts#!planted' AND key = ?",
                    IntStream.range(0, lines).mapToObj(line -> site + line % 64));
        }
    }

    private static String since(Instant healed) {
        return Duration.between(healed, Instant.now()).toSeconds() + " s after healing";
    }
}
