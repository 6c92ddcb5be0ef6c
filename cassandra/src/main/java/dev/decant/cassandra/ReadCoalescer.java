package dev.decant.cassandra;

import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the point reads of one turn of the loop as one statement a shard. A read joins only a statement that has not
 * been sent: one already on its way could miss a write that was acknowledged before this read began.
 */
final class ReadCoalescer {
    private static final String ONE = "SELECT " + CqlRowStore.COLUMNS + " FROM %s.rows"
            + " WHERE storage = ? AND shard = ? AND hash = ? AND key = ?";
    private static final String MANY =
            "SELECT " + CqlRowStore.COLUMNS + " FROM %s.rows WHERE storage = ? AND shard = ? AND hash IN ?";

    static final int MAX_KEYS = 64;
    /** A read of more keys may take a while before another node is asked too. */
    private static final int QUICK_KEYS = 12;

    private record Read(Key key, CompletableFuture<Optional<Row>> result) {}

    private final KeyspaceClient keyspace;
    private final ProtocolLoop loop;
    private Map<PartitionKey, List<Read>> gathered = new LinkedHashMap<>();

    ReadCoalescer(KeyspaceClient keyspace, ProtocolLoop loop) {
        this.keyspace = keyspace;
        this.loop = loop;
    }

    /** @param shared whether the row is likely to be small enough to share a statement */
    CompletableFuture<Optional<Row>> read(Storage storage, Key key, boolean shared) {
        Read read = new Read(key, new CompletableFuture<>());
        PartitionKey shard = PartitionKey.of(storage, key);
        if (!shared) {
            send(shard, List.of(read));
            return read.result();
        }
        if (gathered.isEmpty()) {
            loop.execute(this::flush);
        }
        gathered.computeIfAbsent(shard, unused -> new ArrayList<>(1)).add(read);
        return read.result();
    }

    private void flush() {
        Map<PartitionKey, List<Read>> shards = gathered;
        gathered = new LinkedHashMap<>();
        shards.forEach(this::sendInGroups);
    }

    private void sendInGroups(PartitionKey shard, List<Read> reads) {
        for (int from = 0; from < reads.size(); from += MAX_KEYS) {
            send(shard, reads.subList(from, Math.min(reads.size(), from + MAX_KEYS)));
        }
    }

    private void send(PartitionKey shard, List<Read> reads) {
        statement(shard, reads)
                .thenCompose(bound -> keyspace.execute(
                        bound, reads.size() > QUICK_KEYS ? StatementProfile.HEAVY : StatementProfile.QUICK))
                .thenApply(ReadCoalescer::byKey)
                .whenComplete((found, failure) -> {
                    if (failure == null) {
                        reads.forEach(read -> read.result().complete(Optional.ofNullable(found.get(read.key()))));
                    } else {
                        reads.forEach(read -> read.result().completeExceptionally(failure));
                    }
                });
    }

    private CompletableFuture<BoundStatement> statement(PartitionKey shard, List<Read> reads) {
        Key first = reads.get(0).key();
        if (reads.stream().allMatch(read -> read.key().equals(first))) {
            return keyspace.prepare(ONE)
                    .thenApply(one ->
                            one.bind(PartitionKey.idBytes(shard.storage()), shard.index(), first.hash(), first.text()));
        }
        List<Long> hashes =
                reads.stream().map(read -> read.key().hash()).distinct().toList();
        return keyspace.prepare(MANY)
                .thenApply(many -> many.bind(PartitionKey.idBytes(shard.storage()), shard.index(), hashes));
    }

    private static Map<Key, Row> byKey(AsyncResultSet answer) {
        Map<Key, Row> found = new HashMap<>();
        CqlRowStore.rowsOf(answer).forEach(row -> found.put(row.key(), row));
        return found;
    }
}
