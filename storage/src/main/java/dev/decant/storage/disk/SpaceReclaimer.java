package dev.decant.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.support.Async;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.Disk.Column;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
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

    /** A second deletion of ranges that were found empty. */
    private record Repeated(List<Deleted> ranges, long filesVersion, long sequence) {}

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
    private final Set<Deleted> stripped = new HashSet<>();

    /** They wait for older snapshots to end. A new deletion each time would always find the next snapshot in its way. */
    private final Map<Column, Repeated> heldUp = new EnumMap<>(Column.class);

    private long flushedUpTo = -1;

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
                            .toList());
        }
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

    private void dropWholeFiles(Column column, List<Deleted> ranges) {
        Repeated earlier = heldUp.get(column);
        if (earlier != null) {
            if (database.oldestSnapshot() < earlier.sequence) {
                return;
            }
            heldUp.remove(column);
            drop(column, earlier);
        }
        List<SstFileMetaData> files = ranges.isEmpty() ? List.of() : filesOf(column);
        ranges.stream()
                .filter(it -> files.stream().noneMatch(it.range::contains))
                .forEach(stripped::add);
        List<Deleted> large =
                ranges.stream().filter(it -> !stripped.contains(it)).toList();
        flushOnce(large);
        for (int first = 0; first < large.size(); first += RANGES_DROPPED_AT_ONCE) {
            Repeated deletion =
                    deleteAgain(column, large.subList(first, Math.min(large.size(), first + RANGES_DROPPED_AT_ONCE)));
            if (!awaitSnapshotsBefore(deletion.sequence)) {
                heldUp.put(column, deletion);
                return;
            }
            drop(column, deletion);
        }
    }

    /**
     * Else a lost log would undo the deletion, and all that came with it, but not bring the rows back. A flush for each try would
     * pile up files in a halted database, until RocksDB stops all writes.
     */
    private void flushOnce(List<Deleted> ranges) {
        if (ranges.stream().anyMatch(it -> it.sequence > flushedUpTo)) {
            flushedUpTo = database.use(RocksDB::getLatestSequenceNumber);
            database.flush();
        }
    }

    /** One that has rows again is left to compaction. */
    private Repeated deleteAgain(Column column, List<Deleted> ranges) {
        ColumnFamilyHandle handle = database.handle(column);
        // This look brings into memory what the writing thread's will read.
        List<Deleted> likely = emptyAmong(ranges);
        Repeated[] deletion = {new Repeated(List.of(), 0, 0)};
        writer.alone(rocks -> {
                    List<Deleted> empty = emptyAmong(likely);
                    if (!empty.isEmpty()) {
                        long filesVersion = rocks.getLongProperty(handle, FILES_VERSION);
                        writer.commit(rocks, batch -> {
                            for (Deleted it : empty) {
                                batch.deleteRange(handle, it.range.from(), it.range.to());
                            }
                        });
                        deletion[0] = new Repeated(empty, filesVersion, rocks.getLatestSequenceNumber());
                    }
                })
                .join();
        ranges.stream().filter(it -> !deletion[0].ranges.contains(it)).forEach(stripped::add);
        return deletion[0];
    }

    /**
     * Dropping a file takes no heed of what is in it, nor of snapshots. And the file may hold the very deletion, without which
     * older rows would come back. So files are dropped only once every snapshot sees a second deletion, and while that is in
     * no file, and newer than all of them. Else the next round tries again.
     */
    private void drop(Column column, Repeated deletion) {
        if (deletion.ranges.isEmpty()) {
            return;
        }
        ColumnFamilyHandle handle = database.handle(column);
        List<byte[]> bounds = deletion.ranges.stream()
                .flatMap(it -> Stream.of(it.range.from(), it.range.to()))
                .toList();
        AtomicBoolean hasDroppedAll = new AtomicBoolean();
        // The files are unlinked by this thread, afterwards, so that writers do not wait for that.
        database.run(RocksDB::disableFileDeletions);
        Set<Path> dropped = pathsOf(column);
        writer.alone(rocks -> {
                    // RocksDB passes over the files that a compaction reads, which may yet be aborted.
                    boolean wasCompacting = database.runningCompactions() > 0;
                    if (rocks.getLongProperty(handle, FILES_VERSION) == deletion.filesVersion) {
                        rocks.deleteFilesInRanges(handle, bounds, false);
                        hasDroppedAll.set(!wasCompacting && database.runningCompactions() == 0);
                    }
                })
                .join();
        dropped.removeAll(pathsOf(column));
        database.deletes().hold(dropped);
        database.run(RocksDB::enableFileDeletions);
        if (hasDroppedAll.get()) {
            stripped.addAll(deletion.ranges);
        }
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

    private List<Deleted> emptyAmong(List<Deleted> ranges) {
        return ranges.stream().filter(it -> hasNoRows(it.range)).toList();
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

    private Set<Path> pathsOf(Column column) {
        return filesOf(column).stream()
                .map(it -> database.folder().resolve(Path.of(it.fileName()).getFileName()))
                .collect(Collectors.toCollection(HashSet::new));
    }

    private void forget(List<Deleted> done) {
        done.forEach(waiting::remove);
        done.forEach(stripped::remove);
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
