package dev.decant.bulk.wire;

import dev.decant.protocol.port.Unavailable;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads that blocking calls run on. None keeps a process alive. */
public final class RpcThreads {
    private static final int MAX_WAITING = 4096;

    private RpcThreads() {}

    public static ThreadFactory named(String name) {
        return task -> {
            Thread thread = new Thread(task, name);
            thread.setDaemon(true);
            return thread;
        };
    }

    /** A pool that holds no thread while it is idle, and refuses work once too much is waiting. */
    public static ExecutorService pool(int threads, ThreadFactory factory) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads, threads, 1, TimeUnit.MINUTES, new ArrayBlockingQueue<>(MAX_WAITING), factory, (task, full) -> {
                    throw new Unavailable("too many bulk calls are waiting");
                });
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }

    /** Waits, and throws what the task threw. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
