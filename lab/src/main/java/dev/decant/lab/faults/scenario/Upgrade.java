package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.OldServerStop;
import dev.decant.lab.load.Stats;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** Every process goes from an earlier release to this one, under traffic and moves, in the runbook's order. */
public final class Upgrade {
    private Upgrade() {}

    public static void run(ScenarioRun run) {
        run.faultCluster().installThisRelease();
        for (Role role : List.of(Role.STORAGE, Role.MOVER, Role.SERVER)) {
            List<ClusterProcess> members = run.cluster().processes(role);
            run.expect(members.stream().noneMatch(run.cluster()::isUpgraded), "it began on this release");
            int promoted = run.operators().promoted();
            run.faultCluster().restartInTurn(role, member -> stop(run, member), () -> run.pass(3, 15));
            run.expect(members.stream().allMatch(run.cluster()::isUpgraded), "it is still on the earlier release");
            Stats stats = run.sample();
            run.note("while the %s processes changed: %d moves; %s"
                    .formatted(role, run.operators().promoted() - promoted, stats));
            long excused = stats.failures().getOrDefault(OldServerStop.REASON, 0L);
            if (role == Role.SERVER) {
                run.note("known issue: old servers reset %d requests as they stopped".formatted(excused));
            }
            run.expect(stats.requests() > 0 && stats.failed() == excused, "requests failed: " + stats);
        }
    }

    private static void stop(ScenarioRun run, ClusterProcess member) {
        Optional<URI> defective = Optional.ofNullable(member.url())
                .filter(url -> member.role() == Role.SERVER && run.beganWithServersThatReset())
                .map(URI::create);
        defective.ifPresent(url -> run.setOldServerStopping(url, true));
        run.cluster().terminate(member.name());
        defective.ifPresent(url -> run.setOldServerStopping(url, false));
    }
}
