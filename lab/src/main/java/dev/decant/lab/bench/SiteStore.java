package dev.decant.lab.bench;

import dev.decant.cassandra.CassandraStore;
import dev.decant.cassandra.DriverNetwork;
import dev.decant.cassandra.StoreConfig;
import dev.decant.cluster.LocalCluster;
import dev.decant.mover.config.Durations;
import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.GroupRows;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.support.Async;
import dev.decant.store.catalog.StoreClient;
import dev.decant.wire.process.NettyLoop;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** One site's storage nodes, reached from this process as an API server reaches them. */
record SiteStore(
        String site,
        NettyLoop loop,
        MetadataStore metadata,
        RowStore rows,
        BiFunction<Ports, Settings, ServerRole> newServer,
        Supplier<CompletableFuture<Void>> closing)
        implements AutoCloseable {

    static SiteStore open(LocalCluster cluster, String site) {
        if (cluster.isOnCassandra()) {
            return open(cluster.storage(site));
        }
        NettyLoop loop = new NettyLoop(Clock.systemUTC());
        Duration lease = Durations.parse(cluster.file().lease());
        StoreClient store = cluster.store(site).open(loop, site, lease, (event, subject, detail) -> {});
        return new SiteStore(
                site,
                loop,
                store.metadata(),
                new GroupRows(store.rows()),
                (ports, settings) -> new ServerRole(ports, settings, store),
                Async::done);
    }

    static SiteStore open(StoreConfig site) {
        NettyLoop loop = new NettyLoop(Clock.systemUTC());
        CassandraStore store =
                CassandraStore.open(site, Duration.ZERO, loop, new DriverNetwork(loop.netty(), () -> {}));
        return new SiteStore(site.site(), loop, store.metadata(), store.rows(), ServerRole::new, store::close);
    }

    /** Makes the call on the loop, and waits for it. */
    <T> T await(Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.supplyAsync(call, loop)
                .thenCompose(running -> running)
                .join();
    }

    @Override
    public void close() {
        await(closing);
        loop.close();
    }
}
