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
        if (!Layout.isApart(value)) {
            throw refusal();
        }
        awaitingCells.put(last.key(), Disk.Entry.copyOf(key, value).value());
    }

    void takeCell(ByteBuffer key, ByteBuffer cell) {
        byte[] value = awaitingCells.remove(new Glance.InPlace(key, cell).key());
        if (value == null) {
            throw refusal();
        }
        Glance.InPlace row = new Glance.InPlace(key, ByteBuffer.wrap(value));
        row.turn();
        take(row.turnTo(cell) ? row : new Glance.Whole(row.row()));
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

    static Unavailable refusal() {
        return new Unavailable("a file of a copy does not have the rows that its builder has read");
    }
}
