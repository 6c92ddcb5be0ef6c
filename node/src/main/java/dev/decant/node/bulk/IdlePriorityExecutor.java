package dev.decant.node.bulk;

import dev.decant.bulk.wire.RpcThreads;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A few threads that run only on cores that clients leave idle.
 *
 * <p>Except on a machine that has none. A thread that is starved holds up its JVM's next pause, and with that every
 * client of the node. So there the work takes its turn like any other, and only the movers' pace holds it back.
 */
final class IdlePriorityExecutor {
    private static final double LEAST_SPARE = 0.15;
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    private static LinuxCalls.Ticks ticks = LinuxCalls.ticks();
    private static volatile boolean hasSpareCores;

    static {
        Executors.newSingleThreadScheduledExecutor(RpcThreads.named("bulk-cores"))
                .scheduleWithFixedDelay(IdlePriorityExecutor::look, 0, LOOK_EVERY.toMillis(), TimeUnit.MILLISECONDS);
    }

    private final ExecutorService yielding;
    private final ExecutorService ordinary;

    IdlePriorityExecutor(String name, int threads) {
        ordinary = RpcThreads.pool(threads, RpcThreads.named(name));
        yielding = RpcThreads.pool(
                threads,
                task -> RpcThreads.named(name + "-idle").newThread(() -> {
                    LinuxCalls.yieldToAll();
                    task.run();
                }));
    }

    <T> T call(Supplier<T> work) {
        return RpcThreads.await(CompletableFuture.supplyAsync(work, hasSpareCores ? yielding : ordinary));
    }

    void run(DataDisks.Action work) {
        call(() -> {
            DataDisks.unchecked(work);
            return null;
        });
    }

    private static void look() {
        LinuxCalls.Ticks now = LinuxCalls.ticks();
        hasSpareCores = now.spare() - ticks.spare() > LEAST_SPARE * (now.all() - ticks.all());
        ticks = now;
    }
}
