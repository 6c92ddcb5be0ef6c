package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.protocol.port.Unavailable;
import dev.decant.server.StoreAdmin;
import dev.decant.server.StoreConfig;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The storage secret and the certificate authority are replaced under traffic and moves, as docs/deploy.md says. */
public final class CredentialChange {
    private CredentialChange() {}

    /** The cluster has rendered the first of the three steps. */
    public static void run(ScenarioRun run) {
        LocalCluster cluster = run.cluster();
        String site = run.sites().get(0);
        BooleanSupplier admitsOld = triesPresentSecret(cluster, site);
        for (int step = 1; step <= 3; step++) {
            if (step > 1) {
                cluster.rotateCredentials();
            }
            int promoted = run.operators().promoted();
            for (Role role : List.of(Role.STORAGE, Role.SERVER, Role.MOVER)) {
                run.faultCluster().restartInTurn(role, () -> run.pass(3, 5));
            }
            run.expectServed("through step " + step, run.sample(), 0.999);
            run.await("moves to go on", () -> run.operators().promoted() > promoted);
            run.expect(
                    admitsOld.getAsBoolean() == (step < 3),
                    "after step " + step + " the old secret " + (step < 3 ? "is refused" : "still works"));
        }
    }

    private static BooleanSupplier triesPresentSecret(LocalCluster cluster, String site) {
        StoreConfig store = cluster.store(site);
        return () -> {
            try (StoreAdmin admin = new StoreAdmin(store, site, Duration.ofSeconds(10))) {
                return admin.cluster().equals(cluster.file().cluster());
            } catch (Unavailable refused) {
                return false;
            }
        };
    }
}
