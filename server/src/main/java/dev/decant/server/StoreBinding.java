package dev.decant.server;

import dev.decant.mover.config.Placement;
import dev.decant.mover.config.Settings;
import dev.decant.operations.role.MoverRole;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.SiteFence;
import dev.decant.server.monitoring.NodeMonitor;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** All that differs between a process on Decant's own store and one on Cassandra. */
interface StoreBinding {
    Ports ports();

    /** Those that the configuration file names. */
    List<Placement> configuredPlacements();

    /** Makes what a placement needs in those sites before anything is stored in it, and gives it as it is to be recorded. */
    CompletableFuture<Placement> prepare(Placement placement, List<String> sites);

    SiteFence fence();

    CompletableFuture<Void> requireFenceable(List<String> sites);

    NodeMonitor nodes();

    ServerRole server(Settings settings);

    MoverRole mover(Settings settings);

    CompletableFuture<?> close();
}
