package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.Cql;
import dev.decant.lab.faults.Disk;
import dev.decant.lab.faults.Logs;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.ReviewDocuments;
import dev.decant.lab.load.Site;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Rows that only the first site has, on nodes that keep no hints. Before any mover can look, every node of the placements is
 * restarted in turn, and one loses its change log. The rows must be found all the same, and only the lost log may cost
 * a full repair.
 */
public final class PlantedDifferences {
    private static final int DOCUMENTS = 500;
    private static final List<String> PLACEMENTS = List.of("hot", "cold");

    private PlantedDifferences() {}

    public static void run(ScenarioRun trial) {
        trial.rest();
        Logs logs = new Logs(trial.cluster());
        List<ClusterProcess> movers = trial.cluster().processes(Role.MOVER);
        List<Table> tables = PLACEMENTS.stream()
                .map(placement -> new Table("planted-" + placement, placement, 16, DOCUMENTS))
                .toList();
        ClusterProcess forgetful =
                trial.stage().nodes(trial.sites().get(0), "cold").get(0);
        try (Load planted = trial.besides("planted", tables)) {
            planted.createTables();
            movers.forEach(mover -> trial.cluster().pause(mover.name()));
            plant(trial, planted);
            restartInTurn(trial, forgetful);
            tables.forEach(table -> expectMissing(trial, table));

            Instant resumed = Instant.now();
            movers.forEach(mover -> trial.cluster().resume(mover.name()));
            for (String placement : PLACEMENTS) {
                trial.await(
                        "the sites to agree",
                        () -> planted.agreedUpTo(placement).isAfter(resumed));
            }
            // With no second try, so that the figure is held to its word.
            planted.settle(Duration.ZERO);
            trial.note("%d s after the movers woke, the rows were read back: %s"
                    .formatted(Duration.between(resumed, Instant.now()).toSeconds(), trial.expectKept(planted)));
        }
        List<String> gaps = logs.events("log-gap-found");
        trial.expect(!gaps.isEmpty(), "the lost change log was not noticed");
        trial.expect(
                gaps.stream().allMatch(gap -> gap.contains(" on " + forgetful.address() + ":")),
                "a restart cost a full repair: " + gaps);
        trial.resume();
    }

    private static void plant(ScenarioRun trial, Load planted) {
        trial.cluster().cut(trial.sites().get(0));
        for (String ring : PLACEMENTS) {
            try (Cql cql = new Cql(
                    trial.stage(),
                    trial.stage().nodes(trial.sites().get(0), ring).get(0))) {
                trial.await("ring " + ring + " to take the other sites for down", cql::seesOtherSitesDown);
            }
        }
        planted.preloadPart(planted.clients().subList(0, 1), batch -> true);
        trial.cluster().heal();
    }

    /** The first site's nodes are killed, and the others are asked to stop. */
    private static void restartInTurn(ScenarioRun trial, ClusterProcess forgetful) {
        List<ClusterProcess> nodes = trial.cluster().processes(Role.STORAGE).stream()
                .filter(node -> PLACEMENTS.contains(node.ring()))
                .toList();
        for (ClusterProcess node : nodes) {
            if (node.site().equals(forgetful.site())) {
                trial.stage().kill(node);
            } else {
                trial.cluster().terminate(node.name());
            }
            if (node.name().equals(forgetful.name())) {
                Disk.delete(new Disk(node).path().resolve("changes"));
            }
            trial.stage().revive(List.of(node));
        }
        trial.note("through the restarts: " + trial.sample());
    }

    private static void expectMissing(ScenarioRun trial, Table table) {
        Site site = trial.load().clients().get(trial.sites().size() - 1).site();
        String path = "/v1/tables/" + table.name() + "/docs/"
                + URLEncoder.encode(ReviewDocuments.key(0), StandardCharsets.UTF_8);
        trial.await(
                "a planted row to be missing from " + table.name(),
                () -> site.call("GET", path, "").join().status() == 404);
    }
}
