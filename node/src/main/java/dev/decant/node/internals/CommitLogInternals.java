package dev.decant.node.internals;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.cassandra.config.Config.DiskAccessMode;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogArchiver;
import org.apache.cassandra.db.commitlog.CommitLogPosition;
import org.apache.cassandra.db.commitlog.CommitLogSegment;
import org.apache.cassandra.db.commitlog.SharedSyncService;
import org.apache.cassandra.exceptions.ConfigurationException;
import org.apache.cassandra.utils.FBUtilities;

/** What Cassandra keeps to itself about its commit log. */
public final class CommitLogInternals {
    private static final Field SYNCED = FBUtilities.getProtectedField(CommitLogSegment.class, "lastSyncedOffset");
    private static final Field END = FBUtilities.getProtectedField(CommitLogSegment.class, "endOfBuffer");

    /** Each sync writes at least one block. */
    private static final int MAX_BLOCK_BYTES = 4096;

    private CommitLogInternals() {}

    /**
     * Has the commit log written past the page cache, if its file system can. Cassandra's own {@code auto} does not try
     * that first, and then cannot start. Call it before anything uses the commit log.
     *
     * @throws ConfigurationException if the log would be compressed or encrypted. Those writers ignore a short write, and
     *     the check of the disk cannot read what they write.
     */
    public static void chooseWriter() {
        if (DatabaseDescriptor.getCommitLogCompression() != null
                || DatabaseDescriptor.getRawConfig().transparent_data_encryption_options.enabled) {
            throw new ConfigurationException(
                    "A compressed or encrypted commit log can lose acknowledged writes: take commitlog_compression and"
                            + " transparent_data_encryption_options out of cassandra.yaml",
                    /* logStackTrace= */ false);
        }
        if (takesDirectWrites(Path.of(DatabaseDescriptor.getCommitLogLocation()))) {
            DatabaseDescriptor.setCommitLogWriteDiskAccessMode(DiskAccessMode.direct);
        }
    }

    private static boolean takesDirectWrites(Path folder) {
        Path probe = folder.resolve("direct-io-probe");
        try {
            try {
                FileChannel.open(probe, CREATE, WRITE, ExtendedOpenOption.DIRECT)
                        .close();
                return Files.getFileStore(folder).getBlockSize() <= MAX_BLOCK_BYTES;
            } finally {
                Files.deleteIfExists(probe);
            }
        } catch (IOException | UnsupportedOperationException refused) {
            return false;
        }
    }

    /** The action gets the segment of each write, which cannot be deleted until it returns. */
    public static void beforeEachAcknowledgement(Consumer<CommitLogSegment> action) {
        SharedSyncService.beforeEachWait(action);
    }

    /** The action gets the segment of each write, between its sync and its acknowledgement. */
    public static void afterEachSync(Consumer<CommitLogSegment> action) {
        SharedSyncService.afterEachWait(action);
    }

    /** The action gets the segment's name. It takes the place of the archiver, which Decant does not use. */
    public static void beforeDeletingSegment(Consumer<String> action) {
        CommitLogArchiver none =
                new CommitLogArchiver(null, null, null, Long.MAX_VALUE, CommitLogPosition.NONE, TimeUnit.MICROSECONDS) {
                    /** Cassandra deletes the file after a yes, and would end if it is not there. */
                    @Override
                    public boolean maybeWaitForArchiving(String name) {
                        action.accept(name);
                        return Files.exists(Path.of(DatabaseDescriptor.getCommitLogLocation(), name));
                    }
                };
        try {
            FBUtilities.getProtectedField(CommitLog.class, "archiver").set(CommitLog.instance, none);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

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
