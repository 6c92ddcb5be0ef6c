package dev.decant.lab.bench;

import dev.decant.cluster.LocalCluster;
import dev.decant.mover.config.Durations;
import dev.decant.store.catalog.StoreClient;
import dev.decant.wire.process.NettyLoop;
import java.time.Clock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One site's storage nodes, reached from this process as an API server reaches them. */
record SiteStore(String site, NettyLoop loop, StoreClient store) implements AutoCloseable {

    static SiteStore open(LocalCluster cluster, String site) {
        NettyLoop loop = new NettyLoop(Clock.systemUTC());
        Duration lease = Durations.parse(cluster.file().lease());
        StoreClient store = cluster.store(site).open(loop, site, lease, (event, subject, detail) -> {});
        return new SiteStore(site, loop, store);
    }

    /** Makes the call on the loop, and waits for it. */
    <T> T await(Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.supplyAsync(call, loop)
                .thenCompose(running -> running)
                .join();
    }

    @Override
    public void close() {
        loop.close();
    }
}
