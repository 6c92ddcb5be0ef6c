package dev.decant.node.bulk;

import dev.decant.bulk.wire.Threads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Does one piece of work for all the threads that came meanwhile. One that comes after a quiet spell does not wait. */
final class Carpool<T> {
    private static final Duration BETWEEN_TRIPS = Duration.ofMillis(200);

    private record Trip<T>(List<T> riders, CompletableFuture<Void> arrived) {}

    private final Consumer<List<T>> work;
    private final Object road = new Object();
    private long lastLeft = System.nanoTime() - BETWEEN_TRIPS.toNanos();
    private Trip<T> boarding;

    Carpool(Consumer<List<T>> work) {
        this.work = work;
    }

    /** Returns when the work has been done for this rider, or throws what it threw. */
    void ride(T rider) {
        Trip<T> trip;
        boolean drives;
        synchronized (this) {
            drives = boarding == null;
            if (drives) {
                boarding = new Trip<>(new ArrayList<>(), new CompletableFuture<>());
            }
            trip = boarding;
            trip.riders().add(rider);
        }
        if (drives) {
            trip.arrived().completeAsync(() -> drive(trip), Runnable::run);
        }
        Threads.await(trip.arrived());
    }

    private Void drive(Trip<T> trip) {
        synchronized (road) {
            LockSupport.parkNanos(lastLeft + BETWEEN_TRIPS.toNanos() - System.nanoTime());
            lastLeft = System.nanoTime();
            synchronized (this) {
                boarding = null;
            }
            work.accept(trip.riders());
        }
        return null;
    }
}
