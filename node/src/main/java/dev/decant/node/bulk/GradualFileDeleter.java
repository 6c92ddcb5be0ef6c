package dev.decant.node.bulk;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.decant.bulk.wire.RpcThreads;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.cassandra.db.Directories;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the blocks of a deleted file a few at a time. To free them all at once holds up the disk, and the commit log with
 * it, for about a quarter of a millisecond a megabyte.
 *
 * <p>It keeps a second name for the file, and cuts it down only once that is its last. So a file that is still in use,
 * or in a snapshot, is never touched.
 */
final class GradualFileDeleter {
    private static final Logger LOG = LoggerFactory.getLogger(GradualFileDeleter.class);
    private static final int MOST_WAITING = 1024;
    private static final long LEAST_PIECE_BYTES = 256 << 10;
    private static final Duration BETWEEN_PIECES = Duration.ofMillis(15);

    /** However much is waiting, the pieces are large enough for it to be gone after about so many. */
    private static final int MOST_PIECES = 3_000;

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

    private record PendingFile(Path original, Path name, long bytes, long since) {
        boolean isDeleted() {
            return Files.notExists(original);
        }
    }

    private final Queue<PendingFile> waiting = new ArrayBlockingQueue<>(MOST_WAITING);
    private final Duration patience;

    /** @param patience after which a file that has not been deleted is let go */
    GradualFileDeleter(Duration patience) {
        this.patience = patience;
        Executors.newSingleThreadScheduledExecutor(RpcThreads.named("bulk-deleter"))
                .scheduleWithFixedDelay(this::look, 0, BETWEEN_LOOKS.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Cassandra empties a table's temporary folder when it starts. */
    void expect(SSTableReader file) {
        expect(Path.of(file.getFilename()), file.descriptor.directory.toPath().resolve(Directories.TMP_SUBDIR));
    }

    /** For a file that is likely to be deleted soon. The folder must be on its disk, and be emptied after a crash. */
    void expect(Path file, Path folder) {
        try {
            long bytes = Files.size(file);
            // With two more names, neither would ever be the last.
            if (bytes > LEAST_PIECE_BYTES
                    && waiting.stream().noneMatch(it -> it.original().equals(file))) {
                Path name = Files.createDirectories(folder).resolve(UUID.randomUUID() + ".doomed");
                if (!waiting.offer(new PendingFile(file, Files.createLink(name, file), bytes, System.nanoTime()))) {
                    Files.delete(name);
                }
            }
        } catch (IOException e) {
            LOG.debug("{} will be freed all at once", file, e);
        }
    }

    private void look() {
        long backlog = waiting.stream()
                .filter(PendingFile::isDeleted)
                .mapToLong(PendingFile::bytes)
                .sum();
        for (PendingFile file : waiting.stream().toList()) {
            try {
                if (file.isDeleted()
                        && Files.getAttribute(file.name(), "unix:nlink").equals(1)) {
                    cutDown(file.name(), Math.max(LEAST_PIECE_BYTES, backlog / MOST_PIECES));
                } else if (System.nanoTime() - file.since() < patience.toNanos()) {
                    continue;
                }
            } catch (IOException | UnsupportedOperationException e) {
                LOG.debug("{} is freed all at once", file.name(), e);
            }
            waiting.remove(file);
            file.name().toFile().delete();
        }
    }

    private static void cutDown(Path name, long pieceBytes) throws IOException {
        try (FileChannel file = FileChannel.open(name, WRITE)) {
            // To cut through cached pages would hold a core for over a millisecond each time.
            LinuxCalls.uncache(file);
            for (long size = file.size() - pieceBytes; size > 0; size -= pieceBytes) {
                file.truncate(size);
                LockSupport.parkNanos(BETWEEN_PIECES.toNanos());
            }
        }
    }
}
