package dev.decant.sim.nodes;

import dev.decant.protocol.support.Async;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.DiskSnapshot;
import dev.decant.store.port.FileImages;
import dev.decant.store.port.StoreLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One opening of a folder. */
final class SimulatedDisk implements Disk {
    private static final int LONGEST_NOTE = 128;
    private static final int LARGE_BYTES = StoreLimits.STANDARD.apartBytes();
    private static final long PAGES_AT_ONCE = 2;
    private static final double CACHE_MISSES = 0.1;

    private record Unsynced(List<DiskBatch.Change> changes, CompletableFuture<Void> done) {}

    private final Drive drive;
    private final Folder folder;
    private final SimulatedWorkers workers;
    private final Consumer<DiskFailure> onFailure;
    private final Optional<byte[]> proof;
    private final boolean isRefuted;
    private final Deque<Unsynced> unsynced = new ArrayDeque<>();
    private CompletableFuture<Void> lastWrite = Async.done();
    private @Nullable DiskFailure failure;
    private boolean isClosed;

    SimulatedDisk(Drive drive, Folder folder, SimulatedWorkers workers, Consumer<DiskFailure> onFailure) {
        this.drive = drive;
        this.folder = folder;
        this.workers = workers;
        this.onFailure = onFailure;
        proof = Optional.ofNullable(folder.proof)
                .filter(it -> it.syncs() <= folder.image().syncs())
                .map(Folder.Proof::note);
        isRefuted = folder.proof != null && proof.isEmpty();
        folder.proof = null;
        proof.ifPresent(this::count);
    }

    @Override
    public CompletableFuture<List<Optional<byte[]>>> get(Column column, List<byte[]> keys) {
        DiskImage atCall = folder.image();
        CompletableFuture<DiskImage> read = new CompletableFuture<>();
        if (drive.backend.random().chance(CACHE_MISSES)) {
            boolean isEarly = drive.backend.random().chance(0.5);
            workers.later(drive.latency(), () -> read.complete(isEarly ? atCall : folder.image()));
        } else {
            read.complete(atCall);
        }
        return read.thenApply(image -> {
            expectSound();
            List<Optional<byte[]>> values = new ArrayList<>(keys.size());
            keys.forEach(key -> values.add(image.get(column, key)));
            return values;
        });
    }

    @Override
    public CompletableFuture<Void> write(DiskBatch batch) {
        return Async.call(() -> {
            expectSound();
            lastWrite = new CompletableFuture<>();
            unsynced.add(new Unsynced(List.copyOf(batch.changes()), lastWrite));
            if (unsynced.size() == 1) {
                workers.later(drive.latency(), this::sync);
            }
            return lastWrite;
        });
    }

    private void sync() {
        if (failure != null || folder.isDamaged || drive.isFull()) {
            DiskFailure cause = fail();
            List<Unsynced> failed = List.copyOf(unsynced);
            keepSomeUnsynced();
            failed.forEach(write -> write.done.completeExceptionally(cause));
            return;
        }
        Unsynced write = unsynced.remove();
        folder.sync(write.changes);
        if (folder.proof != null) {
            count(folder.proof.note());
        }
        if (!unsynced.isEmpty()) {
            workers.later(drive.latency(), this::sync);
        }
        // Reads show the write from now on, and its caller may hear of it much later.
        long hitch = drive.backend.hitch();
        if (hitch == 0) {
            write.done.complete(null);
        } else {
            workers.later(hitch, () -> write.done.complete(null));
        }
    }

    void keepSomeUnsynced() {
        while (!unsynced.isEmpty()
                && !folder.isDamaged
                && drive.backend.random().chance(0.5)) {
            folder.sync(unsynced.remove().changes);
        }
        unsynced.clear();
    }

    void notice() {
        workers.later(drive.latency(), () -> {
            if (!isClosed && failure == null) {
                onFailure.accept(fail());
            }
        });
    }

    @Override
    public DiskSnapshot snapshot() {
        return new Snapshot(folder.image());
    }

    @Override
    public StagedFile stage(List<Entry> entries) {
        workers.expectOffTheLoop();
        expectSound();
        expectAscending(entries);
        if (drive.isFull()) {
            throw fail();
        }
        return new File(new ArrayList<>(entries));
    }

    @Override
    public FileImages images() {
        return new FaultyImages(Disk.super.images(), drive);
    }

    @Override
    public CompletableFuture<Void> ingest(List<StagedFile> files) {
        drive.countIngest();
        if (drive.has(FileMishap.INGEST_LOST)) {
            return write(new DiskBatch());
        }
        List<Entry> all = files.stream()
                .map(file -> ((File) file).entries)
                .flatMap(List::stream)
                .sorted(Comparator.comparing(Entry::key, Arrays::compareUnsigned))
                .toList();
        expectAscending(all);
        DiskBatch batch = new DiskBatch();
        all.forEach(entry -> batch.put(Column.ROWS, entry.key(), entry.value()));
        // A receiver that sees none of a file notices that in any case, so it is the second entry that suffers.
        all.stream().skip(1).findFirst().ifPresent(it -> spoil(it, batch));
        return write(batch);
    }

