package dev.decant.storage.disk;

import dev.decant.protocol.support.Async;
import dev.decant.store.port.Disk;
import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.DiskSnapshot;
import dev.decant.store.port.FileImages;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** One opening of a replica's folder. */
final class RocksDisk implements Disk {
    /** Looking up more keys than these would hold up the loop, even in memory. */
    private static final int MOST_KEYS_ON_THE_LOOP = 256;

    /** The same for the catalog, whose large lookups no client waits for. */
    private static final int MOST_LINES_ON_THE_LOOP = 8;

    /** With documents of 1 KB they take under a hundredth of the heap. */
    private static final int RECENT_KEYS =
            (int) Long.highestOneBit(Math.min(2048, Runtime.getRuntime().maxMemory() >> 17));

    private final Database database;
    private final Proof proof;
    private final boolean isRefuted;
    private final Optional<byte[]> noteAtOpening;
    private final DiskThreads threads;
    private final DiskActivity activity;
    private final boolean hasTables;
    private final SyncWriter writer;
    private final FileLookups lookups;
    private final Staging staging;
    private final SpaceReclaimer reclaimer;
    private final FileEraser eraser;
    private final SmallFiles smallFiles;
    private final Scrubber scrubber;
    private final CalmFlush calmFlush;
    private final WarmFlush warmFlush;
    private final FileWatch watch;
    private final RecentValues recent = new RecentValues(RECENT_KEYS);
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private volatile boolean isClosing;
    private volatile long usedBytes;

    RocksDisk(Database database, Proof proof, DiskThreads threads, Room room, DiskActivity activity)
            throws IOException {
        this.database = database;
        this.proof = proof;
        this.noteAtOpening = proof.note();
        this.isRefuted = proof.isRefuted();
        this.threads = threads;
        this.activity = activity;
        this.hasTables = !database.profile().hasLines();
        this.writer = new SyncWriter(database, proof, room, activity);
        this.lookups = new FileLookups(database, writer, threads, activity);
        this.staging = new Staging(database, writer, threads.chores(), activity);
        this.reclaimer = new SpaceReclaimer(database, writer);
        this.smallFiles = new SmallFiles(database, SmallFiles.MANY);
        this.eraser = new FileEraser(database, writer);
        Async.detach(closed.thenRun(eraser::failAll));
        this.scrubber = new Scrubber(database);
        this.calmFlush = new CalmFlush(database);
        this.warmFlush = new WarmFlush(database);
        this.watch = new FileWatch(database, writer);
        writer.start();
    }

    @Override
    public CompletableFuture<List<Optional<byte[]>>> get(Column column, List<byte[]> keys) {
        List<Optional<byte[]>> values = new ArrayList<>(keys.size());
        List<RecentValues.Entry> entries = new ArrayList<>();
        boolean isAnswered;
        boolean isFew = keys.size() <= (hasTables ? MOST_KEYS_ON_THE_LOOP : MOST_LINES_ON_THE_LOOP);
        if (column == Column.ROWS && isFew) {
            keys.forEach(key -> entries.add(recent.lookUp(key)));
        }
        try {
            isAnswered = isFew && database.use(rocks -> getFromMemory(rocks, column, keys, entries, values));
        } catch (DiskFailure failure) {
            return CompletableFuture.failedFuture(failure);
        }
        if (hasTables && column == Column.ROWS) {
            activity.lookedUp(keys.size(), isAnswered);
        }
        if (isAnswered) {
            return CompletableFuture.completedFuture(remember(entries, values));
        }
        return lookups.get(column, List.copyOf(keys)).thenApply(found -> remember(entries, found));
    }

    private List<Optional<byte[]>> remember(List<RecentValues.Entry> entries, List<Optional<byte[]>> values) {
        int found = 0;
        for (int i = 0; i < entries.size(); i++) {
            entries.get(i).fill(values.get(i));
            found += values.get(i).isPresent() ? 1 : 0;
        }
        warmFlush.countFound(found);
        return values;
    }

    /** False if any is not there, or a write is not counted yet, or has come between two of them, which might show only a part. */
    private boolean getFromMemory(
            RocksDB rocks,
            Column column,
            List<byte[]> keys,
            List<RecentValues.Entry> entries,
            List<Optional<byte[]>> values) {
        long sequence = keys.size() > 1 ? rocks.getLatestSequenceNumber() : 0;
        int asked = 0;
        org.rocksdb.Holder<byte[]> found = new org.rocksdb.Holder<>();
        for (int i = 0; i < keys.size(); i++) {
            if (!entries.isEmpty() && entries.get(i).isKnown()) {
                values.add(entries.get(i).value());
                continue;
            }
            asked++;
            if (!rocks.keyMayExist(database.handle(column), keys.get(i), found)) {
                values.add(Optional.empty());
            } else if (found.getValue() != null && found.getValue().length > 0) {
                values.add(Optional.of(found.getValue()));
            } else {
                // An empty value is also what RocksDB gives when a file's index is not in the cache.
                return false;
            }
        }
        return (asked <= 1 || sequence == rocks.getLatestSequenceNumber())
                && (asked == 0 || writer.whenCounted(rocks) == SyncWriter.COUNTED);
    }

