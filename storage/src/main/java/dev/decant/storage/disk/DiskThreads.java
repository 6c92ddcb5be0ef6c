package dev.decant.storage.disk;

import dev.decant.budget.Pools;
import dev.decant.os.ShortSlices;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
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
                Math.min(64, 4 * cores),
                MOST_QUEUED);
        this.bulkReaders = Pools.of("disk-bulk-read", Math.min(32, 2 * cores), MOST_QUEUED);
    }

    Executor chores() {
        return chores;
    }

    /** A read of few keys never waits behind those of many, such as a backlog of another site brings. */
    <T> CompletableFuture<T> read(int keys, Supplier<T> read) {
        return Pools.call(keys <= FEW_KEYS ? readers : bulkReaders, read, loop);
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
