package dev.decant.node.internals;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.apache.cassandra.config.Config.CommitLogSync;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.WriteContext;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.SharedSyncService;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.utils.FBUtilities;

/** Applies many writes on one thread with one sync, in Cassandra's own order: commit log, sync, memtable. */
public final class GroupCommit {
    private GroupCommit() {}

    /** Call it before the commit log starts. */
    public static void install() {
        if (DatabaseDescriptor.getCommitLogSync() != CommitLogSync.batch) {
            return;
        }
        try {
            FBUtilities.getProtectedField(CommitLog.class, "executor")
                    .set(CommitLog.instance, new SharedSyncService(CommitLog.instance));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** If it throws, any of the writes may have been applied. It updates no materialized view, and Decant has none. */
    public static void apply(List<Mutation> writes) {
        Queue<WriteContext> open = new ArrayDeque<>();
        try {
            SharedSyncService.withOneSync(() -> writes.forEach(write -> open.add(begin(write))));
            // Oldest first, and each closed at once: a write may wait for a flush, which waits for the older writes.
            for (Mutation write : writes) {
                try (WriteContext context = open.remove()) {
                    for (PartitionUpdate update : write.getPartitionUpdates()) {
                        Keyspace.openAndGetStore(update.metadata())
                                .getWriteHandler()
                                .write(update, context, /* updateIndexes= */ true);
                    }
                }
            }
        } finally {
            open.forEach(WriteContext::close);
        }
    }

    private static WriteContext begin(Mutation write) {
        return Keyspace.open(write.getKeyspaceName()).getWriteHandler().beginWrite(write, /* makeDurable= */ true);
    }
}
