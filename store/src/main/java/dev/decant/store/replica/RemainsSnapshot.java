package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.store.archive.BlockReader;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.Remains;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The intact rows of a folder that was set aside. Any of its rows may be gone, so it has no vector and no lineage. It blocks. */
public final class RemainsSnapshot implements ReplicaSnapshot {
    private final Remains remains;
    private final Set<Shard> named = new TreeSet<>();
    private final Set<Shard> purged = new TreeSet<>();

    private final Optional<BlockReader> blocks;
    private boolean showsALog;
    private volatile Set<Shard> withoutBlocks = Set.of();

    /** Its records and its log both name its shards, and either may be lost. */
    RemainsSnapshot(long group, Remains remains, Optional<BlockReader> blocks) {
        this.blocks = blocks;
        this.remains = remains;
        remains.scan(Column.STATE, Layout.FIRST, Layout.END, (key, value) -> {
            showsALog |= key[0] == Layout.LOG_STATE;
            ReplicaSnapshot.recordIn(key, value)
                    .filter(it -> it.shard().group() == group)
                    .ifPresent(it -> (it.state() == ShardState.PURGED ? purged : named).add(it.shard()));
            return true;
        });
        for (Optional<Shard> next = loggedShard(group, Layout.firstIndexKey()); next.isPresent(); ) {
            named.add(next.get());
            next = loggedShard(group, Layout.indexKey(next.get(), -1, -1));
        }
    }

    private Optional<Shard> loggedShard(long group, byte[] from) {
        List<Shard> first = new ArrayList<>(1);
        remains.scan(Column.LOG, from, Layout.END, (key, nothing) -> !first.add(Layout.shardOf(group, key)));
        return first.stream().findFirst();
    }

    public Remains remains() {
        return remains;
    }

    /** Whether it says how far its logs had come. Only a reading of them finds their damage. */
    public boolean showsItsEnd() {
        return showsALog && !remains.mayHideItsEnd();
    }

    /** Those of which it may have rows, if its replica knows of these. It does not block. */
    public List<Shard> shardsAmong(List<ShardRecord> known) {
        return Stream.concat(named.stream(), known.stream().map(ShardRecord::shard))
                .filter(it -> !purged.contains(it))
                .distinct()
                .toList();
    }

    /** Shows about so many bytes, without the rows that only fills have brought. Gives the next key, unless none is left. */
    Optional<Key> loggedRows(Shard shard, Key from, long bytes, Consumer<Row> visitor) {
        List<Key> next = new ArrayList<>(1);
        long[] room = {bytes};
        byte[] end = Layout.rowKey(shard, Key.first(shard.range().to()));
        remains.scan(Column.ROWS, Layout.rowKey(shard, from), end, (stored, value) -> {
            Key key = Layout.keyOf(stored);
            if (room[0] <= 0 && !key.equals(from)) {
                return !next.add(key);
            }
            room[0] -= Rows.weight(key) + Layout.rowBytes(value);
            if (Layout.logged(value) != StoredRow.Logged.NEVER) {
                row(shard, key, value).ifPresent(visitor);
            }
            return true;
        });
        return next.stream().findFirst();
    }

    @Override
    public LogVector vector() {
        return LogVector.EMPTY;
    }

    @Override
    public ShardRecord shard(Shard shard) {
        return ShardRecord.unknown(shard);
    }

    @Override
    public Optional<Row> get(Shard shard, Key key) {
        byte[] rowKey = Layout.rowKey(shard, key);
        List<byte[]> values = new ArrayList<>(1);
        scanRows(shard, rowKey, Layout.after(rowKey), (same, value) -> values.add(value));
        return values.stream().flatMap(value -> row(shard, key, value).stream()).reduce(Row::merge);
    }

    /** A key may come several times. */
    @Override
    public void scan(Shard shard, Key from, long to, Predicate<Row> visitor) {
        scanRows(
                shard,
                Layout.rowKey(shard, from),
                Layout.rowKey(shard, Key.first(to)),
                (key, value) ->
                        row(shard, Layout.keyOf(key), value).map(visitor::test).orElse(true));
    }

    /** With the rows of an archive's blocks, for it may be the last folder that knows of them. */
    private void scanRows(Shard shard, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        if (blocks.isEmpty() || withoutBlocks.contains(shard)) {
            remains.scan(Column.ROWS, from, to, visitor);
            return;
        }
        BlockIndex index =
                new BlockIndex((least, end, descending, each) -> remains.scan(Column.ROWS, least, end, each));
        ArchivedEntries archived = new ArchivedEntries(index, blocks.get(), from, to, false);
        archived.showBeside(
                each -> remains.scan(Column.ROWS, from, to, each),
                visitor,
                (key, value) ->
                        archived.take(key).map(it -> visitor.test(key, it)).orElse(true) && visitor.test(key, value));
    }

