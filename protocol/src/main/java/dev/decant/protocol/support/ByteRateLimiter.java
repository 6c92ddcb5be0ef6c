package dev.decant.protocol.support;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Each caller goes on once those before it have been paid for, at a rate that may change. A quiet spell earns no burst. */
public final class ByteRateLimiter {
    /** The rate may rise meanwhile. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(100);

    private record Waiter(long bytes, int priority, long arrival, CompletableFuture<Void> turn) {}

    private final ProtocolLoop loop;
    private final LongSupplier bytesPerSecond;
    private final Queue<Waiter> waiting = new PriorityQueue<>(
            Comparator.comparingInt(Waiter::priority).reversed().thenComparingLong(Waiter::arrival));
    private long arrivals;
    private double owed;
    private long owedAt;
    private boolean isTimerSet;

    public ByteRateLimiter(ProtocolLoop loop, LongSupplier bytesPerSecond) {
        this.loop = loop;
        this.bytesPerSecond = bytesPerSecond;
        this.owedAt = loop.nanos();
    }

    public CompletableFuture<Void> acquire(long bytes) {
        return acquire(bytes, 0);
    }

    /** It goes before all that wait with a lower priority. */
    public CompletableFuture<Void> acquire(long bytes, int priority) {
        Waiter waiter = new Waiter(bytes, priority, arrivals++, new CompletableFuture<>());
        waiting.add(waiter);
        serve();
        return waiter.turn();
    }

    /** For work that turned out larger, or smaller, than it was thought. */
    public void charge(long bytes) {
        owe(bytes);
        serve();
    }

    public boolean hasWaiters() {
        return !waiting.isEmpty();
    }

    private void serve() {
        owe(0);
        if (hasWaiters() && owed == 0) {
            Waiter next = waiting.remove();
            owe(next.bytes());
            loop.execute(this::serve);
            next.turn().complete(null);
        } else if (hasWaiters() && !isTimerSet) {
            isTimerSet = true;
            double nanos = Math.min((double) LONGEST_WAIT.toNanos(), 1e9 * owed / bytesPerSecond.getAsLong());
            loop.after(Duration.ofNanos(1 + (long) nanos), () -> {
                isTimerSet = false;
                serve();
            });
        }
    }

    private void owe(long bytes) {
        long rate = bytesPerSecond.getAsLong();
        double paid = rate == Long.MAX_VALUE ? owed : (loop.nanos() - owedAt) / 1e9 * rate;
        owed = Math.max(0, Math.max(0, owed - paid) + bytes);
        owedAt = loop.nanos();
    }
}
