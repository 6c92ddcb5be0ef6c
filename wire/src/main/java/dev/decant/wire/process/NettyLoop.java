package dev.decant.wire.process;

import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Bugs;
import io.netty.channel.EventLoop;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.spi.SelectorProvider;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;

/** One thread for clients' sockets, the protocol and the storage nodes' sockets, so a request never changes threads. */
public final class NettyLoop implements ProtocolLoop, AutoCloseable {

    static {
        BufferLeaks.trackAsTheEnvironmentSays();
    }

    private final TurnClock turns = new TurnClock();
    private final NioEventLoopGroup group =
            new NioEventLoopGroup(1, new DefaultThreadFactory("loop", true), SelectorProvider.provider(), () -> turns);
    private final EventLoop thread = group.next();
    private final SpareTurns spareTurns = new SpareTurns(thread);
    private final RandomGenerator random;
    private final Clock wall;
    /** By the wall clock, so that other processes have the same. */
    private final Ticks common;

    /** Random, or all of a site's servers and nodes would call its catalog at once. */
    private volatile Ticks own;

    public NettyLoop(Clock wall) {
        this.wall = wall;
        byte[] seed = new byte[32];
        new SecureRandom().nextBytes(seed);
        this.random = RandomGeneratorFactory.of("L64X128MixRandom").create(seed);
        this.own = new Ticks(random.nextLong(Ticks.CYCLE));
        long intoCycle = Math.floorMod(wallMicros(), Ticks.CYCLE / 1000) * 1000;
        this.common = new Ticks(nanos() - intoCycle);
    }

    /** Those of the whole process, also what ends any other thread. Once this loop is closing, its refusals are none. */
    public void reportBugsTo(EventListener events) {
        Bugs.reportTo((event, subject, detail) -> {
            if (!group.isShuttingDown()) {
                events.record(event, subject, detail);
            }
        });
        Thread.setDefaultUncaughtExceptionHandler((ended, bug) -> {
            if (group.isShuttingDown()) {
                // The log is closed too, and this may be why the process ends.
                bug.printStackTrace();
            } else {
                Bugs.report(bug);
            }
        });
    }

    /** Has all routine work run {@linkplain #inStep in step}. For a process of which a site has few. */
    public void keepInStep() {
        own = common;
    }

    /** Runs the task at the next multiple of a part of a second, which is the same moment in other processes. */
    public void atNext(Duration period, Runnable task) {
        thread.schedule(Bugs.guarded(task), nextMultipleOf(period) - nanos(), TimeUnit.NANOSECONDS);
    }

    long nextMultipleOf(Duration period) {
        long now = nanos();
        return now + common.untilNext(now, period.toNanos());
    }

    /** For those who bring sockets. */
    public EventLoop netty() {
        return thread;
    }

    /** For a timeout that will hardly be due. It may look up to a second sooner, when the loop wakes anyway. */
    public Future<?> lookBy(long deadline, Runnable look) {
        long now = nanos();
        long atTick = deadline - now + common.untilNext(deadline, Ticks.SECOND) - Ticks.SECOND;
        return thread.schedule(Bugs.guarded(look), atTick > 0 ? atTick : deadline - now, TimeUnit.NANOSECONDS);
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
        thread.schedule(timed(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void within(Duration delay, Runnable task) {
        thread.schedule(timed(task), own.shorten(nanos(), delay.toNanos()), TimeUnit.NANOSECONDS);
    }

    @Override
    public void inStep(Duration delay, Runnable task) {
        thread.schedule(timed(task), common.shorten(nanos(), delay.toNanos()), TimeUnit.NANOSECONDS);
    }

    @Override
    public void execute(Runnable task) {
        thread.execute(timed(task));
    }

    @Override
    public void beginTurn(String cause) {
        turns.begin(cause);
    }

    void countLongTurnsIn(Stalls stalls) {
        turns.reportTo(stalls);
    }

    private Runnable timed(Runnable task) {
        Runnable guarded = Bugs.guarded(task);
        return () -> {
            turns.begin(task.getClass());
            guarded.run();
        };
    }

    @Override
    public void whenFree(Runnable task) {
        spareTurns.add(Bugs.guarded(task));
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
