package org.apache.cassandra.db.commitlog;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.cassandra.db.commitlog.CommitLogSegment.Allocation;

/**
 * Cassandra's {@code commitlog_sync: batch}, which also lets one thread append many entries and wait once. It is
 * Decant's class, and lies in Cassandra's package only because what it extends cannot be seen from another.
 */
public final class SharedSyncService extends BatchCommitLogService {
    private static final ThreadLocal<List<Allocation>> UNSYNCED = new ThreadLocal<>();

    private static volatile Consumer<CommitLogSegment> beforeEachWait = segment -> {};
    private static volatile Consumer<CommitLogSegment> afterEachWait = segment -> {};

    public SharedSyncService(CommitLog log) {
        super(log);
    }

    /** It is told of each entry's segment, on the thread that writes. */
    public static void beforeEachWait(Consumer<CommitLogSegment> action) {
        beforeEachWait = action;
    }

    /** The same, once the entry is synced. */
    public static void afterEachWait(Consumer<CommitLogSegment> action) {
        afterEachWait = action;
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
        for (Allocation entry : entries) {
            entry.awaitDiskSync(CommitLog.instance.metrics.waitingOnCommit);
            afterEachWait.accept(entry.getSegment());
        }
    }

    @Override
    protected void maybeWaitForSync(Allocation entry) {
        beforeEachWait.accept(entry.getSegment());
        List<Allocation> entries = UNSYNCED.get();
        if (entries == null) {
            super.maybeWaitForSync(entry);
            afterEachWait.accept(entry.getSegment());
        } else {
            entries.add(entry);
        }
    }
}
