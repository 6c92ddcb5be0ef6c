package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.ReviewDocuments;
import dev.decant.lab.load.SiteConnections;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Rows that only the first site has. With the movers paused and the cut still in place, every node of the placements is
 * restarted in turn, one reboots, which gives it a new log, and what the cut holds is lost. The rows must be found all the
 * same, and no restart may cost a full comparison.
 */
public final class PlantedDifferences {
    private static final int DOCUMENTS = 500;
    private static final List<String> PLACEMENTS = List.of("hot", "cold");

    private PlantedDifferences() {}

    public static void run(ScenarioRun run) {
        run.rest();
        ProcessLogs logs = new ProcessLogs(run.cluster());
        List<ClusterProcess> movers = run.cluster().processes(Role.MOVER);
        List<Table> tables = PLACEMENTS.stream()
                .map(placement -> new Table("planted-" + placement, placement, 16, DOCUMENTS))
                .toList();
        ClusterProcess forgetful =
                run.faultCluster().nodes(run.sites().get(0), "cold").get(0);
        try (Load planted = run.besides("planted", tables)) {
            planted.createTables();
            movers.forEach(mover -> run.cluster().pause(mover.name()));
            plant(run, planted);
            restartInTurn(run, forgetful);
            tables.forEach(table -> expectMissing(run, table));

            run.faultCluster().kill(forgetful);
            run.cluster().loseMemory(forgetful.name());
            run.cluster().loseWhatIsHeld();
            run.cluster().heal();
            run.faultCluster().revive(List.of(forgetful));
            Instant resumed = Instant.now();
            movers.forEach(mover -> run.cluster().resume(mover.name()));
            for (String placement : PLACEMENTS) {
                run.await(
                        "the sites to agree",
                        () -> planted.agreedUpTo(placement).isAfter(resumed));
            }
            // With no second try, so that the figure is held to its word.
            planted.settle(Duration.ZERO);
            run.note("%d s after the movers woke, the rows were read back: %s"
                    .formatted(Duration.between(resumed, Instant.now()).toSeconds(), run.expectKept(planted)));
        }
        List<String> gaps = logs.events("replica-joined");
        String itsOwn = " on " + forgetful.name();
        run.expect(!gaps.isEmpty(), "the lost change log was not noticed");
        run.expect(gaps.stream().allMatch(gap -> gap.contains(itsOwn)), "a restart cost a full repair: " + gaps);
        List<String> compared = logs.events("shard-compared");
        run.expect(compared.isEmpty(), "a restart cost a full comparison: " + compared);
        run.resume();
    }

    private static void plant(ScenarioRun run, Load planted) {
        run.cluster().cut(run.sites().get(0));
        planted.preloadPart(planted.clients().subList(0, 1), batch -> true);
    }

    /** The first site's nodes are killed, and the others are asked to stop. */
    private static void restartInTurn(ScenarioRun run, ClusterProcess forgetful) {
        List<ClusterProcess> nodes = run.cluster().processes(Role.STORAGE).stream()
                .filter(node -> PLACEMENTS.contains(node.ring()))
                .toList();
        for (ClusterProcess node : nodes) {
            if (node.site().equals(forgetful.site())) {
                run.faultCluster().kill(node);
            } else {
                run.cluster().terminate(node.name());
            }
            run.faultCluster().revive(List.of(node));
        }
        run.note("through the restarts: " + run.sample());
    }

    private static void expectMissing(ScenarioRun run, Table table) {
        SiteConnections site = run.load().clients().get(run.sites().size() - 1).site();
        String path = "/v1/tables/" + table.name() + "/docs/"
                + URLEncoder.encode(ReviewDocuments.key(0), StandardCharsets.UTF_8);
        run.await(
                "a planted row to be missing from " + table.name(),
                () -> site.call("GET", path, "").join().status() == 404);
    }
}
