package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.Stats;
import java.util.List;

/** Every process goes from an earlier release to this one, under traffic and moves, in the runbook's order. */
public final class Upgrade {
    private Upgrade() {}

    public static void run(ScenarioRun run) {
        run.faultCluster().installThisRelease();
        for (Role role : List.of(Role.STORAGE, Role.MOVER, Role.SERVER)) {
            List<ClusterProcess> members = run.cluster().processes(role);
            run.expect(members.stream().noneMatch(run.cluster()::isUpgraded), "it began on this release");
            int promoted = run.operators().promoted();
            run.faultCluster().restartInTurn(role, () -> run.pass(3, 15));
            run.expect(members.stream().allMatch(run.cluster()::isUpgraded), "it is still on the earlier release");
            Stats stats = run.sample();
            run.note("while the %s processes changed: %d moves; %s"
                    .formatted(role, run.operators().promoted() - promoted, stats));
            run.expect(stats.requests() > 0 && stats.failed() == 0, "requests failed: " + stats);
        }
    }
}
