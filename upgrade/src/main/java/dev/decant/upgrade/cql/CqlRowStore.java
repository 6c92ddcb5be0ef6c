package dev.decant.upgrade.cql;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.protocol.internal.util.Bytes;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.Storage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The documents on the rings, in one {@code rows} table a placement. Its calls are those of the port for rows. */
public final class CqlRowStore {
    static final String COLUMNS = "hash, key, writetime(cell), cell";

    /** Not an UPDATE: only a row with a marker lets a point read stop at the memtable or the newest file. */
    private static final String INSERT =
            "INSERT INTO %s.rows (storage, shard, hash, key, cell) VALUES (?, ?, ?, ?, ?) USING TIMESTAMP ?";

    private static final String SELECT =
            "SELECT " + COLUMNS + " FROM %s.rows WHERE storage = ? AND shard = ? AND hash = ? AND key = ?";

    private record Table(KeyspaceClient keyspace, ReadMemoryBudget room, WriteCoalescer writes, CqlPageReader scans) {}

    private final ProtocolLoop loop;
    private final Map<String, RingSession> rings;
    private final Map<String, Table> tables = new HashMap<>();

    CqlRowStore(ProtocolLoop loop, Map<String, RingSession> rings) {
        this.loop = loop;
        this.rings = rings;
    }

    public CompletableFuture<Optional<Row>> read(Storage storage, Key key) {
        return in(storage, table -> table.room().admit(storage, () -> select(table, storage, key)));
    }

    private static CompletableFuture<Optional<Row>> select(Table table, Storage storage, Key key) {
        return table.keyspace()
                .prepare(SELECT)
                .thenApply(select -> select.bind(
                        PartitionKey.idBytes(storage.id()), storage.shardOf(key.hash()), key.hash(), key.text()))
                .thenCompose(bound -> table.keyspace().execute(bound, StatementProfile.QUICK))
                .thenApply(answer -> rowsOf(answer).stream().findFirst());
    }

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

    public CompletableFuture<RowPage> scan(Storage storage, HashRange range, int limit) {
        return in(storage, table -> table.scans().page(storage, range, limit, ConsistencyLevel.LOCAL_QUORUM));
    }

    /** Like {@link #scan}, at every replica of every site. A retirement has taken its sites out of the keyspace. */
    public CompletableFuture<RowPage> gather(Storage storage, HashRange range, int limit) {
        return in(storage, table -> table.scans().page(storage, range, limit, ConsistencyLevel.ALL));
    }

    private <T> CompletableFuture<T> in(Storage storage, Function<Table, CompletableFuture<T>> call) {
        String name = storage.placement();
        Table table = tables.get(name);
        if (table == null) {
            String ring = PlacementName.parse(name).ring();
            if (!rings.containsKey(ring)) {
                return CompletableFuture.failedFuture(
                        new Unavailable("this process's configuration names no ring " + ring));
            }
            table = open(Keyspaces.ofPlacement(name), rings.get(ring));
            tables.put(name, table);
        }
        return call.apply(table);
    }

    private Table open(String name, RingSession ring) {
        KeyspaceClient keyspace = new KeyspaceClient(name, ring, loop);
        return new Table(
                keyspace,
                new ReadMemoryBudget(loop),
                new WriteCoalescer(keyspace, loop),
                new CqlPageReader(keyspace, loop));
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
