package dev.decant.node.bulk;

import dev.decant.bulk.wire.Threads;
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
final class Background {
    private static final double LEAST_SPARE = 0.15;
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    private static Linux.Ticks ticks = Linux.ticks();
    private static volatile boolean hasSpareCores;

    static {
        Executors.newSingleThreadScheduledExecutor(Threads.named("bulk-cores"))
                .scheduleWithFixedDelay(Background::look, 0, LOOK_EVERY.toMillis(), TimeUnit.MILLISECONDS);
    }

    private final ExecutorService yielding;
    private final ExecutorService ordinary;

    Background(String name, int threads) {
        ordinary = Threads.pool(threads, Threads.named(name));
        yielding = Threads.pool(
                threads,
                task -> Threads.named(name + "-idle").newThread(() -> {
                    Linux.yieldToAll();
                    task.run();
                }));
    }

    <T> T call(Supplier<T> work) {
        return Threads.await(CompletableFuture.supplyAsync(work, hasSpareCores ? yielding : ordinary));
    }

    void run(Disks.Action work) {
        call(() -> {
            Disks.unchecked(work);
            return null;
        });
    }

    private static void look() {
        Linux.Ticks now = Linux.ticks();
        hasSpareCores = now.spare() - ticks.spare() > LEAST_SPARE * (now.all() - ticks.all());
        ticks = now;
    }
}
