package dev.decant.server;

import static java.util.Objects.requireNonNull;

import dev.decant.bulk.BulkClient;
import dev.decant.cassandra.CassandraStore;
import dev.decant.cassandra.DriverNetwork;
import dev.decant.cassandra.StoreConfig;
import dev.decant.mover.config.Placement;
import dev.decant.mover.config.Settings;
import dev.decant.operations.role.MoverRole;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.SiteFence;
import dev.decant.protocol.port.WakeupChannel;
import dev.decant.server.monitoring.GossipMonitor;
import dev.decant.server.monitoring.NodeMonitor;
import dev.decant.server.port.PlacementKeyspaces;
import dev.decant.wire.process.NettyLoop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A process on Cassandra. */
final class CassandraBinding implements StoreBinding {
    private final CassandraStore store;
    private final Ports ports;
    private final PlacementKeyspaces keyspaces;
    private final NodeMonitor nodes;

    CassandraBinding(
            Config config, NettyLoop loop, WakeupChannel wakeup, EventListener events, Runnable beforeBulkCall) {
        StoreConfig storage = requireNonNull(config.storage());
        store = CassandraStore.open(storage, config.lease(), loop, new DriverNetwork(loop.netty(), beforeBulkCall));
        BulkClient bulk = new BulkClient(
                loop,
                placement -> config.bulk() ? store.bulkRing(placement) : Optional.empty(),
                List.copyOf(storage.rings().keySet()),
                beforeBulkCall);
        ports = new Ports(loop, store.metadata(), store.rows(), bulk, bulk.changeLog(), wakeup, events);
        keyspaces = new PlacementKeyspaces(loop, store);
        nodes = new GossipMonitor(ports, bulk, storage);
    }

    @Override
    public Ports ports() {
        return ports;
    }

    @Override
    public List<Placement> configuredPlacements() {
        return keyspaces.configured();
    }

    @Override
    public CompletableFuture<Placement> prepare(Placement placement, List<String> sites) {
        return keyspaces.create(placement, sites).thenApply(created -> placement);
    }

    @Override
    public SiteFence fence() {
        return store.fence();
    }

    @Override
    public CompletableFuture<Void> requireFenceable(List<String> sites) {
        return store.requireFenceable(sites);
    }

    @Override
    public NodeMonitor nodes() {
        return nodes;
    }

    @Override
    public ServerRole server(Settings settings) {
        return new ServerRole(ports, settings);
    }

    @Override
    public MoverRole mover(Settings settings) {
        return new MoverRole(ports, settings, store.fence());
    }

    @Override
    public CompletableFuture<?> close() {
        return store.close();
    }
}
