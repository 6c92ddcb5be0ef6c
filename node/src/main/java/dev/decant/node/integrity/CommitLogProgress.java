package dev.decant.node.integrity;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.decant.node.internals.CommitLogInternals;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogSegment;

/**
 * How far each segment of the commit log has been synced, noted apart from the data. A segment whose end was cut off or
 * zeroed, or an older copy of it, looks just like one that was never written further.
 */
public final class CommitLogProgress {
    /** Ids are consecutive, and the largest commit log has a quarter as many segments. */
    private static final int SLOTS = 1024;

    /** Each is the low half of an id and an offset, in one store, so that a kill cannot part them. */
    private final ByteBuffer slots;

    public CommitLogProgress(Path runDir) throws IOException {
        try (FileChannel file = FileChannel.open(runDir.resolve("commitlog"), CREATE, READ, WRITE)) {
            ByteBuffer left = ByteBuffer.allocate(SLOTS * Long.BYTES);
            file.read(left, 0);
            // Written out now, since a mapped page that finds no room would fail every write.
            file.write(left.clear(), 0);
            slots = file.map(FileChannel.MapMode.READ_WRITE, 0, SLOTS * Long.BYTES);
        }
    }

    /** From now until the process ends, no write is acknowledged before it is noted. */
    public void follow(CommitLog log, Runnable afterEachNote) {
        CommitLogInternals.afterEachSync(segment -> {
            noteSynced(segment);
            afterEachNote.run();
        });
        CommitLogInternals.activeSegments(log).forEach(this::noteSynced);
    }

    /** One thread at a time, or a slow one could put an earlier offset back. */
    private synchronized void noteSynced(CommitLogSegment segment) {
        note(segment.id, CommitLogInternals.syncedBytes(segment));
    }

    void note(long segment, int syncedBytes) {
        slots.putLong(slotOf(segment), segment << Integer.SIZE | syncedBytes);
    }

    /** At least so many. Zero for a segment of which nothing is known. */
    int syncedBytes(long segment) {
        long slot = slots.getLong(slotOf(segment));
        return (int) (slot >>> Integer.SIZE) == (int) segment ? (int) slot : 0;
    }

    private static int slotOf(long segment) {
        return Math.floorMod(segment, SLOTS) * Long.BYTES;
    }
}
