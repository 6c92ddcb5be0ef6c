package dev.decant.storage.work;

import dev.decant.protocol.port.Unavailable;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Heap for what work fetches from buckets. Each piece of work has its share until it ends. A share may grow, so all could come to wait for
 * each other: the oldest therefore never waits, and the room may be exceeded by that one share.
 */
final class FetchRoom {
    private final long capacity;
    private final Duration patience;

    /** The oldest first. */
    private final Set<Share> shares = new LinkedHashSet<>();

    private long held;

    FetchRoom(long capacity, Duration patience) {
        this.capacity = capacity;
        this.patience = patience;
    }

    /** For one thread. */
    final class Share implements AutoCloseable {
        private long bytes;

        boolean tryToGrowTo(long wanted) {
            if (wanted <= bytes) {
                return true;
            }
            synchronized (FetchRoom.this) {
                if (held - bytes + wanted > capacity) {
                    return false;
                }
                take(wanted);
                return true;
            }
        }

        void growTo(long wanted) {
            if (wanted <= bytes) {
                return;
            }
            long deadline = System.nanoTime() + patience.toNanos();
            synchronized (FetchRoom.this) {
                shares.add(this);
                while (held - bytes + wanted > capacity
                        && !shares.iterator().next().equals(this)) {
                    await(deadline - System.nanoTime());
                }
                take(wanted);
            }
        }

        private void take(long wanted) {
            shares.add(this);
            held += wanted - bytes;
            bytes = wanted;
        }

        @Override
        public void close() {
            synchronized (FetchRoom.this) {
                held -= bytes;
                bytes = 0;
                if (shares.remove(this)) {
                    FetchRoom.this.notifyAll();
                }
            }
        }
    }

    private void await(long nanos) {
        try {
            if (nanos <= 0) {
                throw new Unavailable("too many large reads of archives wait for its memory");
            }
            TimeUnit.NANOSECONDS.timedWait(this, nanos);
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            throw new Unavailable("it is stopping");
        }
    }
}
