package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.Stats;
import java.time.Duration;
import java.util.List;

/** A move whose destination fails before the copy is done. Clients must not notice, and a cancel must work. */
public final class DestinationScenarios {

    private DestinationScenarios() {}

    public static void dead(ScenarioRun run) {
        Move move = startAndPause(run);
        run.sites().forEach(site -> run.faultCluster().nodes(site, "cold").forEach(run.faultCluster()::kill));
        copyInVain(run, move);
        run.endFaults();
        deadInOneSite(run);
    }

    /**
     * One site's destination is dead for a while after the copy, and the source's writes do not cross between sites.
     * Only that site's own sweep can then bring its latest writes along.
     */
    private static void deadInOneSite(ScenarioRun run) {
        ScenarioTable subject = run.subject(1);
        List<ClusterProcess> destination = run.faultCluster().nodes(run.lastSite(), "cold");
        // The move goes no further than its copy while the destination lags.
        run.cluster().lag("cold", Duration.ofMinutes(10));
        run.pass(3, 3);
        Move move = subject.await(
                subject.start("cold", false),
                "be copied in every site",
                now -> run.sites().stream().allMatch(site -> now.isConfirmed("created", site)));
        run.cluster().lag("hot", Duration.ofMinutes(10));
        run.pass(2, 5);
        ProcessLogs logs = ProcessLogs.ofMovers(run.cluster(), run.lastSite());
        destination.forEach(run.faultCluster()::kill);
        run.pass(4, 10);
        run.demand(!subject.status(move).reached("mirroring"), "the move was past its copy before the fault");
        run.cluster().lag("cold", Duration.ZERO);
        run.faultCluster().revive(destination);
        subject.await(move, "purged");
        long found = logs.sweepsThatFoundRows(move);
        run.note(found + " sweeps in " + run.lastSite() + " found rows that its destination had missed");
        run.demand(found > 0, "no sweep found rows in the site whose destination was dead");
        run.load().audit();
    }

    public static void full(ScenarioRun run) {
        ClusterProcess node = run.faultCluster().nodes(run.lastSite(), "cold").get(0);
        DataFolderFaults disk = run.faultCluster().smallDisk(node);
        Move move = startAndPause(run);
        DiskScenarios.whileFull(run, node, disk, () -> copyInVain(run, move));
    }

    /** A site's paused movers hold the move back, so that the copy cannot win the race with the fault. */
    private static Move startAndPause(ScenarioRun run) {
        ScenarioTable subject = run.subject(0);
        List<ClusterProcess> movers =
                run.cluster().processes(Role.MOVER, run.sites().get(0));
        movers.forEach(mover -> run.cluster().pause(mover.name()));
        Move move = subject.tell(subject.start("cold", true), "pause");
        movers.forEach(mover -> run.cluster().resume(mover.name()));
        run.pass(1, 30);
        run.expect(!subject.status(move).reached("mirroring"), "a paused move went on");
        return move;
    }

    private static void copyInVain(ScenarioRun run, Move move) {
        ScenarioTable subject = run.subject(0);
        Stats normal = run.sample();
        subject.tell(move, "resume");
        run.pass(8, 60);
        Move stuck = subject.await(
                move, "say what it waits for", now -> !now.waitingFor().isEmpty());
        run.note("the move is " + stuck.state() + ", and waits for: " + stuck.waitingFor());
        run.expect(!stuck.reached("mirroring"), "the move came to depend on a destination that takes no writes");
        Move cancel = subject.await(subject.cancel(move), "promoted");
        run.note("its cancel is " + cancel.state());
        Stats stats = run.sample();
        run.expectServed("while the destination was out", stats, 1);
        run.demand(
                stats.writes().millisAt(99) <= 3 * normal.writes().millisAt(99),
                "writes slowed down: " + stats + " against " + normal);
    }
}
