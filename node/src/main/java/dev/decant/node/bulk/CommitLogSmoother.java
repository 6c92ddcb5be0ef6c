package dev.decant.node.bulk;

import dev.decant.bulk.wire.RpcThreads;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.commitlog.CommitLogDescriptor;
import org.apache.cassandra.io.util.File;

/**
 * Smooths both ends of a commit log segment's life. Its first write would have the kernel find megabytes of pages while
 * every other write waits, and a flush deletes many segments at once. It never writes to one that is in use.
 */
public final class CommitLogSmoother {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
    private static final int PIECE_BYTES = 128 << 10;
    private static final Duration BETWEEN_PIECES = Duration.ofMillis(8);

    private final File log = new File(DatabaseDescriptor.getCommitLogLocation());
    private final File bin = binIn(log);
    private final GradualFileDeleter deleter = new GradualFileDeleter(Duration.ofDays(30));
    private List<String> known = List.of();

    private CommitLogSmoother() {}

    /** Before the log is replayed, or the second names that the last run left would keep all of its space. */
    public static void forgetLastRun() {
        File bin = binIn(new File(DatabaseDescriptor.getCommitLogLocation()));
        if (bin.exists()) {
            bin.deleteRecursive();
        }
    }

    private static File binIn(File log) {
        return new File(log, "doomed");
    }

    static void tend() {
        CommitLogSmoother segments = new CommitLogSmoother();
        Executors.newSingleThreadScheduledExecutor(RpcThreads.named("bulk-segments"))
                .scheduleWithFixedDelay(segments::look, 0, BETWEEN_LOOKS.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Cassandra makes each segment while the one before is still being filled. */
    private void look() {
        String[] names = log.tryListNames((folder, name) -> CommitLogDescriptor.isValid(name));
        List<String> present =
                names == null ? known : Arrays.stream(names).sorted().toList();
        List<Path> fresh = present.stream()
                .filter(name -> !known.contains(name))
                .map(log.toPath()::resolve)
                .toList();
        known = present;
        fresh.forEach(segment -> deleter.expect(segment, bin.toPath()));
        if (!fresh.isEmpty()) {
            findPages(fresh.get(fresh.size() - 1));
        }
    }

    private static void findPages(Path segment) {
        try (FileChannel file = FileChannel.open(segment)) {
            for (long offset = 0; offset < file.size(); offset += PIECE_BYTES) {
                LinuxCalls.cache(file, offset, PIECE_BYTES);
                LockSupport.parkNanos(BETWEEN_PIECES.toNanos());
            }
        } catch (IOException gone) {
            // Then nobody will write to it.
        }
    }
}
