package dev.decant.node.replication;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.cassandra.concurrent.ExecutionFailure;

/** Collects items, and hands them over on its executor once the first has waited long enough or there are enough. */
final class Batcher<T> {
    private final ScheduledExecutorService executor;
    private final Duration delay;
    private final int maxItems;
    private final Consumer<List<T>> consumer;
    private List<T> batch = new ArrayList<>();
    private boolean closed;

    Batcher(ScheduledExecutorService executor, Duration delay, int maxItems, Consumer<List<T>> consumer) {
        this.executor = executor;
        this.delay = delay;
        this.maxItems = maxItems;
        this.consumer = consumer;
    }

    /** False once it is closed: the item is then the caller's. */
    synchronized boolean offer(T item) {
        if (closed) {
            return false;
        }
        List<T> joined = batch;
        joined.add(item);
        if (joined.size() == 1) {
            executor.schedule(() -> consume(take(joined)), delay.toNanos(), TimeUnit.NANOSECONDS);
        } else if (joined.size() == maxItems) {
            List<T> full = take(joined);
            executor.execute(() -> consume(full));
        }
        return true;
    }

    /** What it holds is still handed over when its time comes. */
    synchronized void close() {
        closed = true;
    }

    /** Empty if that batch has been taken already. */
    private synchronized List<T> take(List<T> items) {
        List<T> taken = List.copyOf(items);
        if (!taken.isEmpty()) {
            items.clear();
            batch = new ArrayList<>();
        }
        return taken;
    }

    private void consume(List<T> items) {
        try {
            if (!items.isEmpty()) {
                consumer.accept(items);
            }
        } catch (Throwable failure) {
            // The executor would keep it to itself, and a failing disk must reach the node's handler.
            ExecutionFailure.handle(failure);
        }
    }
}
