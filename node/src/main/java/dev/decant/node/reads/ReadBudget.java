package dev.decant.node.reads;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The bytes that the statements of one coordinator hold together. Nobody waits for room, since a waiting statement would
 * keep a thread from small reads and writes. The statement that has held room longest is never refused for the sake of
 * others, so one always ends.
 */
final class ReadBudget {
    /** This much of each statement is bounded by the number of threads alone, so small reads are never refused. */
    static final int FREE_BYTES = 64 << 10;

    private final long size;
    private final Set<Share> holders = new LinkedHashSet<>();
    private long taken;

    ReadBudget(long size) {
        this.size = size;
    }

    private synchronized boolean grow(Share share, long bytes) {
        holders.add(share);
        if (taken + bytes > size && !holders.iterator().next().equals(share)) {
            return false;
        }
        taken += bytes;
        return true;
    }

    private synchronized void release(Share share, long bytes) {
        holders.remove(share);
        taken -= bytes;
    }

    /** What one statement holds. */
    final class Share implements AutoCloseable {
        private final long limit;
        private long bytes;
        private long granted = FREE_BYTES;
        private volatile boolean refused;

        Share(long limit) {
            this.limit = limit;
        }

        /** Once it has said no, or has been closed, it says no for good. */
        synchronized boolean tryTake(long more) {
            bytes += more;
            if (!refused && bytes > granted) {
                refused = bytes > limit || !grow(this, bytes - granted);
                granted = refused ? granted : bytes;
            }
            return !refused;
        }

        boolean isRefused() {
            return refused;
        }

        @Override
        public synchronized void close() {
            refused = true;
            if (bytes > FREE_BYTES) {
                release(this, granted - FREE_BYTES);
            }
        }
    }
}
