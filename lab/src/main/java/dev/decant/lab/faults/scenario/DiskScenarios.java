package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.Stats;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Storage nodes whose disks forget, or take no more. */
public final class DiskScenarios {

    private DiskScenarios() {}

    public static void empty(ScenarioRun run) {
        forget(run, DataFolderFaults::empty);
    }

    public static void old(ScenarioRun run) {
        ClusterProcess node = run.faultCluster().nodes(run.lastSite(), "hot").get(0);
        run.cluster().pause(node.name());
        Path snapshot = new DataFolderFaults(node).snapshot();
        run.cluster().resume(node.name());
        run.pass(2, 20);
        forget(run, disk -> disk.putBack(snapshot));
    }

    /**
     * Writes are acknowledged by two nodes while the third is dead. One of the two then forgets them, and starts beside
     * the third while the only node that knows is paused and the other sites are cut off. If the two formed a quorum,
     * clients would read the past.
     */
    private static void forget(ScenarioRun run, Consumer<DataFolderFaults> damage) {
        String site = run.lastSite();
        List<ClusterProcess> nodes = run.faultCluster().nodes(site, "hot");
        ClusterProcess forgetful = nodes.get(0);
        ClusterProcess witness = nodes.get(1);
        ClusterProcess stale = nodes.get(2);

        run.faultCluster().kill(stale);
        run.sample();
        run.pass(5, 30);
        Stats missed = run.sample().in(site).writes();
        run.expect(missed.requests() > missed.failed(), "the stale node missed no write");

        run.cluster().cut(site);
        run.faultCluster().kill(forgetful);
        run.cluster().pause(witness.name());
        damage.accept(new DataFolderFaults(forgetful));
        run.cluster().start(forgetful.name());
        run.cluster().start(stale.name());
        run.pass(20, 75);
        run.expect(run.cluster().isRunning(forgetful.name()), "the node did not start on that disk");
        run.note("without the one node that knew %d writes: %s"
                .formatted(missed.requests() - missed.failed(), run.sample().in(site)));

        run.endFaults();
        run.note("both nodes are ready");
        // The two must now know everything by themselves.
        run.pass(3, 10);
        run.cluster().pause(witness.name());
        run.load().audit();
        run.note("audited without that node");
    }

    /** One of a site's three replicas runs out of space, and gets some back later. */
    public static void full(ScenarioRun run) {
        ClusterProcess node = run.faultCluster().nodes(run.lastSite(), "hot").get(2);
        DataFolderFaults disk = run.faultCluster().smallDisk(node);
        run.pass(0, 20);
        run.sample();
        whileFull(run, node, disk, () -> {
            run.pass(8, 90);
            run.expectServed("with one disk full", run.sample(), 0.999);
        });
    }

    /** Afterwards does what an operator would: makes room, and restarts the node, which may have stopped itself. */
    static void whileFull(ScenarioRun run, ClusterProcess node, DataFolderFaults disk, Runnable meanwhile) {
        try {
            run.expect(disk.fill() < 1 << 20, "the disk did not fill");
            meanwhile.run();
        } finally {
            run.note(node.name() + (run.cluster().isRunning(node.name()) ? " still runs" : " has stopped")
                    + " on its full disk");
            run.faultCluster().kill(node);
            disk.makeRoom();
        }
    }
}
