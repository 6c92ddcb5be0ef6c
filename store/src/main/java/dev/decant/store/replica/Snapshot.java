package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskSnapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;

/** A disk's snapshot that was taken between two syncs, with the state as it was then. */
final class Snapshot implements ReplicaSnapshot, LogView {
    /** A longer key counts as several, so that a limit on keys bounds their bytes too. */
    private static final int USUAL_KEY_LENGTH = 128;

    private final DiskSnapshot snapshot;
    private final RowView rows;
    private final LogVector vector;
    private final LogVector trimmed;
    private final LogEras eras;
    private final List<Long> heldLogs;
    private final ShardRecords records;

    Snapshot(DiskSnapshot snapshot, ReplicaState state, Function<String, RuntimeException> damaged) {
        this.snapshot = snapshot;
        rows = new RowView(snapshot, damaged);
        vector = state.vector();
        trimmed = state.trimmed();
        eras = state.eras();
        heldLogs = state.heldLogs();
        records = state.records();
    }

    private Snapshot(Snapshot same, RowView view) {
        snapshot = view.raw();
        rows = view;
        vector = same.vector;
        trimmed = same.trimmed;
        eras = same.eras;
        heldLogs = same.heldLogs;
        records = same.records;
    }

    @Override
    public Snapshot local() {
        return new Snapshot(this, rows.local());
    }

    @Override
    public Snapshot expecting(Shard shard, Collection<Key> keys) {
        return new Snapshot(this, rows.expecting(shard, keys));
    }

    DiskSnapshot raw() {
        return snapshot;
    }

    RowView rows() {
        return rows;
    }

    @Override
    public LogVector trimmed() {
        return trimmed;
    }

    @Override
    public List<Long> heldLogs() {
        return heldLogs;
    }

    @Override
    public List<ShardRecord> trimmedBeyond(LogVector since) {
        Predicate<ShardRecord> isBeyond = it -> !since.covers(it.trimmed());
        if (since.covers(trimmed)) {
            return List.of();
        }
        return since.covers(records.horizon().trimmed())
                ? records.all()
                        .filter(isBeyond)
                        .sorted(Comparator.comparing(ShardRecord::shard))
                        .toList()
                : storedRecords(isBeyond);
    }

    /** From the disk, so also those that have left the memory. In order. */
    List<ShardRecord> storedRecords(Predicate<ShardRecord> wanted) {
        List<ShardRecord> found = new ArrayList<>();
        snapshot.scan(
                Disk.Column.STATE,
                new byte[] {Layout.SHARD_RECORD},
                new byte[] {Layout.SHARD_RECORD + 1},
                (key, value) -> {
                    Optional.of(Tagged.decode(ShardRecord.class, value))
                            .filter(wanted)
                            .ifPresent(found::add);
                    return true;
                });
        found.sort(Comparator.comparing(ShardRecord::shard));
        return found;
    }

    @Override
    public Lineage markForFill(Shard shard) {
        ShardRecord record = shard(shard);
        return record.mark(eras.concerning(record, vector));
    }

    boolean hasEntriesOf(Shard shard) {
        boolean[] has = {false};
        snapshot.scan(Disk.Column.LOG, Layout.indexKey(shard, 0, 0), Layout.indexKey(shard, -1, -1), (key, nothing) -> {
            has[0] = true;
            return false;
        });
        return has[0];
    }

    @Override
    public void chunks(long log, long beyond, BiPredicate<Long, LogChunk> visitor) {
        snapshot.scan(
                Disk.Column.LOG,
                Layout.chunkKey(log, Math.max(beyond, trimmed.at(log)) + 1),
                Layout.chunkKey(log, vector.at(log) + 1),
                (key, value) -> visitor.test(Layout.lastNumber(key), Tagged.decode(LogChunk.class, value)));
    }

    @Override
    public LogVector vector() {
        return vector;
    }

    @Override
    public ShardRecord shard(Shard shard) {
        return records.of(shard);
    }

    @Override
    public Optional<Row> get(Shard shard, Key key) {
        return rows.get(shard, key).map(StoredRow::row);
    }

    @Override
    public void scan(Shard shard, Key from, long to, Predicate<Row> visitor) {
        rows.scan(shard, from, to, (key, value) -> visitor.test(rows.row(shard, key, value)));
    }

