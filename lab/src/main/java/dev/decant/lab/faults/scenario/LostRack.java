package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioClusterShape;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.load.RetryingCalls;
import java.util.List;
import java.util.Set;

/** A rack loses its power, and later one machine dies for good. Neither closes a connection, as a killed process would. */
public final class LostRack {
    private LostRack() {}

    public static void run(ScenarioRun run) {
        SiteMachines site = new SiteMachines(run, run.lastSite());
        site.awaitWhole();
        loseRack(run, site, onRack(site, "rack1"));
        loseMachine(run, site, onRack(site, "rack2").get(0));
    }

    private static void loseRack(ScenarioRun run, SiteMachines site, List<ClusterProcess> rack) {
        Set<String> before = site.replicas();
        run.catchMoveIn("mirroring");
        rack.forEach(it -> run.cluster().pause(it.name()));
        ScenarioTable table = run.subject(0);
        table.await(table.start("cold", false), "purged");
        RetryingCalls.sleep(ScenarioClusterShape.REPLACE_AFTER.multipliedBy(3).dividedBy(2));
        run.expect(site.replicas().equals(before), "a whole rack's replicas were rebuilt unasked");
        SiteMachines.expectNoFailure(run, "without a rack");

        reboot(run, rack);
        site.awaitWhole();
        SiteMachines.expectNoFailure(run, "while the rack returned");
    }

    private static void loseMachine(ScenarioRun run, SiteMachines site, ClusterProcess dead) {
        List<ClusterProcess> movers = run.cluster().processes(ClusterProcess.Role.MOVER, dead.site());
        ProcessLogs logs = new ProcessLogs(run.cluster(), movers);
        long held = replicasOn(site, dead);
        long began = System.nanoTime();
        run.cluster().pause(dead.name());
        run.await(
                "a successor to be named", () -> !logs.events("successor-named").isEmpty());
        movers.forEach(run.faultCluster()::kill);
        run.faultCluster().revive(movers);
        run.await("its replicas to be rebuilt", () -> replicasOn(site, dead) == 0);
        site.awaitWhole();
        run.note("%d replicas were rebuilt %.1f s after their machine fell silent"
                .formatted(held, (System.nanoTime() - began) / 1e9));
        SiteMachines.expectNoFailure(run, "while a machine was replaced");

        // The new replicas now have to make the quorums.
        reboot(run, onRack(site, "rack3"));
        site.awaitWhole();
        SiteMachines.expectNoFailure(run, "without that machine and another rack");

        reboot(run, List.of(dead));
        site.await(dead, "settled");
        site.awaitWhole();
        run.expect(replicasOn(site, dead) > 0, "the machine has returned, and has taken no share");
        SiteMachines.expectNoFailure(run, "while the machine returned");
    }

    private static void reboot(ScenarioRun run, List<ClusterProcess> nodes) {
        nodes.forEach(run.faultCluster()::kill);
        nodes.forEach(it -> run.cluster().loseMemory(it.name()));
        run.faultCluster().revive(nodes);
    }

    private static List<ClusterProcess> onRack(SiteMachines site, String rack) {
        return site.nodes().stream().filter(it -> rack.equals(it.rack())).toList();
    }

    private static long replicasOn(SiteMachines site, ClusterProcess node) {
        return site.replicas().stream()
                .filter(it -> it.endsWith(" on " + node.name()))
                .count();
    }
}