    /** A cell that lies apart may be that of another version, which the row's checksum tells. */
    private Optional<Row> row(Shard shard, Key key, byte[] value) {
        if (!Layout.isApart(value)) {
            return Optional.of(Layout.row(key, value)).filter(Row::isIntact);
        }
        return values(Column.ROWS, Layout.cellKey(shard, key)).stream()
                .map(cell -> Layout.row(key, value, cell))
                .filter(row -> row.isIntact() && row.head().equals(Layout.head(key, value)))
                .findFirst();
    }

    private List<byte[]> values(Column column, byte[] key) {
        List<byte[]> values = new ArrayList<>(1);
        remains.scan(column, key, Arrays.copyOf(key, key.length + 1), (same, value) -> values.add(value));
        return values;
    }

    /** Of the entries that are left. */
    @Override
    public Optional<LoggedKeys> loggedBeyond(Shard shard, LogVector since, int limit) {
        Set<Key> keys = new TreeSet<>();
        LogVector[] reached = {since};
        remains.scan(Column.LOG, Layout.chunkKey(0, 0), Layout.chunkKey(Long.MAX_VALUE, 0), (key, value) -> {
            LogVector end = LogVector.of(Layout.logOfChunk(key), Layout.lastNumber(key));
            if (!reached[0].covers(end)) {
                reached[0] = reached[0].raise(end);
                LogChunk chunk = Tagged.decode(LogChunk.class, value);
                if (chunk.shard().equals(shard)) {
                    chunk.heads().forEach(head -> keys.add(head.key()));
                }
            }
            return keys.size() < limit;
        });
        return Optional.of(
                new LoggedKeys(List.copyOf(keys), Optional.of(reached[0]).filter(it -> keys.size() >= limit)));
    }

    /** Every version of the shard's record that is left, if it is from after its fill. Their lineages stand for all of its blocks. */
    public List<ShardRecord> recordsOfFill(Shard shard) {
        return values(Column.STATE, Layout.recordKey(shard)).stream()
                .map(it -> Tagged.decode(ShardRecord.class, it))
                .filter(it -> !it.table().isEmpty() && it.state() != ShardState.PURGED)
                .toList();
    }

    /** From now on it shows only the shard's rows that are on the disk. It does not block. */
    public void passOverBlocksOf(Shard shard) {
        withoutBlocks = Stream.concat(withoutBlocks.stream(), Stream.of(shard)).collect(Collectors.toSet());
    }

    private Optional<Lineage> lineageOf(Shard shard) {
        return values(Column.STATE, Layout.recordKey(shard)).stream()
                .map(it -> Tagged.decode(ShardRecord.class, it).lineage())
                .reduce(Lineage::raise);
    }

    /** Whether its damage may hide something that never reached a replica with that vector and those records. */
    public boolean mayHideMoreThan(LogVector heard, List<ShardRecord> filled) {
        return filled.stream()
                        .anyMatch(it ->
                                !it.lineage().descendsAs(lineageOf(it.shard()).orElse(Lineage.NONE)))
                || !hasAllEntriesBeyond(heard, this::hasRowsOf);
    }

    /** An amended row's head changes while its version stays. */
    private boolean hasRowsOf(LogChunk chunk) {
        return chunk.echo().isPresent()
                || purged.contains(chunk.shard())
                || chunk.heads().stream()
                        .allMatch(head -> get(chunk.shard(), head.key())
                                .filter(row -> row.version().compareTo(head.version()) >= 0)
                                .isPresent());
    }

    /** Each log's end is in its state and in its last chunk, which lie in different files. */
    private boolean hasAllEntriesBeyond(LogVector since, Predicate<LogChunk> isWhole) {
        LogVector[] written = {since};
        LogVector[] unbroken = {since};
        remains.scan(Column.STATE, Layout.logStateKey(0), Layout.logStateKey(Long.MAX_VALUE), (key, value) -> {
            Layout.LogState log = Tagged.decode(Layout.LogState.class, value);
            written[0] = written[0].raise(LogVector.of(Layout.lastNumber(key), log.bytes() > 0 ? log.position() : 0));
            return true;
        });
        remains.scan(Column.LOG, Layout.chunkKey(0, 0), Layout.chunkKey(Long.MAX_VALUE, 0), (key, value) -> {
            long log = Layout.logOfChunk(key);
            LogVector end = LogVector.of(log, Layout.lastNumber(key));
            if (!unbroken[0].covers(end)) {
                LogChunk chunk = Tagged.decode(LogChunk.class, value);
                boolean follows = end.at(log) - chunk.size() <= unbroken[0].at(log);
                written[0] = written[0].raise(end);
                unbroken[0] = follows && isWhole.test(chunk) ? unbroken[0].raise(end) : unbroken[0];
            }
            return unbroken[0].covers(end);
        });
        return unbroken[0].covers(written[0]);
    }

    @Override
    public void close() {}
}
