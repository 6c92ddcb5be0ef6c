package dev.decant.budget;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Threads beside a loop. None keeps its process alive, and each ends when it has nothing to do. */
public final class Pools {
    private Pools() {}

    public static ThreadFactory named(String name) {
        return task -> {
            Thread thread = new Thread(task, name);
            thread.setDaemon(true);
            return thread;
        };
    }

    public static ExecutorService of(String name, int threads, int mostQueued) {
        return of(named(name), threads, mostQueued);
    }

    public static ExecutorService of(ThreadFactory factory, int threads, int mostQueued) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads, threads, 30, TimeUnit.SECONDS, new LinkedBlockingQueue<>(mostQueued), factory);
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /** Completes on the loop, with {@link Unavailable} if the pool's queue is full. */
    public static <T> CompletableFuture<T> call(Executor pool, Supplier<T> work, Executor loop) {
        try {
            return handOver(CompletableFuture.supplyAsync(work, pool), loop);
        } catch (RejectedExecutionException full) {
            return CompletableFuture.failedFuture(new Unavailable("too much work waits for its threads", full));
        }
    }

    /** The same outcome, on the loop. */
    public static <T> CompletableFuture<T> handOver(CompletableFuture<T> elsewhere, Executor loop) {
        CompletableFuture<T> result = new CompletableFuture<>();
        // The loop reports what its task throws. It refuses the task only once it is closed, and then nobody waits.
        var unused = elsewhere.whenComplete((value, failure) -> loop.execute(() -> {
            if (failure == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(Async.cause(failure));
            }
        }));
        return result;
    }
}
