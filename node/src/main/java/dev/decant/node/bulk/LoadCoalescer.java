package dev.decant.node.bulk;

import static java.util.Objects.requireNonNull;

import dev.decant.bulk.wire.RpcThreads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Does one piece of work for all the threads that came meanwhile. One that comes after a quiet spell does not wait. */
final class LoadCoalescer<T> {
    private static final Duration BETWEEN_TRIPS = Duration.ofMillis(200);

    /** Each trip leaves a file for reads to look at. So after this many in a row, they wait longer or until they are full. */
    private static final int QUICK_TRIPS = 24;

    private static final Duration BETWEEN_SLOW_TRIPS = Duration.ofSeconds(2);
    private static final int FULL = 16;
    private static final Duration LOOK = Duration.ofMillis(20);

    private record SharedLoad<T>(List<T> loads, CompletableFuture<Void> finished) {}

    private final Consumer<List<T>> work;
    private final Object road = new Object();
    private long lastLeft = System.nanoTime() - BETWEEN_TRIPS.toNanos();
    /** When the next trip would be due, had all been slow. */
    private long nextDue = lastLeft;

    private @Nullable SharedLoad<T> boarding;

    LoadCoalescer(Consumer<List<T>> work) {
        this.work = work;
    }

    /** Returns when the work has been done for this rider, or throws what it threw. */
    void ride(T rider) {
        SharedLoad<T> shared;
        boolean drives;
        synchronized (this) {
            drives = boarding == null;
            if (drives) {
                boarding = new SharedLoad<>(new ArrayList<>(), new CompletableFuture<>());
            }
            shared = requireNonNull(boarding);
            shared.loads().add(rider);
        }
        if (drives) {
            shared.finished().completeAsync(() -> drive(shared), Runnable::run);
        }
        RpcThreads.await(shared.finished());
    }

    private synchronized boolean isFull(SharedLoad<T> shared) {
        return shared.loads().size() >= FULL;
    }

    private Void drive(SharedLoad<T> shared) {
        synchronized (road) {
            LockSupport.parkNanos(lastLeft + BETWEEN_TRIPS.toNanos() - System.nanoTime());
            while (nextDue - System.nanoTime() > QUICK_TRIPS * BETWEEN_SLOW_TRIPS.toNanos() && !isFull(shared)) {
                LockSupport.parkNanos(LOOK.toNanos());
            }
            lastLeft = System.nanoTime();
            long ahead = Math.min(Math.max(0, nextDue - lastLeft), QUICK_TRIPS * BETWEEN_SLOW_TRIPS.toNanos());
            nextDue = lastLeft + ahead + BETWEEN_SLOW_TRIPS.toNanos();
            synchronized (this) {
                boarding = null;
            }
            work.accept(shared.loads());
        }
        return null;
    }
}
