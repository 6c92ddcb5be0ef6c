package dev.decant.lab.bench;

import dev.decant.cassandra.CassandraStore;
import dev.decant.cassandra.DriverNetwork;
import dev.decant.cassandra.StoreConfig;
import dev.decant.wire.process.NettyLoop;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One site's storage nodes, reached from this process as an API server reaches them. */
record SiteStore(String site, NettyLoop loop, CassandraStore store) implements AutoCloseable {

    static SiteStore open(StoreConfig site) {
        NettyLoop loop = new NettyLoop(Clock.systemUTC());
        return new SiteStore(
                site.site(),
                loop,
                CassandraStore.open(site, Duration.ZERO, loop, new DriverNetwork(loop.netty(), () -> {})));
    }

    /** Makes the call on the loop, and waits for it. */
    <T> T await(Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.supplyAsync(call, loop)
                .thenCompose(running -> running)
                .join();
    }

    @Override
    public void close() {
        await(store::close);
        loop.close();
    }
}
