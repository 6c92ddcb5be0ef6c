package dev.decant.lab.load;

import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** For the work around a run (creating, preloading, auditing), which is closed-loop and must get done. */
public final class RetryingCalls {

    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Executor SOON = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

    private RetryingCalls() {}

    public static void sleep(Duration time) {
        long until = System.nanoTime() + time.toNanos();
        while (until - System.nanoTime() > 0) {
            LockSupport.parkNanos(until - System.nanoTime());
        }
    }

    /** Whether the condition came true in time. */
    public static boolean await(Duration patience, BooleanSupplier condition) {
        long deadline = System.nanoTime() + patience.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - deadline > 0) {
                return false;
            }
            sleep(Duration.ofMillis(50));
        }
        return true;
    }

    /** Repeats an attempt until it gives no reason for failing. */
    static CompletableFuture<Void> until(Supplier<CompletableFuture<Optional<String>>> attempt) {
        return until(attempt, System.nanoTime() + PATIENCE.toNanos());
    }

    private static CompletableFuture<Void> until(Supplier<CompletableFuture<Optional<String>>> attempt, long deadline) {
        return attempt.get().thenCompose(failure -> {
            if (failure.isEmpty()) {
                return CompletableFuture.completedFuture(null);
            }
            if (System.nanoTime() - deadline > 0) {
                throw new IllegalStateException("still failing after " + PATIENCE.toSeconds() + " s: " + failure.get());
            }
            return CompletableFuture.runAsync(() -> {}, SOON).thenCompose(ignored -> until(attempt, deadline));
        });
    }

    /** Does a job for each item, {@code width} at a time, and throws the first failure. */
    public static <T> void forEach(Stream<T> items, int width, Function<T, CompletableFuture<Void>> job) {
        Semaphore room = new Semaphore(width);
        AtomicReference<Throwable> failed = new AtomicReference<>();
        items.takeWhile(item -> failed.get() == null).forEachOrdered(item -> {
            room.acquireUninterruptibly();
            Async.whenEnded(job.apply(item), (ignored, failure) -> {
                failed.compareAndSet(null, failure);
                room.release();
            });
        });
        room.acquireUninterruptibly(width);
        if (failed.get() != null) {
            throw new IllegalStateException(failed.get().getMessage(), failed.get());
        }
    }
}
