package dev.decant.mover.groups;

import dev.decant.protocol.port.BallotStore;
import dev.decant.protocol.port.LatestVersion;
import dev.decant.protocol.port.Owed;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.quorum.QuorumRows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Clients' reads and writes, at the quorum of each shard's group. */
public record GroupRows(QuorumRows rows, Replicas replicas, Map<Owed, RowStore> proving) implements RowStore {
    /** More than a week's moves. One that is dropped only costs a read. */
    private static final int MOST_PROVING = 8192;

    public GroupRows(StoreClient store) {
        this(store.rows(), new Replicas(store), new LinkedHashMap<>(16, 0.75f, true));
    }

    @Override
    public RowStore owing(Owed owed) {
        if (proving.size() > MOST_PROVING) {
            proving.remove(proving.keySet().iterator().next());
        }
        return proving.computeIfAbsent(
                owed,
                first -> new SwitchedRows(
                        this, new GroupRows(rows.checkedBy(new ProvenReads(replicas, owed)), replicas, proving), owed));
    }

    @Override
    public CompletableFuture<Optional<Row>> read(Storage storage, Key key) {
        return rows.read(storage, key);
    }

    @Override
    public void expect(Storage storage, Key key) {
        rows.expect(storage, key);
    }

    @Override
    public CompletableFuture<LatestVersion> latest(Storage storage, Key key) {
        return rows.latest(storage, key);
    }

    @Override
    public CompletableFuture<Void> write(Storage storage, List<Row> written) {
        return rows.write(storage, written, true);
    }

    @Override
    public CompletableFuture<Void> writeOfRound(Storage storage, Row row, BallotStore.Grant grant) {
        return rows.writeOfRound(storage, row, grant);
    }

    @Override
    public CompletableFuture<KeyPage> scan(Storage storage, KeySpan span, int limit) {
        return rows.scan(storage, span, limit);
    }

    @Override
    public CompletableFuture<Optional<List<Row>>> readAll(Storage storage, List<Key> keys, long mostBytes) {
        return rows.readAll(storage, keys, mostBytes);
    }
}
