package dev.decant.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeoutException;

/**
 * Timeouts and pauses, on a thread that never runs a caller's code. The JDK's own run all that follows them on its one timer thread. A
 * callback that waited there for another call would stop every timeout and retry in the JVM.
 */
final class Timers {
    private static final ScheduledThreadPoolExecutor TIMER = newTimer();

    private Timers() {}

    private static ScheduledThreadPoolExecutor newTimer() {
        var timer = new ScheduledThreadPoolExecutor(1, task -> {
            Thread thread = new Thread(task, "decant-client-timer");
            thread.setDaemon(true);
            return thread;
        });
        timer.setRemoveOnCancelPolicy(true);
        timer.setKeepAliveTime(1, MINUTES);
        timer.allowCoreThreadTimeOut(true);
        return timer;
    }

    static CompletableFuture<Void> pause(long millis) {
        var over = new CompletableFuture<Void>();
        return unlessEnded(over, millis, () -> over.complete(null));
    }

    static <T> CompletableFuture<T> orTimeout(CompletableFuture<T> future, long millis) {
        return unlessEnded(future, millis, () -> future.completeExceptionally(new TimeoutException()));
    }

    private static <T> CompletableFuture<T> unlessEnded(CompletableFuture<T> future, long millis, Runnable end) {
        Future<?> due = TIMER.schedule(() -> future.defaultExecutor().execute(end), millis, MILLISECONDS);
        var unused = future.whenComplete((result, failure) -> due.cancel(false));
        return future;
    }
}
