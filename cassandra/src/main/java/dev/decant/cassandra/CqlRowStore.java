package dev.decant.cassandra;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.protocol.internal.util.Bytes;
import dev.decant.bulk.BulkNode;
import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.row.Storage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** {@link RowStore} over one {@code rows} table a placement. */
final class CqlRowStore implements RowStore {
    static final String COLUMNS = "hash, key, writetime(cell), cell";

    /** Not an UPDATE: only a row with a marker lets a point read stop at the memtable or the newest file. */
    private static final String INSERT =
            "INSERT INTO %s.rows (storage, shard, hash, key, cell) VALUES (?, ?, ?, ?, ?) USING TIMESTAMP ?";

    private static final String PURGE = "DELETE FROM %s.rows USING TIMESTAMP ? WHERE storage = ? AND shard IN ?";
    private static final String SELECT =
            "SELECT " + COLUMNS + " FROM %s.rows WHERE storage = ? AND shard = ? AND hash = ? AND key = ?";

    private static final String LOOK_UP =
            "SELECT " + COLUMNS + " FROM %s.rows WHERE storage = ? AND shard = ? AND hash IN ?";
    private static final int SHARDS_PER_PURGE = 32;

    private record Table(
            String name,
            RingSession ring,
            KeyspaceClient keyspace,
            ReadMemoryBudget room,
            WriteCoalescer writes,
            CqlPageReader scans,
            CqlPageReader peeks) {}

    private final ProtocolLoop loop;
    private final Map<String, RingSession> rings;
    private final Map<String, Table> tables = new HashMap<>();

    CqlRowStore(ProtocolLoop loop, Map<String, RingSession> rings) {
        this.loop = loop;
        this.rings = rings;
    }

    @Override
    public CompletableFuture<Optional<Row>> read(Storage storage, Key key) {
        return in(storage, table -> read(table, storage, key));
    }

    /** The replicas come first even where rows are large: they tell the row's size, which a guess could miss a thousandfold. */
    private static CompletableFuture<Optional<Row>> read(Table table, Storage storage, Key key) {
        return table.ring()
                .read(
                        new StorageRef(table.name(), storage),
                        key,
                        bytes -> table.room().admit(storage, bytes, () -> select(table, storage, key)));
    }

    private static CompletableFuture<Optional<Row>> select(Table table, Storage storage, Key key) {
        return table.keyspace()
                .prepare(SELECT)
                .thenApply(select -> select.bind(
                        PartitionKey.idBytes(storage.id()), storage.shardOf(key.hash()), key.hash(), key.text()))
                .thenCompose(bound -> table.keyspace().execute(bound, StatementProfile.QUICK))
                .thenApply(answer -> rowsOf(answer).stream().findFirst());
    }

    @Override
    public CompletableFuture<Void> write(Storage storage, List<Row> rows) {
        return in(storage, table -> {
            rows.forEach(row -> table.room().record(storage, row.bytes()));
            return table.keyspace()
                    .prepare(INSERT)
                    .thenCompose(insert -> table.writes().send(inserts(insert, storage, rows)));
        });
    }

    private static List<WriteCoalescer.Write> inserts(PreparedStatement insert, Storage storage, List<Row> rows) {
        ByteBuffer id = PartitionKey.idBytes(storage.id());
        List<WriteCoalescer.Write> writes = new ArrayList<>(rows.size());
        for (Row row : rows) {
            Key key = row.key();
            PartitionKey shard = PartitionKey.of(storage, key);
            ByteBuffer cell = ByteBuffer.wrap(row.cell());
            writes.add(new WriteCoalescer.Write(
                    shard, insert.bind(id, shard.index(), key.hash(), key.text(), cell, row.micros()), row.bytes()));
        }
        return writes;
    }

    @Override
    public CompletableFuture<RowPage> scan(Storage storage, HashRange range, int limit) {
        return in(storage, table -> table.scans().page(storage, range, limit, ConsistencyLevel.LOCAL_QUORUM));
    }

    /** Rests on the table's {@code additional_write_policy}: see {@link Schema}. */
    @Override
    public CompletableFuture<RowPage> settle(Storage storage, HashRange range, int limit) {
        return in(storage, table -> table.scans().page(storage, range, limit, ConsistencyLevel.EACH_QUORUM));
    }

    /** A fence takes its sites out of the keyspace, so these are the replicas that remain. */
    @Override
    public CompletableFuture<RowPage> gather(Storage storage, HashRange range, int limit) {
        return in(storage, table -> table.scans().page(storage, range, limit, ConsistencyLevel.ALL));
    }

