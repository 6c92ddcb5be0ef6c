package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.store.format.Expiring;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskSnapshot;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rows of a disk's snapshot. Every call blocks. */
final class RowView {
    private final Function<String, RuntimeException> damaged;
    private final DiskSnapshot snapshot;

    /** @param damaged makes what is thrown if the snapshot lacks something that it must have */
    RowView(DiskSnapshot snapshot, Function<String, RuntimeException> damaged) {
        this.damaged = damaged;
        this.snapshot = snapshot;
    }

    /** See {@link DiskSnapshot#local}. */
    RowView local() {
        return new RowView(snapshot.local(), damaged);
    }

    /** See {@link DiskSnapshot#expecting}. */
    RowView expecting(Shard shard, Collection<Key> keys) {
        return new RowView(
                snapshot.expecting(
                        () -> keys.stream().map(it -> Layout.rowKey(shard, it)).toList()),
                damaged);
    }

    DiskSnapshot raw() {
        return snapshot;
    }

    Optional<StoredRow> get(Shard shard, Key key) {
        return snapshot.get(Disk.Column.ROWS, Layout.rowKey(shard, key))
                .map(value -> new StoredRow(row(shard, key, value), Layout.logged(value), Layout.isApart(value)));
    }

    /** Shows each key of the shard with its value, from that key up to, and without, the hash {@code to}. */
    void scan(Shard shard, Key from, long to, BiPredicate<Key, byte[]> visitor) {
        scan(shard, new KeySpan(from, Key.first(Math.max(0, to))), visitor);
    }

    /** The same for the keys of a span, in its order. */
    void scan(Shard shard, KeySpan span, BiPredicate<Key, byte[]> visitor) {
        KeySpan own = span.within(shard.range());
        byte[] from = Layout.rowKey(shard, own.from());
        byte[] to = Layout.rowKey(shard, own.to());
        BiPredicate<byte[], byte[]> each = (key, value) -> visitor.test(Layout.keyOf(key), value);
        if (span.descending()) {
            snapshot.scanDown(Disk.Column.ROWS, from, to, each);
        } else {
            snapshot.scan(Disk.Column.ROWS, from, to, each);
        }
    }

    /** Ascends. */
    void glance(Shard shard, KeySpan span, Predicate<Glance> visitor) {
        Layout.Span rows = Layout.spans(shard, span.within(shard.range())).get(0);
        var last = new Object() {
            Glance.@Nullable InPlace row;
        };
        snapshot.scanInPlace(Disk.Column.ROWS, rows.from(), rows.to(), (key, value) -> {
            if (last.row == null || !last.row.isIn(key, value)) {
                last.row = new Glance.InPlace(key, value);
            }
            return visitor.test(last.row.turn() ? last.row : withCell(shard, last.row, value));
        });
    }

    private Glance withCell(Shard shard, Glance.InPlace row, ByteBuffer value) {
        if (!Layout.isApart(value)) {
            return new Glance.Whole(row.row());
        }
        ByteBuffer cell = snapshot.getInPlace(Disk.Column.ROWS, Layout.cellKey(shard, row.key()))
                .orElseThrow(() -> damaged.apply("a large document is missing"));
        return row.turnTo(cell) ? row : new Glance.Whole(row.row());
    }

    /** Without loading a large document. */
    long bytesOf(Shard shard, Key key) {
        return snapshot.get(Disk.Column.ROWS, Layout.rowKey(shard, key))
                .map(value -> (long) Layout.rowBytes(value))
                .orElse(0L);
    }

    /** The first entries of the shard's index of deadlines, from the one up to, and without, the other. */
    List<Expiring> deadlines(Shard shard, Expiring from, Expiring to, int most) {
        List<Expiring> found = new ArrayList<>();
        snapshot.scan(
                Disk.Column.ROWS,
                Layout.deadlineKey(shard, from),
                Layout.deadlineKey(shard, to),
                (key, nothing) -> found.add(Layout.expiring(key)) && found.size() < most);
        return found;
    }

    Row row(Shard shard, Key key, byte[] value) {
        if (!Layout.isApart(value)) {
            return Layout.row(key, value);
        }
        byte[] cell = require(Disk.Column.ROWS, Layout.cellKey(shard, key), "a large document");
        return Layout.row(key, value, cell);
    }

    byte[] require(Disk.Column column, byte[] key, String what) {
        return snapshot.get(column, key).orElseThrow(() -> damaged.apply(what + " is missing"));
    }
}
