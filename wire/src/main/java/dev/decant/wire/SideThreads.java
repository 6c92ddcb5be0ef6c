package dev.decant.wire;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** For the steps of a new connection that would hold up the loop. A full queue ends that connection. */
final class SideThreads {
    static final Executor HANDSHAKES = pool("handshake", 2);
    static final Executor SLOW_HANDSHAKES = pool("slow-handshake", 1);
    static final Executor LOOKUPS = pool("lookup", 4);

    private SideThreads() {}

    private static Executor pool(String name, int threads) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads,
                threads,
                30,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(4096),
                new DefaultThreadFactory(name, true));
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
