package dev.decant.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.support.Async;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.Disk.Column;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileMetaData;

/**
 * Gives back the space of one database's deleted ranges. Files that lie wholly inside one are dropped unread. Those at its
 * edges must be written again, so ranges that are near each other go together, and wait until that is worth it. The ranges
 * are kept in the database, so that a restart forgets none.
 */
final class SpaceReclaimer {
    /** @param sequence snapshots from before this may still need its rows */
    private record Deleted(KeyRange range, byte[] key, long sequence, long sinceNanos) {}

    /** As it is stored. */
    public record Stored(
            @Tag(1) String column,
            @Tag(2) byte[] from,
            @Tag(3) byte[] to) {}

    private static final String PREFIX = "reclaim ";
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(10);
    private static final long LEAST_GAIN_BYTES = 64 << 10;
    private static final int MOST_BYTES_READ_FOR_ONE_GAINED = 10;

    /** Writers wait while ranges are checked and their files dropped. */
    private static final int RANGES_DROPPED_AT_ONCE = 8;

    private static final Duration WAIT_FOR_SNAPSHOTS = Duration.ofMillis(500);

    /** It rises with each new write buffer, flush, ingest and compaction. */
    private static final String FILES_VERSION = "rocksdb.current-super-version-number";

    /** Beyond these, ranges are left to ordinary compaction. */
    private static final int MOST_RANGES = 20_000;

    private final Database database;
    private final SyncWriter writer;
    private final Set<Deleted> waiting = ConcurrentHashMap.newKeySet();
    private volatile Set<Deleted> notWorthIt = Set.of();

    /** Those whose whole files have been dropped. */
    private volatile Set<Deleted> stripped = Set.of();

    SpaceReclaimer(Database database, SyncWriter writer) {
        this.database = database;
        this.writer = writer;
        database.run(rocks -> {
            try (RocksIterator own = rocks.newIterator(database.own())) {
                for (own.seek(PREFIX.getBytes(UTF_8));
                        own.isValid() && new String(own.key(), UTF_8).startsWith(PREFIX);
                        own.next()) {
                    Stored stored = Tagged.decode(Stored.class, own.value());
                    KeyRange range = new KeyRange(Column.valueOf(stored.column), stored.from, stored.to);
                    waiting.add(new Deleted(range, own.key(), 0, System.nanoTime()));
                }
                own.status();
            }
        });
    }

    void add(KeyRange range) {
        if (range.isEmpty() || waiting.size() >= MOST_RANGES) {
            return;
        }
        byte[] key = (PREFIX + UUID.randomUUID()).getBytes(UTF_8);
        byte[] value = Tagged.encode(new Stored(range.column().name(), range.from(), range.to()));
        long sequence = database.use(RocksDB::getLatestSequenceNumber);
        writer.writeWithNext(batch -> batch.put(database.own(), key, value));
        waiting.add(new Deleted(range, key, sequence, System.nanoTime()));
    }

    /** Whether it has ranges that it has neither given back nor put off. */
    boolean isBusy() {
        return !notWorthIt.containsAll(waiting);
    }

    /** Whether a range has waited as long as any may. */
    boolean hasDue() {
        return waiting.stream().anyMatch(SpaceReclaimer::isDue);
    }

    /**
     * Blocks while it compacts. One thread calls it, every second or so.
     *
     * @param isPatient has it wait until a range is due. During a batch, the same files would else be written again after every few purges
     */
    void reclaim(BooleanSupplier isHeld, boolean isPatient) {
        writer.hurry();
        if (waiting.isEmpty() || isHeld.getAsBoolean() || (isPatient && !hasDue())) {
            return;
        }
        // The ranges are listed first, so that a snapshot which is taken meanwhile is later than all of them.
        List<Deleted> all = List.copyOf(waiting);
        long oldestSnapshot = database.oldestSnapshot();
        List<Deleted> free = all.stream()
                .filter(it -> it.sequence <= oldestSnapshot)
                .sorted(Comparator.comparing(it -> it.range.from(), Arrays::compareUnsigned))
                .toList();
        for (Column column : Column.values()) {
            dropWholeFiles(
                    column,
                    free.stream()
                            .filter(it -> it.range.column() == column && !stripped.contains(it))
                            .map(Deleted::range)
                            .toList());
        }
        stripped = new HashSet<>(free);
        if (notWorthIt.containsAll(free) && free.stream().noneMatch(SpaceReclaimer::isDue)) {
            return;
        }
        Set<Deleted> left = new HashSet<>();
        for (Column column : Column.values()) {
            List<Deleted> ofColumn =
                    free.stream().filter(it -> it.range.column() == column).toList();

            // Only once, since writers wait while thousands of files are listed.
            List<SstFileMetaData> files = ofColumn.isEmpty() ? List.of() : filesOf(column);
            for (List<Deleted> near : gather(ofColumn)) {
                if (!isWorthCompacting(near, files)) {
                    left.addAll(near);
                } else if (!isHeld.getAsBoolean() && spanOf(near).compact(database)) {
                    forget(near);
                }
            }
        }
        notWorthIt = left;
    }

