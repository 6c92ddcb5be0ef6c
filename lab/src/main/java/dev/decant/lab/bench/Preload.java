package dev.decant.lab.bench;

import static java.util.Objects.requireNonNull;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.mover.config.Durations;
import java.time.Duration;
import java.time.Instant;

/** Fills new tables through the API, with no delay between the sites, and waits until every site has the rows. */
final class Preload {
    private static final Duration AGREEMENT_PATIENCE = Duration.ofMinutes(10);

    private Preload() {}

    static void run(LocalCluster cluster, Load load) {
        Duration delay = Durations.parse(requireNonNull(cluster.file().delay()));
        cluster.delay(Duration.ZERO);
        load.preload(Math.max(
                4 * load.clients().size(),
                cluster.processes(ClusterProcess.Role.SERVER).size()));
        Instant written = Instant.now();
        load.tables().stream().map(Table::placement).distinct().forEach(placement -> {
            if (load.clients().size() > 1
                    && !RetryingCalls.await(
                            AGREEMENT_PATIENCE, () -> load.agreedUpTo(placement).isAfter(written))) {
                throw new IllegalStateException("the sites did not come to agree");
            }
        });
        cluster.delay(delay);
    }
}
