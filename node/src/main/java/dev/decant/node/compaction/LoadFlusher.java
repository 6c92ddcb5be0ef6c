package dev.decant.node.compaction;

import dev.decant.node.admission.BackgroundBudget;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.cassandra.db.commitlog.CommitLog;

/**
 * Empties the commit log once small loads have stopped. Their rows lie there uncompressed until a flush, and a placement
 * that clients hardly write to would have none for months.
 */
final class LoadFlusher {
    /** Half a segment of the commit log, which a node has anyway. */
    static final long LEAST_BYTES = 16 << 20;

    private final AtomicLong bytes = new AtomicLong();
    private volatile long lastLoadAt;

    void add(long loadedBytes) {
        lastLoadAt = System.nanoTime();
        bytes.addAndGet(loadedBytes);
    }

    boolean owesFlush() {
        return bytes.get() >= LEAST_BYTES;
    }

    /** Returns once the files are there. The loads have paid the budget for that. */
    void flushIfIdleFor(Duration time) {
        if (owesFlush() && System.nanoTime() - lastLoadAt >= time.toNanos() && !BackgroundBudget.NODE.isHeld()) {
            long flushed = bytes.get();
            // All tables, since one line of a system table would keep a whole segment.
            CommitLog.instance.forceRecycleAllSegments();
            bytes.addAndGet(-flushed);
        }
    }
}
