package dev.decant.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * What every write leaves in its database, to show that all before it is there too. A database that lacks only its last
 * writes is old, and its replica catches up. One with a gap has a vector that claims what it lacks, and is damaged.
 *
 * @param sum of a random number for each write so far. RocksDB adds up the same numbers from the writes that it really has
 * @param lastIngest where the MANIFEST ended after the last ingest before the write
 * @param sequence RocksDB's before the write. It is 0 if there was none, and -1 for that of release 0.6.0 or earlier
 */
record Tally(long sum, ManifestEnd lastIngest, long sequence) {
    private static final String BEFORE_INGEST = "before-ingest";
    private static final byte[] CLAIMED = "tally".getBytes(UTF_8);
    private static final byte[] ADDED = "sum".getBytes(UTF_8);

    static Tally of(Database database) {
        return database.use(rocks -> {
            ByteBuffer claimed = words(rocks.get(database.own(), CLAIMED));
            Tally tally = new Tally(
                    claimed.getLong(),
                    ManifestEnd.unpack(claimed.getLong()),
                    claimed.hasRemaining() ? claimed.getLong() : -1);
            if (words(rocks.get(database.own(), ADDED)).getLong() != tally.sum) {
                throw Failures.damaged(database.folder() + " lacks a write that came before its last");
            }
            return tally;
        });
    }

    /** An ingest would outlast the loss of the log's tail. The file needs no sync, as an older one only finds less. */
    void noteBeforeIngest(Path folder) throws IOException {
        CheckedFile.overwrite(
                folder.resolve(BEFORE_INGEST),
                words(new byte[Long.BYTES]).putLong(sequence).array());
    }

    void requireAllBeforeIngest(Path folder) throws IOException {
        if (sequence >= 0
                && CheckedFile.read(folder.resolve(BEFORE_INGEST))
                        .filter(it -> words(it).getLong() > sequence)
                        .isPresent()) {
            throw Failures.damaged(
                    folder + " has lost a write that came before an ingest, by its file " + BEFORE_INGEST);
        }
    }

    /** @param step this write's part of the sum */
    void addTo(WriteBatch batch, Database database, long step) throws RocksDBException {
        batch.put(
                database.own(),
                CLAIMED,
                words(null)
                        .putLong(sum)
                        .putLong(lastIngest.pack())
                        .putLong(sequence)
                        .array());
        batch.merge(
                database.own(), ADDED, words(new byte[Long.BYTES]).putLong(step).array());
    }

    private static ByteBuffer words(byte @Nullable [] stored) {
        return ByteBuffer.wrap(stored == null ? new byte[3 * Long.BYTES] : stored)
                .order(ByteOrder.LITTLE_ENDIAN);
    }
}
