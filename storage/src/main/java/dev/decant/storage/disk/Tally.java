package dev.decant.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * What every write leaves in its database, to show that all before it is there too. A database that lacks only its last
 * writes is old, and its replica catches up. One with a gap has a vector that claims what it lacks, and is damaged.
 *
 * @param sum of a random number for each write so far. RocksDB adds up the same numbers from the writes that it really has
 * @param lastIngest where the MANIFEST ended after the last ingest before the write
 */
record Tally(long sum, ManifestEnd lastIngest) {
    private static final byte[] CLAIMED = "tally".getBytes(UTF_8);
    private static final byte[] ADDED = "sum".getBytes(UTF_8);

    static Tally of(Database database) {
        return database.use(rocks -> {
            ByteBuffer claimed = words(rocks.get(database.own(), CLAIMED));
            Tally tally = new Tally(claimed.getLong(), ManifestEnd.unpack(claimed.getLong()));
            if (words(rocks.get(database.own(), ADDED)).getLong() != tally.sum) {
                throw Failures.damaged(database.folder() + " lacks a write that came before its last");
            }
            return tally;
        });
    }

    /** @param step this write's part of the sum */
    void addTo(WriteBatch batch, Database database, long step) throws RocksDBException {
        batch.put(
                database.own(),
                CLAIMED,
                words(null).putLong(sum).putLong(lastIngest.pack()).array());
        batch.merge(
                database.own(), ADDED, words(new byte[Long.BYTES]).putLong(step).array());
    }

    private static ByteBuffer words(byte @Nullable [] stored) {
        return ByteBuffer.wrap(stored == null ? new byte[2 * Long.BYTES] : stored)
                .order(ByteOrder.LITTLE_ENDIAN);
    }
}