    @Override
    public CompletableFuture<Void> write(DiskBatch batch) {
        List<DiskBatch.Change> changes = List.copyOf(batch.changes());
        long bytes = 0;
        int rows = 0;
        for (DiskBatch.Change change : changes) {
            if (change instanceof DiskBatch.Put put) {
                bytes += put.key().length + put.value().length;
                rows += hasTables && put.column() == Column.ROWS ? 1 : 0;
            }
        }
        warmFlush.countWritten(rows);
        Runnable end = recent.beginWrite(changes);
        return threads.onLoop(writer.write(out -> addAll(changes, out), bytes, rows > 0))
                .thenRun(end);
    }

    private void addAll(List<DiskBatch.Change> changes, WriteBatch out) throws RocksDBException {
        for (DiskBatch.Change change : changes) {
            if (change instanceof DiskBatch.Put put) {
                out.put(database.handle(put.column()), put.key(), put.value());
            } else if (change instanceof DiskBatch.Delete delete) {
                out.delete(database.handle(delete.column()), delete.key());
            } else if (change instanceof DiskBatch.DeleteRange range
                    && Arrays.compareUnsigned(range.from(), range.to()) < 0) {
                out.deleteRange(database.handle(range.column()), range.from(), range.to());
            }
        }
    }

    @Override
    public DiskSnapshot snapshot() {
        return new RocksSnapshot(database, writer);
    }

    @Override
    public StagedFile stage(List<Disk.Entry> entries) {
        return staging.stage(entries);
    }

    @Override
    public FileImages images() {
        return new RocksImages(database, staging);
    }

    @Override
    public List<byte[]> writtenLatelyAmong(List<byte[]> keys) {
        return staging.bufferedAmong(keys);
    }

    @Override
    public CompletableFuture<Void> ingest(List<StagedFile> files) {
        Runnable end = recent.beginWideChange();
        return threads.onLoop(staging.ingest(files)).thenRun(end);
    }

    @Override
    public void reclaim(Column column, byte[] from, byte[] to) {
        try {
            reclaimer.add(new KeyRange(column, from, to));
        } catch (DiskFailure told) {
            // The replica hears of that anyway, and ordinary compaction gives the space back.
        }
    }

    @Override
    public CompletableFuture<Void> erase(List<Disk.Range> ranges) {
        return threads.onLoop(Async.call(() -> eraser.add(ranges.stream()
                .map(it -> new KeyRange(it.column(), it.from(), it.to()))
                .toList())));
    }

    @Override
    public long sizeOf(Column column, byte[] from, byte[] to) {
        return new KeyRange(column, from, to).bytesBeforeCompression(database);
    }

    @Override
    public long usedBytes() {
        return usedBytes;
    }

    /** Sets {@link #usedBytes}, and gives the write buffers' part of it. They stand for the write-ahead log, which has the same rows. */
    long measure() {
        long buffered = database.use(rocks -> rocks.getAggregatedLongProperty("rocksdb.cur-size-all-mem-tables"));
        usedBytes = buffered + database.use(rocks -> rocks.getAggregatedLongProperty("rocksdb.live-sst-files-size"));
        return buffered;
    }

    /** One thread calls it, twice a second. */
    void lookForStall() {
        writer.lookForStall();
        database.lookForHungRead();
    }

    @Override
    public void setShortHanded(boolean isShortHanded) {
        scrubber.setShortHanded(isShortHanded);
    }

    @Override
    public void vouch(byte[] note) {
        // Once it is closed, the proof may be that of the next opening.
        if (!isClosing) {
            proof.keep(note);
        }
    }

    @Override
    public boolean isRefuted() {
        return isRefuted;
    }

    @Override
    public Optional<byte[]> proof() {
        return noteAtOpening;
    }

    @Override
    public CompletableFuture<Void> close() {
        isClosing = true;
        Async.detach(writer.close().thenRun(() -> closed.complete(null)));
        return threads.onLoop(closed);
    }

    boolean isClosing() {
        return isClosing;
    }

    /** Unlike that of {@link #close}, this future does not need the loop. */
    CompletableFuture<Void> closed() {
        return closed;
    }

    Database database() {
        return database;
    }

    SpaceReclaimer reclaimer() {
        return reclaimer;
    }

    FileEraser eraser() {
        return eraser;
    }

    /** Whether it has to compact, to give space back or to erase. */
    boolean isTidying() {
        return reclaimer.isBusy() || eraser.isBusy();
    }

    SmallFiles smallFiles() {
        return smallFiles;
    }

    RecentValues recent() {
        return recent;
    }

    WarmFlush warmFlush() {
        return warmFlush;
    }

    CalmFlush calmFlush() {
        return calmFlush;
    }

    Scrubber scrubber() {
        return scrubber;
    }

    SyncWriter writer() {
        return writer;
    }

    FileWatch watch() {
        return watch;
    }
}
