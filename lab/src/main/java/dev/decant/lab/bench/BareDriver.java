package dev.decant.lab.bench;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Client;
import dev.decant.lab.load.Op;
import dev.decant.lab.load.ReviewDocuments;
import dev.decant.lab.load.Traffic;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The cheapest way to keep these documents in the same ring: one prepared statement a request, at local quorum, from
 * the clients' own process. It reads no version before a write, and checks nothing that it reads.
 */
final class BareDriver implements Traffic.Sender {
    private static final String ROW = " WHERE storage = ? AND shard = ? AND hash = ? AND key = ?";

    private record Site(CqlSession session, PreparedStatement get, PreparedStatement put, PreparedStatement delete) {}

    private final List<Site> sites;
    private final List<Table> tables;
    private final List<Storage> storages;

    /** The sessions are in the order of the sites, and the storages in that of the tables. */
    BareDriver(List<CqlSession> sessions, String keyspace, List<Table> tables, List<Storage> storages) {
        String rows = keyspace + ".rows";
        this.tables = tables;
        this.storages = storages;
        this.sites = sessions.stream()
                .map(session -> new Site(
                        session,
                        session.prepare("SELECT cell FROM " + rows + ROW),
                        session.prepare(
                                "INSERT INTO " + rows + " (storage, shard, hash, key, cell) VALUES (?, ?, ?, ?, ?)"),
                        session.prepare("DELETE FROM " + rows + ROW)))
                .toList();
    }

    @Override
    public CompletableFuture<Optional<String>> send(Client from, Op op) {
        Site site = sites.get(from.site().index());
        return site.session()
                .executeAsync(statement(site, op))
                .toCompletableFuture()
                .handle((rows, failure) -> Optional.ofNullable(failure).map(Throwable::toString));
    }

    private BoundStatement statement(Site site, Op op) {
        Storage storage = storages.get(op.table());
        ByteBuffer id = ReferenceCopy.id(storage);
        Key key = Key.of(ReviewDocuments.key(op.key()));
        int shard = storage.shardOf(key.hash());
        return switch (op.verb()) {
            case GET -> site.get().bind(id, shard, key.hash(), key.text());
            case DELETE -> site.delete().bind(id, shard, key.hash(), key.text());
            default -> site.put().bind(id, shard, key.hash(), key.text(), document(op));
        };
    }

    private ByteBuffer document(Op op) {
        long write = ThreadLocalRandom.current().nextLong(1L << 32, 1L << 61);
        return ByteBuffer.wrap(ReviewDocuments.document(tables.get(op.table()).name(), op.key(), write));
    }
}
