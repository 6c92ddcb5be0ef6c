package dev.decant.storage.disk;

import dev.decant.budget.Pools;
import dev.decant.os.ShortSlices;
import dev.decant.protocol.port.Unavailable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.rocksdb.RocksDBException;

/** The threads that wait for a node's disks, so that its loop never does. */
final class DiskThreads implements AutoCloseable {
    interface Chore<T> {
        T run() throws IOException, RocksDBException;
    }

    private static final int MOST_QUEUED = 16_384;
    private static final int FEW_KEYS = 32;

    private final Executor loop;
    private final ExecutorService readers;
    private final ExecutorService bulkReaders;
    private final ExecutorService chores = Pools.of("disk-chore", 8, MOST_QUEUED);

    DiskThreads(Executor loop, int cores) {
        this.loop = loop;
        // An SSD needs many reads at once, and a thread that waits for one takes no core.
        this.readers = Pools.of(
                task -> Pools.named("disk-read").newThread(ShortSlices.during(task)),
                Math.min(64, Math.max(16, 4 * cores)),
                MOST_QUEUED);
        this.bulkReaders =
                Pools.of("disk-bulk-read", Math.min(32, Math.max(FileLookups.MOST_THREADS, 2 * cores)), MOST_QUEUED);
    }

    Executor chores() {
        return chores;
    }

    /** A read of few keys never waits behind those of many, such as a backlog of another site brings. */
    <T> CompletableFuture<T> read(int keys, Supplier<CompletableFuture<T>> read) {
        try {
            return onLoop(CompletableFuture.supplyAsync(read, keys <= FEW_KEYS ? readers : bulkReaders)
                    .thenCompose(begun -> begun));
        } catch (RejectedExecutionException full) {
            return CompletableFuture.failedFuture(new Unavailable("too many reads wait for its disk", full));
        }
    }

    /** Takes a share of a read that is under way, perhaps late or never. */
    void help(Runnable share) {
        try {
            bulkReaders.execute(share);
        } catch (RejectedExecutionException full) {
            // The thread that asked goes on alone.
        }
    }

    /** Runs once {@code earlier} has ended, in whichever way. Its future completes off the loop. */
    <T> CompletableFuture<T> after(CompletableFuture<?> earlier, Chore<T> chore) {
        return earlier.handleAsync(
                (result, failure) -> {
                    try {
                        return chore.run();
                    } catch (IOException | UncheckedIOException | RocksDBException e) {
                        throw Failures.of(e);
                    }
                },
                chores);
    }

    <T> CompletableFuture<T> onLoop(CompletableFuture<T> elsewhere) {
        return Pools.handOver(elsewhere, loop);
    }

    @Override
    public void close() {
        readers.shutdown();
        chores.shutdown();
    }
}
