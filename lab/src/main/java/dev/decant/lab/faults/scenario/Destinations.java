package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.Disk;
import dev.decant.lab.faults.Logs;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.Stats;
import java.time.Duration;
import java.util.List;

/** A move whose destination fails before the copy is done. Clients must not notice, and a cancel must work. */
public final class Destinations {

    private Destinations() {}

    public static void dead(ScenarioRun trial) {
        Move move = startAndPause(trial);
        trial.sites().forEach(site -> trial.stage().nodes(site, "cold").forEach(trial.stage()::kill));
        copyInVain(trial, move);
        trial.endFaults();
        deadInOneSite(trial);
    }

    /**
     * One site's destination is dead for a while after the copy, and the source's writes do not cross between sites.
     * Only that site's own sweep can then bring its latest writes along.
     */
    private static void deadInOneSite(ScenarioRun trial) {
        ScenarioTable subject = trial.subject(1);
        List<ClusterProcess> destination = trial.stage().nodes(trial.lastSite(), "cold");
        // The move goes no further than its copy while the destination lags.
        trial.cluster().lag("cold", Duration.ofMinutes(10));
        trial.pass(3, 3);
        Move move = subject.await(
                subject.start("cold", false),
                "be copied in every site",
                now -> trial.sites().stream().allMatch(site -> now.isConfirmed("created", site)));
        trial.cluster().lag("hot", Duration.ofMinutes(10));
        trial.pass(2, 5);
        Logs logs = Logs.ofMovers(trial.cluster(), trial.lastSite());
        destination.forEach(trial.stage()::kill);
        trial.pass(4, 10);
        trial.demand(!subject.status(move).reached("mirroring"), "the move was past its copy before the fault");
        trial.cluster().lag("cold", Duration.ZERO);
        trial.stage().revive(destination);
        subject.await(move, "purged");
        long found = logs.sweepsThatFoundRows(move);
        trial.note(found + " sweeps in " + trial.lastSite() + " found rows that its destination had missed");
        trial.demand(found > 0, "no sweep found rows in the site whose destination was dead");
        trial.load().audit();
    }

    public static void full(ScenarioRun trial) {
        ClusterProcess node = trial.stage().nodes(trial.lastSite(), "cold").get(0);
        Disk disk = trial.stage().smallDisk(node);
        Move move = startAndPause(trial);
        Disks.whileFull(trial, node, disk, () -> copyInVain(trial, move));
    }

    /** A site's paused movers hold the move back, so that the copy cannot win the race with the fault. */
    private static Move startAndPause(ScenarioRun trial) {
        ScenarioTable subject = trial.subject(0);
        List<ClusterProcess> movers =
                trial.cluster().processes(Role.MOVER, trial.sites().get(0));
        movers.forEach(mover -> trial.cluster().pause(mover.name()));
        Move move = subject.tell(subject.start("cold", true), "pause");
        movers.forEach(mover -> trial.cluster().resume(mover.name()));
        trial.pass(1, 30);
        trial.expect(!subject.status(move).reached("mirroring"), "a paused move went on");
        return move;
    }

    private static void copyInVain(ScenarioRun trial, Move move) {
        ScenarioTable subject = trial.subject(0);
        Stats normal = trial.sample();
        subject.tell(move, "resume");
        trial.pass(8, 60);
        Move stuck = subject.await(
                move, "say what it waits for", now -> !now.waitingFor().isEmpty());
        trial.note("the move is " + stuck.state() + ", and waits for: " + stuck.waitingFor());
        trial.expect(!stuck.reached("mirroring"), "the move came to depend on a destination that takes no writes");
        Move cancel = subject.await(subject.cancel(move), "promoted");
        trial.note("its cancel is " + cancel.state());
        Stats stats = trial.sample();
        trial.expectServed("while the destination was out", stats, 1);
        trial.demand(
                stats.writes().millisAt(99) <= 3 * normal.writes().millisAt(99),
                "writes slowed down: " + stats + " against " + normal);
    }
}
