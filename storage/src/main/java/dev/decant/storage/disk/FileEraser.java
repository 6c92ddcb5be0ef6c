package dev.decant.storage.disk;

import java.lang.reflect.Constructor;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.MutableDBOptions;

/**
 * Rids one database's folder of what has been deleted. That lies in files of rows until they are compacted, in the write-ahead log
 * until a flush, and in the MANIFEST, which names the first and last key of every file that there has been.
 */
final class FileEraser {
    /** @param sequence snapshots from before this may still need what is to go */
    private record Request(List<KeyRange> ranges, long sequence, CompletableFuture<Void> done) {}

    private final Database database;
    private final SyncWriter writer;
    private final Queue<Request> waiting = new ConcurrentLinkedQueue<>();

    /** Those that wait only until RocksDB has deleted the files that it no longer needs, out of {@link #suspects}. */
    private List<Request> rewritten = List.of();

    private Set<String> suspects = Set.of();

    FileEraser(Database database, SyncWriter writer) {
        this.database = database;
        this.writer = writer;
    }

    CompletableFuture<Void> add(List<KeyRange> ranges) {
        Request request =
                new Request(ranges, database.use(rocks -> rocks.getLatestSequenceNumber()), new CompletableFuture<>());
        waiting.add(request);
        return request.done;
    }

    boolean isBusy() {
        return !waiting.isEmpty();
    }

    /** Once the database is closed. */
    void failAll() {
        waiting.forEach(it -> it.done.completeExceptionally(Failures.passing(database.folder() + " is closed")));
    }

    /** Blocks while it compacts. One thread calls it, every second or so. */
    void work(BooleanSupplier isHeld) {
        if (rewritten.isEmpty() && !waiting.isEmpty() && !isHeld.getAsBoolean()) {
            // They are listed first, so that a snapshot which is taken meanwhile is later than all of them.
            List<Request> all = List.copyOf(waiting);
            long oldestSnapshot = database.oldestSnapshot();
            List<Request> free =
                    all.stream().filter(it -> it.sequence <= oldestSnapshot).toList();
            rewritten = !free.isEmpty() && rewrite(free) ? free : List.of();
        }
        if (!rewritten.isEmpty() && areSuspectsGone()) {
            database.deletes().dropAll();
            waiting.removeAll(rewritten);
            rewritten.forEach(it -> it.done.complete(null));
            rewritten = List.of();
        }
    }

    private boolean rewrite(List<Request> requests) {
        Set<String> logs = filesLike("[0-9]+\\.log");
        flush();
        Set<KeyRange> ranges = new TreeSet<>(Comparator.comparing(KeyRange::column)
                .thenComparing(KeyRange::from, Arrays::compareUnsigned)
                .thenComparing(KeyRange::to, Arrays::compareUnsigned));
        requests.forEach(it -> ranges.addAll(it.ranges));
        // One that is running keeps what the snapshots of its beginning needed, in files that pass for rewritten ones.
        BottommostLevelCompaction lastLevel = database.runningCompactions() > 0
                ? BottommostLevelCompaction.kForce
                : BottommostLevelCompaction.kForceOptimized;
        if (!ranges.stream().allMatch(it -> it.compact(database, lastLevel)) || !beginNewManifest()) {
            return false;
        }
        suspects = filesLike("[0-9]+\\.sst|MANIFEST-[0-9]+");
        suspects.addAll(logs);
        return true;
    }

    /** After a write, since a flush of nothing neither ends the log nor adds to the MANIFEST. */
    private void flush() {
        writer.write(batch -> {}, 0, false).join();
        database.flush();
    }

    /** RocksDB begins one only when the last is too large. */
    private boolean beginNewManifest() {
        long before =
                database.use(rocks -> ManifestEnd.syncedIn(database.folder())).number();
        limitManifest(1, 0);
        flush();
        limitManifest(RocksEngine.MANIFEST_BYTES, RocksEngine.MANIFEST_GROWTH_PERCENT);
        return database.use(rocks -> ManifestEnd.syncedIn(database.folder())).number() > before;
    }

    /** RocksDB can change these two options while it runs, but its builder for Java does not know them. */
    private void limitManifest(long bytes, int growthPercent) {
        try {
            Constructor<MutableDBOptions> raw =
                    MutableDBOptions.class.getDeclaredConstructor(String[].class, String[].class);
            raw.setAccessible(true);
            MutableDBOptions options = raw.newInstance(
                    new String[] {"max_manifest_file_size", "max_manifest_space_amp_pct"},
                    new String[] {String.valueOf(bytes), String.valueOf(growthPercent)});
            database.run(rocks -> rocks.setDBOptions(options));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this RocksDB has another MutableDBOptions", e);
        }
    }

    private boolean areSuspectsGone() {
        Set<String> left = filesLike(".*");
        left.retainAll(suspects);
        database.use(rocks -> rocks.getLiveFiles(false).files).forEach(path -> left.remove(path.substring(1)));
        return left.isEmpty();
    }

    private Set<String> filesLike(String pattern) {
        return database.use(rocks -> Folders.names(database.folder())).stream()
                .filter(it -> it.matches(pattern))
                .collect(Collectors.toCollection(HashSet::new));
    }
}
