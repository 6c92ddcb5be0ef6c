package dev.decant.lab.bench;

import dev.decant.cassandra.Store;
import dev.decant.cassandra.StoreConfig;
import dev.decant.cassandra.Wiring;
import dev.decant.server.port.NettyLoop;
import java.time.Clock;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One site's storage nodes, reached from this process as an API server reaches them. */
record SiteStore(String site, NettyLoop loop, Store store) implements AutoCloseable {

    static SiteStore open(StoreConfig site) {
        NettyLoop loop = new NettyLoop(Clock.systemUTC());
        return new SiteStore(site.site(), loop, Store.open(site, loop, new Wiring(loop.netty(), channel -> {})));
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
