package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.PendingRows.Place;
import java.util.ArrayList;
import java.util.List;

/** What pages and queues need to know of rows. */
final class Rows {
    private static final int HEAD_BYTES = 40;

    private Rows() {}

    /** About the bytes of a key's head in a call. */
    static long weight(Key key) {
        return HEAD_BYTES + (long) key.text().length();
    }

    static long weight(Row row) {
        return HEAD_BYTES + (long) row.bytes();
    }

    static long weight(List<Row> rows) {
        long bytes = 0;
        for (Row row : rows) {
            bytes += weight(row);
        }
        return bytes;
    }

    static List<Place> places(Shard shard, List<Row> rows) {
        List<Place> places = new ArrayList<>(rows.size());
        for (Row row : rows) {
            places.add(new Place(shard, row.key()));
        }
        return places;
    }

    /** A row outside its shard's hashes would be acknowledged, and then be neither scanned nor moved. */
    static void requireWithin(Shard shard, List<Row> rows) {
        for (Row row : rows) {
            requireWithin(shard, row.key());
        }
    }

    static void requireWithin(Shard shard, Key key) {
        if (!shard.range().contains(key.hash())) {
            throw new Unavailable("a key is not of its shard of storage " + shard.storage());
        }
    }
}
