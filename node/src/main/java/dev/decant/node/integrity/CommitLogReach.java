package dev.decant.node.integrity;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.decant.bulk.wire.RpcThreads;
import dev.decant.node.internals.CommitLogInternals;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogSegment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far the newest segment of the commit log has been synced, noted in the data folder, where a reboot leaves it. It is
 * noted only after that sync, so a segment that ends sooner has lost more than a loss of power can take.
 */
public record CommitLogReach(long segment, int syncedBytes) {
    private static final Logger LOG = LoggerFactory.getLogger(CommitLogReach.class);
    private static final String FILE = "reach";
    private static final int BYTES = Long.BYTES + Integer.BYTES;
    private static final long NOTE_MILLIS = 250;

    /** From now until the process ends. Call it before the node vouches for its folder: this may add a file. */
    public static void follow(CommitLog log, Path dataDir) throws IOException {
        if (Files.notExists(dataDir.resolve(FILE))) {
            new CommitLogReach(0, 0).saveIn(dataDir);
        }
        Executors.newSingleThreadScheduledExecutor(RpcThreads.named("commitlog-reach"))
                .scheduleWithFixedDelay(() -> note(log, dataDir), 0, NOTE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private static void note(CommitLog log, Path dataDir) {
        Optional<CommitLogReach> newest = Optional.empty();
        for (CommitLogSegment segment : CommitLogInternals.activeSegments(log)) {
            int synced = CommitLogInternals.syncedBytes(segment);
            // Cassandra counts the header as synced before it is.
            if (synced > CommitLogCheck.HEADER_BYTES) {
                newest = Optional.of(new CommitLogReach(segment.id, synced));
            }
        }
        try {
            if (newest.isPresent() && !newest.equals(read(dataDir))) {
                newest.get().saveIn(dataDir);
            }
        } catch (IOException e) {
            LOG.debug("Could not note how far the commit log reaches", e);
        }
    }

    /** In place, and within one sector, so that a loss of power leaves it old or new. */
    void saveIn(Path dataDir) throws IOException {
        try (FileChannel file = FileChannel.open(dataDir.resolve(FILE), CREATE, WRITE)) {
            file.write(ByteBuffer.allocate(BYTES)
                    .putLong(segment)
                    .putInt(syncedBytes)
                    .flip());
            file.force(false);
        }
    }

    static Optional<CommitLogReach> read(Path dataDir) throws IOException {
        Path file = dataDir.resolve(FILE);
        ByteBuffer stored = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
        return stored.limit() < BYTES
                ? Optional.empty()
                : Optional.of(new CommitLogReach(stored.getLong(), stored.getInt()));
    }
}
