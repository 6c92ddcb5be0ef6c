package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.Move;
import java.util.List;
import java.util.function.Supplier;

/** Pauses whole sites' movers, so that a fault meets a move at a chosen step and need not win a race with it. */
final class MoverPauses {

    private MoverPauses() {}

    static void pause(ScenarioRun run, String site) {
        run.cluster().processes(Role.MOVER, site).forEach(mover -> run.cluster().pause(mover.name()));
    }

    static void resume(ScenarioRun run, String site) {
        run.cluster().processes(Role.MOVER, site).forEach(mover -> run.cluster().resume(mover.name()));
    }

    /**
     * Leaves the last site's movers paused, when they have confirmed {@code created} and can have confirmed nothing later.
     *
     * @param start orders the moves in the last site, whose movers then let them out of the queue
     */
    static void holdLastSiteAfterCreated(ScenarioRun run, Runnable start, Supplier<List<Move>> statuses) {
        String last = run.lastSite();
        List<String> others = run.sites().subList(0, run.sites().size() - 1);
        others.forEach(site -> pause(run, site));
        start.run();
        run.await(
                last + " to confirm created",
                () -> statuses.get().stream().allMatch(move -> move.isConfirmed("created", last)));
        pause(run, last);
        others.forEach(site -> resume(run, site));
    }
}
