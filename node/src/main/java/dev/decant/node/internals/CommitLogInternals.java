package dev.decant.node.internals;

import java.lang.reflect.Field;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogSegment;
import org.apache.cassandra.utils.FBUtilities;

/** What Cassandra keeps to itself about its commit log. */
public final class CommitLogInternals {
    private static final Field SYNCED = FBUtilities.getProtectedField(CommitLogSegment.class, "lastSyncedOffset");
    private static final Field END = FBUtilities.getProtectedField(CommitLogSegment.class, "endOfBuffer");

    private CommitLogInternals() {}

    public static Iterable<CommitLogSegment> activeSegments(CommitLog log) {
        return log.segmentManager.getActiveSegments();
    }

    public static int syncedBytes(CommitLogSegment segment) {
        try {
            // A full segment counts as synced to the end of its file, which is past its last entry.
            return Math.min(SYNCED.getInt(segment), END.getInt(segment));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
