package dev.decant.wire.process;

import dev.decant.protocol.port.ProtocolLoop;
import io.netty.channel.EventLoop;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;

/** One thread for clients' sockets, the protocol and the storage nodes' sockets, so a request never changes threads. */
public final class NettyLoop implements ProtocolLoop, AutoCloseable {
    private static final long TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

    static {
        // Its wrappers make every use of a buffer dearer, also of those that it does not sample.
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }

    private final NioEventLoopGroup group = new NioEventLoopGroup(1, new DefaultThreadFactory("loop", true));
    private final EventLoop thread = group.next();
    private final RandomGenerator random;
    private final Clock wall;
    /** Random, or all processes of a machine would wake at once. */
    private final long phase;

    public NettyLoop(Clock wall) {
        this.wall = wall;
        byte[] seed = new byte[32];
        new SecureRandom().nextBytes(seed);
        this.random = RandomGeneratorFactory.of("L64X128MixRandom").create(seed);
        this.phase = random.nextLong(TICK_NANOS);
    }

    /** For those who bring sockets. */
    public EventLoop netty() {
        return thread;
    }

    /** Runs a step on the loop, and waits for its end. Only another thread may ask. */
    public <T> T await(Supplier<CompletableFuture<T>> step) {
        try {
            return CompletableFuture.supplyAsync(step, this)
                    .thenCompose(running -> running)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public long wallMicros() {
        Instant now = wall.instant();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
    }

    @Override
    public void after(Duration delay, Runnable task) {
        thread.schedule(task, delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void within(Duration delay, Runnable task) {
        long nanos = delay.toNanos();
        long early = Math.floorMod(nanos() + nanos - phase, TICK_NANOS);
        thread.schedule(task, early <= nanos / 2 && nanos >= TICK_NANOS ? nanos - early : nanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void execute(Runnable task) {
        thread.execute(task);
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
}
