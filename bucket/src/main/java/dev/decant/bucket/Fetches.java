package dev.decant.bucket;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The reads of archives, which clients wait for. They have many threads, as each mostly waits, and none of them behind a backup's puts.
 * Once the bucket has fallen silent they fail at once, but for a probe now and then. Requests would else pile up on the node's connections,
 * which other tables share.
 */
final class Fetches {
    static final int THREADS = 128;

    /** Less than a server waits for a node, so that the client is told the cause. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private static final long NANOS_A_BYTE = 500;
    private static final long BETWEEN_PROBES_NANOS = Duration.ofMillis(250).toNanos();

    private final ThreadPoolExecutor threads = ThreadedBucket.pool("bucket-read", THREADS);
    private final long patienceNanos;
    private final AtomicLong probedAt = new AtomicLong(System.nanoTime());
    private volatile long answeredAt = System.nanoTime();
    private volatile boolean isSilent;

    Fetches(Duration timeout) {
        this.patienceNanos = Math.min(timeout.toNanos(), PATIENCE.toNanos());
    }

    Supplier<Optional<byte[]>> begin(
            int bytes, Function<Throwable, RuntimeException> refusal, Callable<Optional<byte[]>> read) {
        long began = System.nanoTime();
        long probed = probedAt.get();
        if (isSilent && (began - probed < BETWEEN_PROBES_NANOS || !probedAt.compareAndSet(probed, began))) {
            return () -> {
                throw refusal.apply(new IOException("it does not answer"));
            };
        }
        long deadline = began + patienceNanos + NANOS_A_BYTE * bytes;
        FutureTask<Optional<byte[]>> task = new FutureTask<>(() -> {
            // Nobody may be waiting for one that was read ahead.
            if (System.nanoTime() - deadline > 0) {
                throw new IOException("too many reads wait for it");
            }
            Optional<byte[]> answer = read.call();
            answeredAt = System.nanoTime();
            isSilent = false;
            return answer;
        });
        threads.execute(task);
        return () -> await(task, began, deadline, refusal);
    }

    private Optional<byte[]> await(
            FutureTask<Optional<byte[]>> task,
            long began,
            long deadline,
            Function<Throwable, RuntimeException> refusal) {
        try {
            return task.get(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException late) {
            threads.remove(task);
            if (answeredAt - began < 0) {
                isSilent = true;
            }
            throw refusal.apply(new IOException("it does not answer"));
        } catch (ExecutionException failed) {
            throw refusal.apply(Objects.requireNonNullElse(failed.getCause(), failed));
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            throw refusal.apply(stopping);
        }
    }
}