    private void dropWholeFiles(Column column, List<KeyRange> ranges) {
        List<SstFileMetaData> files = ranges.isEmpty() ? List.of() : filesOf(column);
        List<KeyRange> large = ranges.stream()
                .filter(it -> files.stream().anyMatch(it::contains))
                .toList();
        if (large.isEmpty()) {
            return;
        }
        // Else a lost log would undo the deletion, and all that came with it, but not bring the rows back.
        database.flush();
        for (int first = 0; first < large.size(); first += RANGES_DROPPED_AT_ONCE) {
            // This look brings into memory what the writing thread's will read.
            List<KeyRange> some = large.subList(first, Math.min(large.size(), first + RANGES_DROPPED_AT_ONCE)).stream()
                    .filter(this::hasNoRows)
                    .toList();
            if (!dropIfEmpty(database.handle(column), some)) {
                return;
            }
        }
    }

    /**
     * Dropping a file takes no heed of what is in it, nor of snapshots. And the file may hold the very deletion, without which
     * older rows would come back. So an empty range is deleted again, and its files are dropped only while that deletion is in
     * no file, and newer than all of them, and every snapshot sees it. Else they are left to compaction.
     *
     * @return false if a snapshot is in the way
     */
    private boolean dropIfEmpty(ColumnFamilyHandle handle, List<KeyRange> ranges) {
        var deletion = new Object() {
            List<KeyRange> empty = List.of();
            long filesVersion;
            long sequence;
        };
        writer.alone(rocks -> {
                    deletion.empty = ranges.stream().filter(this::hasNoRows).toList();
                    if (!deletion.empty.isEmpty()) {
                        deletion.filesVersion = rocks.getLongProperty(handle, FILES_VERSION);
                        writer.commit(rocks, batch -> {
                            for (KeyRange range : deletion.empty) {
                                batch.deleteRange(handle, range.from(), range.to());
                            }
                        });
                        deletion.sequence = rocks.getLatestSequenceNumber();
                    }
                })
                .join();
        if (!awaitSnapshotsBefore(deletion.sequence)) {
            return false;
        }
        List<byte[]> bounds = deletion.empty.stream()
                .flatMap(it -> Stream.of(it.from(), it.to()))
                .toList();
        // The files are unlinked by this thread, afterwards, so that writers do not wait for that.
        database.run(RocksDB::disableFileDeletions);
        writer.alone(rocks -> {
                    if (!bounds.isEmpty() && rocks.getLongProperty(handle, FILES_VERSION) == deletion.filesVersion) {
                        rocks.deleteFilesInRanges(handle, bounds, false);
                    }
                })
                .join();
        database.run(RocksDB::enableFileDeletions);
        return true;
    }

    /** Only as long as those of requests last. False if one is left. */
    private boolean awaitSnapshotsBefore(long sequence) {
        long began = System.nanoTime();
        while (database.oldestSnapshot() < sequence) {
            if (System.nanoTime() - began > WAIT_FOR_SNAPSHOTS.toNanos()) {
                return false;
            }
            LockSupport.parkNanos(WAIT_FOR_SNAPSHOTS.toNanos() / 100);
        }
        return true;
    }

    private boolean hasNoRows(KeyRange range) {
        AtomicBoolean found = new AtomicBoolean();
        range.scan(database, null, (key, value) -> found.getAndSet(true));
        return !found.get();
    }

    /** Ranges with less than a file between them would have the same file written again. */
    private List<List<Deleted>> gather(List<Deleted> inOrder) {
        List<List<Deleted>> groups = new ArrayList<>();
        KeyRange last = null;
        for (Deleted next : inOrder) {
            if (last == null
                    || new KeyRange(last.column(), last.to(), next.range.from()).storedBytes(database)
                            > RocksEngine.FILE_BYTES) {
                groups.add(new ArrayList<>());
            }
            groups.get(groups.size() - 1).add(next);
            last = next.range;
        }
        return groups;
    }

    private boolean isWorthCompacting(List<Deleted> near, List<SstFileMetaData> files) {
        if (near.stream().anyMatch(SpaceReclaimer::isDue)) {
            return true;
        }
        KeyRange span = spanOf(near);
        long gain =
                near.stream().mapToLong(it -> it.range.storedBytes(database)).sum();
        return gain >= LEAST_GAIN_BYTES
                && gain * MOST_BYTES_READ_FOR_ONE_GAINED
                        >= files.stream()
                                .filter(span::overlaps)
                                .mapToLong(SstFileMetaData::size)
                                .sum();
    }

    private static boolean isDue(Deleted deleted) {
        return System.nanoTime() - deleted.sinceNanos > LONGEST_WAIT.toNanos();
    }

    private static KeyRange spanOf(List<Deleted> inOrder) {
        KeyRange first = inOrder.get(0).range;
        byte[] to = inOrder.stream()
                .map(it -> it.range.to())
                .max(Arrays::compareUnsigned)
                .orElseThrow();
        return new KeyRange(first.column(), first.from(), to);
    }

    private List<SstFileMetaData> filesOf(Column column) {
        return database.use(rocks -> rocks.getColumnFamilyMetaData(database.handle(column)).levels().stream()
                .flatMap(level -> level.files().stream())
                .toList());
    }

    private void forget(List<Deleted> done) {
        done.forEach(waiting::remove);
        Async.detach(writer.write(
                batch -> {
                    for (Deleted deleted : done) {
                        batch.delete(database.own(), deleted.key);
                    }
                },
                0,
                false));
    }
}
