package dev.decant.store.replica;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.archive.Block;
import dev.decant.store.archive.BlockReader;
import dev.decant.store.port.Buckets;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.DiskSnapshot;
import dev.decant.store.port.FileImages;
import dev.decant.store.port.Workers;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The disk of an {@link Archive}'s replica. Reads show the rows of its blocks too, and whatever ends a range of rows ends its blocks. */
final class ArchiveDisk implements Disk, BlockReader.Listener {
    private static final Duration BETWEEN_EVENTS = Duration.ofSeconds(10);

    private final Disk disk;
    private final ReplicaContext context;
    private final BlockReader reader;
    private Consumer<String> onDeleted = object -> {};
    private BiConsumer<Block, Unavailable> onFailed = (block, failure) -> {};
    private long quietUntil;

    ArchiveDisk(Disk disk, ReplicaContext context) {
        this.disk = disk;
        this.context = context;
        this.quietUntil = context.ports().loop().nanos();
        Buckets buckets = context.ports().buckets();
        String bucket = context.roster().group().bucket();
        Workers workers = context.ports().workers();
        BlockReader.Source source = new BlockReader.Source() {
            @Override
            public Supplier<Optional<byte[]>> fetch(String name, long offset, int length) {
                return buckets.named(bucket).fetch(name, offset, length);
            }

            @Override
            public void hold(long bytes) {
                workers.hold(bytes);
            }

            @Override
            public boolean tryToHold(long bytes) {
                return workers.tryToHold(bytes);
            }
        };
        this.reader = new BlockReader(source, buckets.compressor(), this);
    }

    BlockReader reader() {
        return reader;
    }

    /** Nobody is served from a folder that was set aside, so what a purge has deleted of it is simply gone. */
    BlockReader readerOfRemains() {
        return reader.telling(new BlockReader.Listener() {
            @Override
            public void failed(Block block, Unavailable failure) {
                ArchiveDisk.this.failed(block, failure);
            }

            @Override
            public boolean foundDeleted(String object) {
                return true;
            }
        });
    }

    void whenFoundDeleted(Consumer<String> listener) {
        onDeleted = listener;
    }

    void whenAReadFails(BiConsumer<Block, Unavailable> listener) {
        onFailed = listener;
    }

    @Override
    public void failed(Block block, Unavailable failure) {
        ProtocolLoop loop = context.ports().loop();
        loop.execute(() -> {
            onFailed.accept(block, failure);
            if (loop.nanos() - quietUntil >= 0) {
                quietUntil = loop.nanos() + BETWEEN_EVENTS.toNanos();
                context.ports()
                        .events()
                        .record(Event.ARCHIVE_UNREADABLE, "", context.self() + ": " + failure.getMessage());
            }
        });
    }

    /** Not yet, as the replica may not know of the purge, and would tell a client that there is no such row. */
    @Override
    public boolean foundDeleted(String object) {
        context.ports().loop().execute(() -> onDeleted.accept(object));
        return false;
    }

    @Override
    public Disk local() {
        return disk;
    }

    @Override
    public CompletableFuture<List<Optional<byte[]>>> get(Column column, List<byte[]> keys) {
        DiskSnapshot snapshot = snapshot();
        return Async.call(() -> context.ports().workers().now(() -> get(snapshot, column, keys)))
                .whenComplete((values, failure) -> snapshot.close());
    }

    /** In the keys' order, so that each block is fetched once. */
    private List<Optional<byte[]>> get(DiskSnapshot snapshot, Column column, List<byte[]> keys) {
        Map<byte[], Optional<byte[]>> values = new TreeMap<>(Arrays::compareUnsigned);
        keys.forEach(key -> values.put(key, Optional.empty()));
        DiskSnapshot expecting = snapshot.expecting(() -> List.copyOf(values.keySet()));
        values.replaceAll((key, none) -> expecting.get(column, key).map(it -> withoutLargeCell(key, it)));
        return keys.stream().map(values::get).toList();
    }

    /** Whoever reads many keys has room only for values that are small. It reads a large row again from a snapshot. */
    private byte[] withoutLargeCell(byte[] key, byte[] value) {
        return Layout.isRowKey(key)
                        && !Layout.isApart(value)
                        && value.length > context.limits().apartBytes()
                ? Layout.value(new StoredRow(Layout.row(Layout.keyOf(key), value), Layout.logged(value), true))
                : value;
    }

    @Override
    public DiskSnapshot snapshot() {
        return new ArchiveSnapshot(disk.snapshot(), reader);
    }

    @Override
    public CompletableFuture<Void> write(DiskBatch batch) {
        for (DiskBatch.Change change : List.copyOf(batch.changes())) {
            if (change instanceof DiskBatch.DeleteRange it && areRows(it.column(), it.from(), it.to())) {
                batch.deleteRange(Column.ROWS, Layout.blockKey(it.from()), Layout.blockKey(it.to()));
            }
        }
        return disk.write(batch);
    }

    private static boolean areRows(Column column, byte[] from, byte[] to) {
        return column == Column.ROWS && Layout.areRowKeysOfOneStorage(from, to);
    }

    @Override
    public void reclaim(Column column, byte[] from, byte[] to) {
        disk.reclaim(column, from, to);
        if (areRows(column, from, to)) {
            disk.reclaim(column, Layout.blockKey(from), Layout.blockKey(to));
        }
    }

    /** A block names two keys, so it has to be erased with the rows of its storage. */
    @Override
    public CompletableFuture<Void> erase(List<Range> ranges) {
        return disk.erase(ranges.stream()
                .map(it -> it.column() == Column.ROWS && Layout.isRowKey(it.from())
                        ? new Range(Column.ROWS, it.from(), Layout.afterBlocks(it.from()))
                        : it)
                .toList());
    }

    @Override
    public long sizeOf(Column column, byte[] from, byte[] to) {
        long[] bytes = {disk.sizeOf(column, from, to)};
        if (areRows(column, from, to)) {
            try (DiskSnapshot snapshot = disk.snapshot()) {
                BlockIndex.of(snapshot).within(from, to, false).forEachRemaining(it -> bytes[0] += it.plainBytes());
            }
        }
        return bytes[0];
    }

    @Override
    public StagedFile stage(List<Entry> entries) {
        return disk.stage(entries);
    }

    @Override
    public FileImages images() {
        return disk.images();
    }

    @Override
    public List<byte[]> writtenLatelyAmong(List<byte[]> keys) {
        return disk.writtenLatelyAmong(keys);
    }

    @Override
    public CompletableFuture<Void> ingest(List<StagedFile> files) {
        return disk.ingest(files);
    }

    @Override
    public long usedBytes() {
        return disk.usedBytes();
    }

    @Override
    public void setShortHanded(boolean isShortHanded) {
        disk.setShortHanded(isShortHanded);
    }

    @Override
    public void vouch(byte[] note) {
        disk.vouch(note);
    }

    @Override
    public Optional<byte[]> proof() {
        return disk.proof();
    }

    @Override
    public boolean isRefuted() {
        return disk.isRefuted();
    }

    @Override
    public CompletableFuture<Void> close() {
        return disk.close();
    }
}
