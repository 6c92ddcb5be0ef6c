package dev.decant.lab.faults.scenario;

import dev.decant.client.DecantClient;
import dev.decant.client.DecantException;
import dev.decant.client.Move;
import dev.decant.client.MoveRequest;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.faults.ScenarioLength;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.Traffic;
import java.time.Duration;
import java.util.List;

/** A site is cut off and retired. It serves on a table that the others move and purge, and then the cut heals. */
public final class SiteRetirement {
    private static final String TABLE = "retire-cut-off";

    private SiteRetirement() {}

    public static void run(ScenarioRun run) {
        LocalCluster cluster = run.cluster();
        String lost = cluster.sites().get(run.sites().size());
        DecantClient here = cluster.client(run.sites().get(0));
        List<DecantClient> servers = cluster.processes(Role.SERVER, lost).stream()
                .map(server -> cluster.client(List.of(server)))
                .toList();
        try (Load cutOff = run.besides("cut-off", List.of(new Table(TABLE, "hot", 4, 200)), List.of(lost))) {
            cutOff.createTables();
            cutOff.preload();
            run.await("the table to be made", () -> isPurged(here));
            try (Traffic traffic = cutOff.start(RequestMix.SEARCHING, run.rate() / 4)) {
                cluster.cut(lost);
                here.moves()
                        .start(TABLE, MoveRequest.to("cold", 2).retaining(Duration.ofSeconds(1)))
                        .execute();
                // Too soon to be refused. It must come to nothing.
                servers.get(0).retireSites(List.of(run.sites().get(0))).execute();
                here.retireSites(List.of(lost)).execute();
                run.await("the retirement", () -> isRetired(here, lost));
                run.note("retired " + here.sites().execute().sites());
                run.await("the move to be purged", () -> isPurged(here));
                if (run.form() == ScenarioLength.LONG) {
                    replaceDisk(
                            run, cluster.processes(Role.STORAGE, run.lastSite()).get(0));
                }
                run.expectServed("in the site that cannot know", traffic.sample(), 0.999);
                cluster.heal();
                // Each server hears by itself.
                run.await(
                        "the retired site's servers to hear of it",
                        () -> servers.stream().allMatch(server -> isRetired(server, lost)));
            }
            run.expect(servers.stream().noneMatch(SiteRetirement::takesWrites), "the retired site still takes writes");
            // Time for the logs to cross, if they can.
            run.pass(10, 90);
            cutOff.audit();
            run.note("the retired site, and its export: " + run.expectKept(cutOff));
            run.expect(!isRetired(here, run.sites().get(0)), "the retired site's own order took effect");
        } finally {
            run.faultCluster().switchOff(lost);
        }
    }

    /** The empty node must come to know of the retirement, and must not wait for the retired site. */
    private static void replaceDisk(ScenarioRun run, ClusterProcess node) {
        run.faultCluster().kill(node);
        run.cluster().emptyDisk(node.name());
        run.faultCluster().revive(List.of(node));
    }

    private static boolean isPurged(DecantClient client) {
        try {
            Move move = client.tables().get(TABLE).execute().move();
            return move == null || move.state() == Move.State.PURGED;
        } catch (DecantException notYet) {
            return false;
        }
    }

    private static boolean isRetired(DecantClient client, String site) {
        return client.sites().execute().sites().stream()
                .anyMatch(it -> it.name().equals(site) && it.state().equals("retired"));
    }

    private static boolean takesWrites(DecantClient client) {
        try {
            client.documents(TABLE).put("too-late", "{}").execute();
            return true;
        } catch (DecantException refused) {
            return false;
        }
    }
}
