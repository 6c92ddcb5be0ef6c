package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.Move;
import java.util.List;
import java.util.function.Supplier;

/** Pauses whole sites' movers, so that a fault meets a move at a chosen step and need not win a race with it. */
final class MoverPauses {

    private MoverPauses() {}

    static void pause(ScenarioRun trial, String site) {
        trial.cluster()
                .processes(Role.MOVER, site)
                .forEach(mover -> trial.cluster().pause(mover.name()));
    }

    static void resume(ScenarioRun trial, String site) {
        trial.cluster()
                .processes(Role.MOVER, site)
                .forEach(mover -> trial.cluster().resume(mover.name()));
    }

    /**
     * Leaves the last site's movers paused, when they have confirmed {@code created} and can have confirmed nothing later.
     *
     * @param start orders the moves in the last site, whose movers then let them out of the queue
     */
    static void holdLastSiteAfterCreated(ScenarioRun trial, Runnable start, Supplier<List<Move>> statuses) {
        String last = trial.lastSite();
        List<String> others = trial.sites().subList(0, trial.sites().size() - 1);
        others.forEach(site -> pause(trial, site));
        start.run();
        trial.await(
                last + " to confirm created",
                () -> statuses.get().stream().allMatch(move -> move.isConfirmed("created", last)));
        pause(trial, last);
        others.forEach(site -> resume(trial, site));
    }
}
