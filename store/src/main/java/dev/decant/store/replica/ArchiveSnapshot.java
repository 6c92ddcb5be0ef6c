package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.store.archive.BlockReader;
import dev.decant.store.archive.ReadAhead;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.DiskSnapshot;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Shows each row as the merge of what the disk has and what its blocks have, just as if the fill had been stored on the disk. A row from
 * a block has its cell in its value, however large that is.
 */
final class ArchiveSnapshot implements DiskSnapshot {
    private final DiskSnapshot local;
    private final BlockIndex index;
    private final BlockReader reader;
    private final Optional<ReadAhead> ahead;

    ArchiveSnapshot(DiskSnapshot local, BlockReader reader) {
        this(local, reader, List.of());
    }

    private ArchiveSnapshot(DiskSnapshot local, BlockReader reader, List<byte[]> coming) {
        this.local = local;
        this.index = BlockIndex.of(local);
        this.reader = reader;
        this.ahead = coming.isEmpty() ? Optional.empty() : Optional.of(new ReadAhead(reader, index::around, coming));
    }

    @Override
    public DiskSnapshot local() {
        return local;
    }

    @Override
    public DiskSnapshot expecting(Supplier<List<byte[]>> rowKeys) {
        return new ArchiveSnapshot(local, reader, rowKeys.get());
    }

    @Override
    public Optional<byte[]> get(Disk.Column column, byte[] key) {
        Optional<byte[]> own = local.get(column, key);
        if (column != Disk.Column.ROWS || !Layout.isRowKey(key)) {
            return own;
        }
        Optional<byte[]> archived = ahead.orElseGet(() -> new ReadAhead(reader, index::around, List.of()))
                .get(key);
        return own.map(it -> merge(key, it, archived)).or(() -> archived);
    }

    @Override
    public void scan(Disk.Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        if (column == Disk.Column.ROWS && Layout.areRowKeysOfOneStorage(from, to)) {
            scanBoth(
                    new ArchivedEntries(index, reader, from, to, false),
                    each -> local.scan(column, from, to, each),
                    visitor);
        } else {
            local.scan(column, from, to, visitor);
        }
    }

    @Override
    public void scanDown(Disk.Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        if (column == Disk.Column.ROWS && Layout.areRowKeysOfOneStorage(from, to)) {
            scanBoth(
                    new ArchivedEntries(index, reader, from, to, true),
                    each -> local.scanDown(column, from, to, each),
                    visitor);
        } else {
            local.scanDown(column, from, to, visitor);
        }
    }

    private void scanBoth(
            ArchivedEntries archived,
            Consumer<BiPredicate<byte[], byte[]>> scanOwn,
            BiPredicate<byte[], byte[]> visitor) {
        archived.showBeside(scanOwn, visitor, (key, value) -> visitor.test(key, merge(key, value, archived.take(key))));
    }

    /** As {@link Commit#writeUnlogged} would have stored it. */
    private byte[] merge(byte[] rowKey, byte[] own, Optional<byte[]> archived) {
        if (archived.isEmpty()) {
            return own;
        }
        Key key = Layout.keyOf(rowKey);
        Row filled = Layout.row(key, archived.get());
        if (Layout.isApart(own) && Layout.head(key, own).covers(filled.head())) {
            return own;
        }
        Row written = Layout.isApart(own) ? Layout.row(key, own, cellOf(rowKey)) : Layout.row(key, own);
        if (written.covers(filled)) {
            return own;
        }
        StoredRow.Logged logged =
                Layout.logged(own) == StoredRow.Logged.NEVER ? StoredRow.Logged.NEVER : StoredRow.Logged.EARLIER;
        return Layout.value(new StoredRow(written.merge(filled), logged, false));
    }

    private byte[] cellOf(byte[] rowKey) {
        return local.get(
                        Disk.Column.ROWS,
                        Layout.turnToCellKey(ByteBuffer.wrap(rowKey.clone())).array())
                .orElseThrow(() -> new DiskFailure(DiskFailure.Kind.DAMAGED, "a large document is missing", null));
    }

    @Override
    public void close() {
        local.close();
    }
}