    @Override
    public CompletableFuture<RowPage> peek(Storage storage, HashRange range, int limit) {
        return in(storage, table -> table.peeks().page(storage, range, limit, ConsistencyLevel.ALL));
    }

    @Override
    public CompletableFuture<RowPage> settleAmongMost(Storage storage, HashRange range, int limit) {
        return in(storage, table -> table.scans().page(storage, range, limit, ConsistencyLevel.QUORUM));
    }

    @Override
    public CompletableFuture<List<Row>> lookUp(ShardId shard, List<Long> hashes) {
        return lookUp(shard, hashes, ConsistencyLevel.LOCAL_QUORUM, loop.nanos())
                .thenApply(CqlRowStore::rowsOf);
    }

    @Override
    public CompletableFuture<List<Row>> settle(ShardId shard, List<Long> hashes) {
        return lookUp(shard, hashes, ConsistencyLevel.EACH_QUORUM, loop.nanos()).thenApply(CqlRowStore::rowsOf);
    }

    /** The caller halves what a node refuses. One hash cannot be halved, and is refused only while the node is full. */
    private CompletableFuture<AsyncResultSet> lookUp(
            ShardId shard, List<Long> hashes, ConsistencyLevel level, long since) {
        return select(shard, hashes, level)
                .exceptionallyCompose(failure -> hashes.size() == 1
                        ? ReadRefusals.beforeRetry(loop, failure, since)
                                .thenCompose(ready -> lookUp(shard, hashes, level, since))
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<AsyncResultSet> select(ShardId shard, List<Long> hashes, ConsistencyLevel level) {
        return in(
                shard.placement(),
                table -> table.keyspace()
                        .prepare(LOOK_UP)
                        .thenApply(select -> select.bind(PartitionKey.idBytes(shard.storage()), shard.index(), hashes)
                                .setPageSize(Integer.MAX_VALUE)
                                .setConsistencyLevel(level))
                        .thenCompose(bound -> table.keyspace()
                                .execute(bound, level.isDcLocal() ? StatementProfile.HEAVY : StatementProfile.FAR)));
    }

    @Override
    public CompletableFuture<Void> purge(Storage storage, long micros) {
        return in(storage, table -> purgeFrom(0, table.keyspace(), storage, micros));
    }

    private CompletableFuture<Void> purgeFrom(int first, KeyspaceClient keyspace, Storage storage, long micros) {
        if (first == storage.shards()) {
            return CompletableFuture.completedFuture(null);
        }
        int end = Math.min(storage.shards(), first + SHARDS_PER_PURGE);
        List<Integer> shards = IntStream.range(first, end).boxed().toList();
        return keyspace.prepare(PURGE)
                .thenApply(purge -> purge.bind(micros, PartitionKey.idBytes(storage.id()), shards)
                        .setRoutingKey(PartitionKey.routingKey(storage.id(), first)))
                .thenCompose(bound -> keyspace.execute(bound, StatementProfile.HEAVY))
                .thenCompose(done -> purgeFrom(end, keyspace, storage, micros));
    }

    private <T> CompletableFuture<T> in(Storage storage, Function<Table, CompletableFuture<T>> call) {
        return in(storage.placement(), call);
    }

    private <T> CompletableFuture<T> in(String name, Function<Table, CompletableFuture<T>> call) {
        Table table = tables.get(name);
        if (table == null) {
            String ring = PlacementName.parse(name).ring();
            if (!rings.containsKey(ring)) {
                return CompletableFuture.failedFuture(
                        new Unavailable("this process's configuration names no ring " + ring));
            }
            table = open(Schema.keyspaceOf(name), rings.get(ring));
            tables.put(name, table);
        }
        return call.apply(table);
    }

    private Table open(String name, RingSession ring) {
        KeyspaceClient keyspace = new KeyspaceClient(name, ring, loop);
        return new Table(
                name,
                ring,
                keyspace,
                new ReadMemoryBudget(loop),
                new WriteCoalescer(keyspace, loop),
                new CqlPageReader(keyspace, Map.of(), loop),
                new CqlPageReader(keyspace, Map.of(BulkNode.WITHOUT_READ_REPAIR, ByteBuffer.allocate(0)), loop));
    }

    /** Of a statement that selects {@link #COLUMNS}. A row that has lost its cell shows as a corrupt one. */
    static List<Row> rowsOf(AsyncResultSet answer) {
        List<Row> rows = new ArrayList<>(answer.remaining());
        for (var found : answer.currentPage()) {
            ByteBuffer cell = found.getBytesUnsafe(3);
            Key key = new Key(found.getLong(0), found.getString(1));
            rows.add(new Row(key, found.getLong(2), cell == null ? new byte[0] : Bytes.getArray(cell)));
        }
        return rows;
    }
}
