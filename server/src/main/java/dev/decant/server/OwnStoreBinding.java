package dev.decant.server;

import dev.decant.mover.config.Placement;
import dev.decant.mover.config.Settings;
import dev.decant.operations.role.ClusterFounder;
import dev.decant.operations.role.MoverRole;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.role.StorePorts;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.SiteFence;
import dev.decant.protocol.port.WakeupChannel;
import dev.decant.protocol.support.Async;
import dev.decant.server.monitoring.NodeMonitor;
import dev.decant.server.monitoring.ReportMonitor;
import dev.decant.store.catalog.StoreClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A process on Decant's own store. */
record OwnStoreBinding(StoreClient store, Ports ports, NodeMonitor nodes) implements StoreBinding {
    OwnStoreBinding(StoreClient store, WakeupChannel wakeup) {
        this(store, StorePorts.of(store, wakeup), new ReportMonitor(store));
    }

    /** A placement is nothing without its groups, so {@code decant init} has recorded them all. */
    @Override
    public List<Placement> configuredPlacements() {
        return List.of();
    }

    @Override
    public CompletableFuture<Placement> prepare(Placement placement, List<String> sites) {
        return new ClusterFounder(store).withGroups(placement);
    }

    @Override
    public SiteFence fence() {
        return store.fence();
    }

    @Override
    public CompletableFuture<Void> requireFenceable(List<String> sites) {
        return Async.done();
    }

    @Override
    public ServerRole server(Settings settings) {
        return new ServerRole(ports, settings, store);
    }

    @Override
    public MoverRole mover(Settings settings) {
        return new MoverRole(ports, settings, store);
    }

    @Override
    public CompletableFuture<?> close() {
        return Async.done();
    }
}