    /** They are mostly all the rows of a range, and a scan then costs far less than a read of each. */
    @Override
    public List<RowHead> heads(Shard shard, List<Key> keys, Predicate<RowHead> isChecked) {
        NavigableSet<Key> rest = new TreeSet<>(keys);
        List<RowHead> heads = new ArrayList<>();
        BiConsumer<Key, byte[]> add = (key, value) -> {
            if (Layout.isApart(value) && !isChecked.test(Layout.head(key, value))) {
                heads.add(Layout.head(key, value));
            } else {
                Optional.of(rows.row(shard, key, value)).filter(Row::isIntact).ifPresent(it -> heads.add(it.head()));
            }
        };
        int[] strangersLeft = {keys.size()};
        rows.scan(shard, rest.first(), rest.last().hash() + 1, (key, value) -> {
            if (rest.contains(key)) {
                add.accept(key, value);
            } else {
                strangersLeft[0]--;
            }
            rest.headSet(key, true).clear();
            return strangersLeft[0] > 0;
        });
        if (strangersLeft[0] <= 0) {
            DiskSnapshot ahead = expecting(shard, rest).snapshot;
            rest.forEach(key ->
                    ahead.get(Disk.Column.ROWS, Layout.rowKey(shard, key)).ifPresent(it -> add.accept(key, it)));
        }
        return heads;
    }

    @Override
    public void glance(Shard shard, KeySpan span, Predicate<Glance> visitor) {
        rows.glance(shard, span, visitor);
    }

    @Override
    public boolean mayHaveUnloggedRows(Shard shard) {
        boolean[] has = {false};
        rows.scan(shard, KeySpan.of(shard.range()), (key, value) -> {
            has[0] = Layout.logged(value) != StoredRow.Logged.NOW;
            return !has[0];
        });
        return has[0];
    }

    @Override
    public Optional<LoggedKeys> loggedBeyond(Shard shard, LogVector since, int limit) {
        if (hasDroppedKeys(shard(shard), since)) {
            return Optional.empty();
        }
        List<Key> keys = new ArrayList<>();
        LogVector reached = since;
        int[] room = {Math.max(1, limit)};
        for (long log : heldLogs) {
            if (room[0] > 0) {
                reached = reached.raise(LogVector.of(log, addKeys(shard, log, since.at(log), room, keys)));
            }
        }
        return Optional.of(new LoggedKeys(
                List.copyOf(new TreeSet<>(keys)), room[0] > 0 ? Optional.empty() : Optional.of(reached)));
    }

    /** What follows a sealed shard's last row in a log, its seal and echoes, stands for no row here. */
    private boolean hasDroppedKeys(ShardRecord record, LogVector since) {
        return record.trimmed().logs().stream()
                .filter(log -> record.trimmed().at(log) > since.at(log))
                .anyMatch(log -> record.state() != ShardState.SEALED
                        || snapshot.get(Disk.Column.STATE, Layout.lastLoggedKey(record.shard(), log))
                                .filter(last -> Layout.lastNumber(last) > since.at(log))
                                .isPresent());
    }

    /** Gives the position that it has reached. */
    private long addKeys(Shard shard, long log, long beyond, int[] room, List<Key> keys) {
        long[] reached = {beyond};
        chunksOf(shard, log, beyond, (last, chunk) -> {
            reached[0] = last;
            for (RowHead head : chunk.beyond(beyond, last)) {
                keys.add(head.key());
                room[0] -= 1 + head.key().text().length() / USUAL_KEY_LENGTH;
            }
            return room[0] > 0;
        });
        return reached[0];
    }

    /** Like {@link #chunks}, for one shard. */
    void chunksOf(Shard shard, long log, long beyond, BiPredicate<Long, LogChunk> visitor) {
        byte[] from = Layout.indexKey(shard, log, Math.max(beyond, trimmed.at(log)) + 1);
        snapshot.scan(Disk.Column.LOG, from, Layout.indexKey(shard, log, vector.at(log) + 1), (key, nothing) -> {
            long last = Layout.lastNumber(key);
            byte[] chunk = rows.require(Disk.Column.LOG, Layout.chunkKey(log, last), "an entry of its log");
            return visitor.test(last, Tagged.decode(LogChunk.class, chunk));
        });
    }

    @Override
    public void close() {
        snapshot.close();
    }
}