    private void spoil(Entry ingested, DiskBatch batch) {
        if (drive.has(FileMishap.INGEST_HIDES_ROW) || drive.has(FileMishap.INGEST_ALTERS_KEY)) {
            batch.delete(Column.ROWS, ingested.key());
        }
        if (drive.has(FileMishap.INGEST_ALTERS_KEY)) {
            batch.put(Column.ROWS, withLastBitFlipped(ingested.key()), ingested.value());
        }
        if (drive.has(FileMishap.INGEST_ALTERS_DOCUMENT)) {
            batch.put(Column.ROWS, ingested.key(), withLastBitFlipped(ingested.value()));
        }
    }

    private static byte[] withLastBitFlipped(byte[] bytes) {
        byte[] altered = bytes.clone();
        altered[altered.length - 1] ^= 1;
        return altered;
    }

    @Override
    public CompletableFuture<Void> erase(List<Disk.Range> ranges) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void reclaim(Column column, byte[] from, byte[] to) {}

    @Override
    public long usedBytes() {
        return drive.folderBytes;
    }

    @Override
    public long sizeOf(Column column, byte[] from, byte[] to) {
        workers.expectOffTheLoop();
        long[] bytes = {0};
        folder.image().scan(column, from, to, (key, value) -> {
            bytes[0] += key.length + value.length;
            return true;
        });
        return bytes[0];
    }

    @Override
    public void vouch(byte[] note) {
        if (note.length > LONGEST_NOTE) {
            throw new IllegalArgumentException("a note of " + note.length + " bytes");
        }
        if (equals(folder.opening)) {
            count(note);
            drive.watcher.mayVoteAnew(folder);
        }
    }

    @Override
    public boolean isRefuted() {
        return isRefuted;
    }

    @Override
    public Optional<byte[]> proof() {
        return proof;
    }

    @Override
    public CompletableFuture<Void> close() {
        isClosed = true;
        CompletableFuture<Void> closed = new CompletableFuture<>();
        Async.whenEnded(
                lastWrite,
                (done, failed) -> workers.later(drive.latency(), () -> {
                    if (equals(folder.opening)) {
                        folder.opening = null;
                    }
                    closed.complete(null);
                }));
        return closed;
    }

    private void count(byte[] note) {
        folder.proof = new Folder.Proof(note, folder.image().syncs());
    }

    private DiskFailure fail() {
        if (failure == null) {
            failure = folder.isDamaged
                    ? folder.failure(DiskFailure.Kind.DAMAGED, "is damaged")
                    : folder.failure(DiskFailure.Kind.PASSING, "is on a full disk");
        }
        return failure;
    }

    private void expectSound() {
        if (isClosed) {
            throw folder.failure(DiskFailure.Kind.PASSING, "is closed");
        } else if (failure != null || folder.isDamaged) {
            throw fail();
        }
    }

    private static void expectAscending(List<Entry> entries) {
        for (int i = 1; i < entries.size(); i++) {
            if (Arrays.compareUnsigned(entries.get(i - 1).key(), entries.get(i).key()) >= 0) {
                throw new IllegalArgumentException("files whose keys overlap, or are out of order");
            }
        }
    }

    private record File(List<Entry> entries) implements StagedFile {
        File {
            if (entries.isEmpty()) {
                throw new IllegalArgumentException("an empty file");
            }
        }

        @Override
        public void discard() {
            entries.clear();
        }
    }

    private final class Snapshot implements DiskSnapshot {
        private @Nullable DiskImage image;
        private boolean isVisiting;

        Snapshot(DiskImage image) {
            this.image = image;
        }

        @Override
        public Optional<byte[]> get(Column column, byte[] key) {
            Optional<byte[]> value = open().get(column, key);
            value.filter(it -> !isVisiting && column == Column.ROWS && it.length >= LARGE_BYTES)
                    .ifPresent(this::expectRoomFor);
            return value;
        }

        /** A step stops loading once it has two pages. The row that crosses the line may pass it, and so may one that has grown since it was sized. */
        private void expectRoomFor(byte[] value) {
            if (workers.loaded(value.length) > PAGES_AT_ONCE * StoreLimits.STANDARD.pageBytes()) {
                throw new IllegalStateException(drive + " loads more than " + PAGES_AT_ONCE + " pages of rows at once");
            }
        }

        @Override
        public void scan(Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
            // A clone reads to the end of the disk, and belongs to no move.
            boolean isOfOneShard = column == Column.ROWS && from.length > 0 && from[0] == to[0];
            open().scan(column, from, to, (key, value) -> {
                if (isOfOneShard) {
                    drive.backend.scanned(key, workers.site());
                }
                return visit(visitor, key, value);
            });
        }

        @Override
        public void scanDown(Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
            open().scanDown(column, from, to, (key, value) -> visit(visitor, key, value));
        }

        /** What a scan looks up does not count, as a digest keeps none of it. */
        private boolean visit(BiPredicate<byte[], byte[]> visitor, byte[] key, byte[] value) {
            boolean isNested = isVisiting;
            isVisiting = true;
            try {
                return visitor.test(key, value);
            } finally {
                isVisiting = isNested;
            }
        }

        @Override
        public void close() {
            image = null;
        }

        private DiskImage open() {
            workers.expectOffTheLoop();
            expectSound();
            if (image == null) {
                throw folder.failure(DiskFailure.Kind.PASSING, "has closed this snapshot");
            }
            return image;
        }
    }
}
