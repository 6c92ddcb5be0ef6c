package org.apache.cassandra.db.commitlog;

import java.util.ArrayList;
import java.util.List;
import org.apache.cassandra.db.commitlog.CommitLogSegment.Allocation;

/**
 * Cassandra's {@code commitlog_sync: batch}, which also lets one thread append many entries and wait once. It is
 * Decant's class, and lies in Cassandra's package only because what it extends cannot be seen from another.
 */
public final class SharedSyncService extends BatchCommitLogService {
    private static final ThreadLocal<List<Allocation>> UNSYNCED = new ThreadLocal<>();

    public SharedSyncService(CommitLog log) {
        super(log);
    }

    /** Returns once all that {@code appends} has added to the commit log on this thread is synced. */
    public static void withOneSync(Runnable appends) {
        List<Allocation> entries = new ArrayList<>();
        UNSYNCED.set(entries);
        try {
            appends.run();
        } finally {
            UNSYNCED.remove();
        }
        CommitLog.instance.requestExtraSync();
        // Each of them, since they may lie in several segments.
        entries.forEach(entry -> entry.awaitDiskSync(CommitLog.instance.metrics.waitingOnCommit));
    }

    @Override
    protected void maybeWaitForSync(Allocation entry) {
        List<Allocation> entries = UNSYNCED.get();
        if (entries == null) {
            super.maybeWaitForSync(entry);
        } else {
            entries.add(entry);
        }
    }
}
