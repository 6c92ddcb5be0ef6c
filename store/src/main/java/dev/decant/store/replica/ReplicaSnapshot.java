package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.archive.BlockReader;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskSnapshot;
import dev.decant.store.port.Workers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A replica at one moment: rows, log, vector and shards all agree. Reading rows or the log blocks, so that belongs inside {@link Workers}. */
public interface ReplicaSnapshot extends AutoCloseable {
    /**
     * @param keys in order, each once. A later page may have one again
     * @param next what to ask beyond for the next page, unless this is the last
     */
    record LoggedKeys(List<Key> keys, Optional<LogVector> next) {}

    /** Of a folder that no replica has open. It blocks. */
    static ReplicaSnapshot of(long group, DiskSnapshot disk) {
        return new Snapshot(disk, ReplicaState.read(group, disk), Unavailable::new);
    }

    /** Such a folder of an archive, with the rows that it keeps in a bucket. */
    static DiskSnapshot withBlocks(DiskSnapshot disk, BlockReader reader) {
        return new ArchiveSnapshot(disk, reader);
    }

    /** One row of such a folder, without reading anything else. */
    static Optional<Row> rowOf(DiskSnapshot disk, Shard shard, Key key) {
        return new RowView(disk, Unavailable::new).get(shard, key).map(StoredRow::row);
    }

    /** Whether such a folder has the row, and no fill has changed it since it was logged. */
    static boolean isLogged(DiskSnapshot disk, Shard shard, Key key) {
        return new RowView(disk, Unavailable::new)
                .get(shard, key)
                .filter(it -> it.logged() == StoredRow.Logged.NOW)
                .isPresent();
    }

    /** The rows that such a folder has of some of a shard's hashes. */
    static List<Row> rowsOf(DiskSnapshot disk, Shard shard, HashRange range) {
        RowView view = new RowView(disk, Unavailable::new);
        List<Row> rows = new ArrayList<>();
        view.scan(shard, Key.first(range.from()), range.to(), (key, value) -> rows.add(view.row(shard, key, value)));
        return rows;
    }

    /** The entries that the log of such a folder has of a shard. */
    static List<RowHead> entriesOf(DiskSnapshot disk, Shard shard) {
        Snapshot whole = new Snapshot(disk, ReplicaState.read(shard.group(), disk), Unavailable::new);
        List<RowHead> entries = new ArrayList<>();
        whole.heldLogs()
                .forEach(log -> whole.chunksOf(shard, log, 0, (last, chunk) -> {
                    entries.addAll(chunk.heads());
                    return true;
                }));
        return entries;
    }

    /** The shard's record, if that is what this entry of {@link Disk.Column#STATE} is. */
    static Optional<ShardRecord> recordIn(byte[] key, byte[] value) {
        return key[0] == Layout.SHARD_RECORD ? Optional.of(Tagged.decode(ShardRecord.class, value)) : Optional.empty();
    }

    LogVector vector();

    ShardRecord shard(Shard shard);

    /** The shard's mark. It may leave out logs that have none of the shard's entries. */
    default Lineage markForFill(Shard shard) {
        return shard(shard).mark(vector());
    }

    Optional<Row> get(Shard shard, Key key);

    /** See {@link Disk#local}. Closing either closes both. */
    default ReplicaSnapshot local() {
        return this;
    }

    /** The same, for one thread at a time that is about to get these keys, in this order. In an archive each would else wait for the bucket. */
    default ReplicaSnapshot expecting(Shard shard, Collection<Key> keys) {
        return this;
    }

    /**
     * Of the rows with these keys, which ascend, but for those that are found corrupt.
     *
     * @param isChecked whether a large row is worth loading for that
     */
    default List<RowHead> heads(Shard shard, List<Key> keys, Predicate<RowHead> isChecked) {
        return keys.stream()
                .flatMap(key -> get(shard, key).stream())
                .filter(Row::isIntact)
                .map(Row::head)
                .toList();
    }

    /** Shows the visitor each row from that key up to, and without, the hash {@code to}, while it returns true. */
    void scan(Shard shard, Key from, long to, Predicate<Row> visitor);

    /** The same for a span that ascends, at less cost if the visitor keeps few of the rows. It must not begin another such scan. */
    default void glance(Shard shard, KeySpan span, Predicate<Glance> visitor) {
        scan(
                shard,
                span.from(),
                span.hashes().to(),
                row -> row.key().compareTo(span.to()) < 0 && visitor.test(new Glance.Whole(row)));
    }

    /**
     * The keys of about {@code limit} of the shard's entries beyond a vector. Any row of the shard is then among those keys, or
     * came by a fill, or is one that every replica which covers the vector has. Empty if the log does not reach back so far.
     */
    Optional<LoggedKeys> loggedBeyond(Shard shard, LogVector since, int limit);

    /** False only if no fill has changed any of the shard's rows. */
    default boolean mayHaveUnloggedRows(Shard shard) {
        return true;
    }

    @Override
    void close();

    static String storageOf(byte[] rowKey) {
        return Layout.storageAt(rowKey, 0);
    }
}
