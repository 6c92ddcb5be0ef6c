package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.store.port.Disk;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Takes the entries of a {@link Parcel}'s files, those of rows before those of cells, and tells whether they are the rows that its source has read. */
final class ReadBack {
    private final RowSum.Counter seen = new RowSum.Counter();

    /** The values of the rows whose cells lie apart, and have yet to come. */
    private final Map<Key, byte[]> awaitingCells = new HashMap<>();

    private Glance.@Nullable InPlace last;

    void takeRow(ByteBuffer key, ByteBuffer value) {
        if (last == null || !last.isIn(key, value)) {
            last = new Glance.InPlace(key, value);
        }
        if (last.turn()) {
            take(last);
            return;
        }
        Disk.Entry entry = Disk.Entry.copyOf(key, value);
        if (Layout.isApart(entry.value())) {
            awaitingCells.put(Layout.keyOf(entry.key()), entry.value());
        } else {
            take(new Glance.Whole(Layout.row(Layout.keyOf(entry.key()), entry.value())));
        }
    }

    void takeCell(ByteBuffer key, ByteBuffer cell) {
        Disk.Entry entry = Disk.Entry.copyOf(key, cell);
        Key own = Layout.keyOf(entry.key());
        byte[] value = awaitingCells.remove(own);
        if (value == null) {
            throw refusal();
        }
        take(new Glance.Whole(Layout.row(own, value, entry.value())));
    }

    private void take(Glance row) {
        if (!row.isIntact()) {
            throw refusal();
        }
        seen.add(row);
    }

    void require(RowSum expected) {
        if (!awaitingCells.isEmpty() || !seen.sum().equals(expected)) {
            throw refusal();
        }
    }

    private static Unavailable refusal() {
        return new Unavailable("a file of a copy does not have the rows that its builder has read");
    }
}
