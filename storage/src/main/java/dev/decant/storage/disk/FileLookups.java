package dev.decant.storage.disk;

import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.DiskSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.rocksdb.PerfContext;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDB;

/**
 * Looks up keys that are not all in memory, beside the loop. It does not use {@code multiGetAsList}, which takes a damaged block for a
 * missing key. Nor would that read in parallel: this build of RocksDB has no io_uring. Journal 4461.
 */
final class FileLookups {
    /** A lookup that took longer has waited for the device. One that the page cache answers is not worth another thread's wake-up. */
    static final long SLOW_NANOS = 60_000;

    /** The threads that one call may keep waiting for the device. More would queue before other clients' reads. */
    static final int MOST_THREADS = 8;

    /** RocksDB counts for each thread by itself, whichever database it reads. */
    private static final ThreadLocal<PerfContext> COUNTS = new ThreadLocal<>();

    private final Database database;
    private final SyncWriter writer;
    private final DiskThreads threads;
    private final DiskActivity activity;

    FileLookups(Database database, SyncWriter writer, DiskThreads threads, DiskActivity activity) {
        this.database = database;
        this.writer = writer;
        this.threads = threads;
        this.activity = activity;
    }

    /** All values are of one moment. The future completes on the loop. */
    CompletableFuture<List<Optional<byte[]>>> get(Column column, List<byte[]> keys) {
        if (keys.size() == 1) {
            return threads.read(
                    1, () -> CompletableFuture.completedFuture(List.of(counted(() -> getOne(column, keys.get(0))))));
        }
        return threads.read(keys.size(), () -> {
            DiskSnapshot moment = new RocksSnapshot(database, writer);
            return new Shared(keys, key -> counted(() -> moment.get(column, key)), threads::help)
                    .begin()
                    .whenComplete((values, failure) -> moment.close());
        });
    }

    /** One key needs no snapshot, whose taking and release each wait for the database's mutex. */
    private Optional<byte[]> getOne(Column column, byte[] key) {
        byte[] value = database.read(rocks -> rocks.get(database.handle(column), key));
        // The write that it shows may not be counted yet. If that has failed then so has the database.
        database.use(writer::whenCounted).exceptionally(failure -> null).join();
        database.requireUsable();
        return Optional.ofNullable(value);
    }

    private <T> T counted(Supplier<T> lookUp) {
        PerfContext counts = COUNTS.get() == null ? database.use(FileLookups::beginCounting) : COUNTS.get();
        long blocks = counts.getBlockReadCount();
        long guides = counts.getIndexBlockReadCount() + counts.getFilterBlockReadCount();
        T found = lookUp.get();
        blocks = counts.getBlockReadCount() - blocks;
        guides = counts.getIndexBlockReadCount() + counts.getFilterBlockReadCount() - guides;
        activity.readBlocks(blocks - guides, guides);
        return found;
    }

    private static PerfContext beginCounting(RocksDB rocks) {
        rocks.setPerfLevel(PerfLevel.ENABLE_COUNT);
        COUNTS.set(rocks.getPerfContext());
        return COUNTS.get();
    }

    /** One call's keys, which threads take one at a time. Each slow lookup asks for one more thread, and nobody waits for a helper to come. */
    static final class Shared {
        private final List<byte[]> keys;
        private final Function<byte[], Optional<byte[]>> lookUp;
        private final Consumer<Runnable> helpers;
        private final List<Optional<byte[]>> values;
        private final AtomicInteger next = new AtomicInteger();
        private final AtomicInteger found = new AtomicInteger();
        private final AtomicInteger threads = new AtomicInteger(1);
        private final CompletableFuture<List<Optional<byte[]>>> all = new CompletableFuture<>();

        Shared(List<byte[]> keys, Function<byte[], Optional<byte[]>> lookUp, Consumer<Runnable> helpers) {
            this.keys = keys;
            this.lookUp = lookUp;
            this.helpers = helpers;
            this.values = new ArrayList<>(Collections.nCopies(keys.size(), Optional.empty()));
        }

        /** The caller's thread works too, until no key is left to take. */
        CompletableFuture<List<Optional<byte[]>>> begin() {
            if (keys.isEmpty()) {
                all.complete(values);
            }
            work();
            return all;
        }

        private void work() {
            try {
                for (int i = next.getAndIncrement(); i < keys.size() && !all.isDone(); i = next.getAndIncrement()) {
                    long began = System.nanoTime();
                    values.set(i, lookUp.apply(keys.get(i)));
                    if (found.incrementAndGet() == keys.size()) {
                        all.complete(values);
                    } else if (System.nanoTime() - began > SLOW_NANOS
                            && next.get() < keys.size() - 1
                            && threads.incrementAndGet() <= MOST_THREADS) {
                        helpers.accept(this::work);
                    }
                }
            } catch (RuntimeException | Error e) {
                all.completeExceptionally(e);
            }
        }
    }
}
