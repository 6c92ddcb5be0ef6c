package dev.decant.mover.groups;

import dev.decant.protocol.port.LatestVersion;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.row.Storage;
import dev.decant.store.quorum.QuorumRows;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Clients' reads and writes. The rest of the port serves Cassandra's repairs and purges, which replicas that follow logs do without. */
public record GroupRows(QuorumRows rows) implements RowStore {
    @Override
    public CompletableFuture<Optional<Row>> read(Storage storage, Key key) {
        return rows.read(storage, key);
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
    public CompletableFuture<RowPage> scan(Storage storage, HashRange range, int limit) {
        return rows.scan(storage, range, limit);
    }

    @Override
    public CompletableFuture<RowPage> settle(Storage storage, HashRange range, int limit) {
        throw onlyOnCassandra();
    }

    @Override
    public CompletableFuture<List<Row>> settle(ShardId shard, List<Long> hashes) {
        throw onlyOnCassandra();
    }

    @Override
    public CompletableFuture<RowPage> settleAmongMost(Storage storage, HashRange range, int limit) {
        throw onlyOnCassandra();
    }

    @Override
    public CompletableFuture<RowPage> gather(Storage storage, HashRange range, int limit) {
        throw onlyOnCassandra();
    }

    @Override
    public CompletableFuture<RowPage> peek(Storage storage, HashRange range, int limit) {
        throw onlyOnCassandra();
    }

    @Override
    public CompletableFuture<List<Row>> lookUp(ShardId shard, List<Long> hashes) {
        throw onlyOnCassandra();
    }

    @Override
    public CompletableFuture<Void> purge(Storage storage, long micros) {
        throw onlyOnCassandra();
    }

    static UnsupportedOperationException onlyOnCassandra() {
        return new UnsupportedOperationException("only a ring of Cassandra is asked this");
    }
}
