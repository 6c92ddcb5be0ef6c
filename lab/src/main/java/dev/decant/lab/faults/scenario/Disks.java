package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.Disk;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.Stats;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Storage nodes whose disks forget, or take no more. */
public final class Disks {

    private Disks() {}

    public static void empty(ScenarioRun trial) {
        forget(trial, Disk::empty);
    }

    public static void old(ScenarioRun trial) {
        ClusterProcess node = trial.stage().nodes(trial.lastSite(), "hot").get(0);
        trial.cluster().pause(node.name());
        Path snapshot = new Disk(node).snapshot();
        trial.cluster().resume(node.name());
        trial.pass(2, 20);
        forget(trial, disk -> disk.putBack(snapshot));
    }

    /**
     * Writes are acknowledged by two nodes while the third is dead. One of the two then forgets them, and starts beside
     * the third while the only node that knows is paused and the other sites are cut off. If the two formed a quorum,
     * clients would read the past.
     */
    private static void forget(ScenarioRun trial, Consumer<Disk> damage) {
        String site = trial.lastSite();
        List<ClusterProcess> nodes = trial.stage().nodes(site, "hot");
        ClusterProcess forgetful = nodes.get(0);
        ClusterProcess events = nodes.get(1);
        ClusterProcess stale = nodes.get(2);

        trial.stage().kill(stale);
        trial.sample();
        trial.pass(5, 30);
        Stats missed = trial.sample().in(site).writes();
        trial.expect(missed.requests() > missed.failed(), "the stale node missed no write");

        trial.cluster().cut(site);
        trial.stage().kill(forgetful);
        trial.cluster().pause(events.name());
        new Disk(forgetful).loseHints();
        damage.accept(new Disk(forgetful));
        trial.cluster().start(forgetful.name());
        trial.cluster().start(stale.name());
        trial.pass(20, 75);
        trial.expect(trial.cluster().isRunning(forgetful.name()), "the node did not start on that disk");
        trial.note("without the one node that knew %d writes: %s"
                .formatted(missed.requests() - missed.failed(), trial.sample().in(site)));

        trial.endFaults();
        trial.note("both nodes are ready");
        // The two must now know everything by themselves.
        trial.pass(3, 10);
        trial.cluster().pause(events.name());
        trial.load().audit();
        trial.note("audited without that node");
    }

    /** One of a site's three replicas runs out of space, and gets some back later. */
    public static void full(ScenarioRun trial) {
        ClusterProcess node = trial.stage().nodes(trial.lastSite(), "hot").get(2);
        Disk disk = trial.stage().smallDisk(node);
        trial.pass(0, 20);
        trial.sample();
        whileFull(trial, node, disk, () -> {
            trial.pass(8, 90);
            trial.expectServed("with one disk full", trial.sample(), 0.999);
        });
    }

    /** Afterwards does what an operator would: makes room, and restarts the node, which may have stopped itself. */
    static void whileFull(ScenarioRun trial, ClusterProcess node, Disk disk, Runnable meanwhile) {
        try {
            trial.expect(disk.fill() < 1 << 20, "the disk did not fill");
            meanwhile.run();
        } finally {
            trial.note(node.name() + (trial.cluster().isRunning(node.name()) ? " still runs" : " has stopped")
                    + " on its full disk");
            trial.stage().kill(node);
            disk.makeRoom();
        }
    }
}
