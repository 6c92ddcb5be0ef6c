package dev.decant.cassandra;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import dev.decant.protocol.lease.ServerRegistry;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.ProtocolLoop;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** {@link MetadataStore} over two {@code lines} tables: one replicated to every site, and one to this site alone. */
final class CqlMetadataStore implements MetadataStore {
    static final String WRITE =
            "UPDATE %s.lines USING TIMESTAMP ? AND TTL ? SET value = ? WHERE shelf = ? AND sheet = ? AND key = ?";
    /** A row's tombstone is half the size of a range's, and overwrites the row in the memtable. */
    private static final String ERASE_ONE =
            "DELETE FROM %s.lines USING TIMESTAMP ? WHERE shelf = ? AND sheet = ? AND key = ?";

    private static final String ERASE_RANGE =
            "DELETE FROM %s.lines USING TIMESTAMP ? WHERE shelf = ? AND sheet = ? AND key >= ? AND key <= ?";

    private record Table(
            KeyspaceClient keyspace,
            WriteCoalescer writes,
            MetadataReadCoalescer here,
            MetadataReadCoalescer most,
            MetadataReadCoalescer everywhere,
            MetadataReadCoalescer all) {
        Table(KeyspaceClient keyspace, ProtocolLoop loop) {
            this(
                    keyspace,
                    new WriteCoalescer(keyspace, loop),
                    new MetadataReadCoalescer(keyspace, loop, ConsistencyLevel.LOCAL_QUORUM),
                    new MetadataReadCoalescer(keyspace, loop, ConsistencyLevel.QUORUM),
                    new MetadataReadCoalescer(keyspace, loop, ConsistencyLevel.EACH_QUORUM),
                    new MetadataReadCoalescer(keyspace, loop, ConsistencyLevel.ALL));
        }
    }

    private final Table everywhere;
    private final Table ofSite;
    private final Runnable vouchForRegistry;

    /** @param vouchForRegistry throws if what has just been read of the server registry may lack a server with a lease */
    CqlMetadataStore(ProtocolLoop loop, KeyspaceClient everywhere, KeyspaceClient ofSite, Runnable vouchForRegistry) {
        this.vouchForRegistry = vouchForRegistry;
        this.everywhere = new Table(everywhere, loop);
        this.ofSite = new Table(ofSite, loop);
    }

    @Override
    public CompletableFuture<Void> write(MetadataPartition partition, List<MetadataRow> rows) {
        Table table = tableOf(partition);
        return table.keyspace()
                .prepare(WRITE)
                .thenCompose(write -> table.writes()
                        .send(rows.stream()
                                .map(row -> update(write, partition, row))
                                .toList()));
    }

    private static WriteCoalescer.Write update(PreparedStatement write, MetadataPartition partition, MetadataRow row) {
        return new WriteCoalescer.Write(
                partition.group(), bind(write, partition, row), row.key().length() + row.value().length);
    }

    static BoundStatement bind(PreparedStatement write, MetadataPartition partition, MetadataRow row) {
        int seconds = Math.toIntExact(partition.keep().plusNanos(999_999_999).toSeconds());
        return write.bind(
                row.stamp(), seconds, ByteBuffer.wrap(row.value()), partition.group(), partition.name(), row.key());
    }

    @Override
    public CompletableFuture<Void> erase(MetadataPartition partition, String first, String last, long stamp) {
        Table table = tableOf(partition);
        var statement = first.equals(last)
                ? table.keyspace()
                        .prepare(ERASE_ONE)
                        .thenApply(erase -> erase.bind(stamp, partition.group(), partition.name(), first))
                : table.keyspace()
                        .prepare(ERASE_RANGE)
                        .thenApply(erase -> erase.bind(stamp, partition.group(), partition.name(), first, last));
        return statement.thenCompose(bound -> table.writes()
                .send(List.of(new WriteCoalescer.Write(partition.group(), bound, first.length() + last.length()))));
    }

    @Override
    public CompletableFuture<List<MetadataRow>> read(MetadataPartition partition, String from, int limit) {
        CompletableFuture<List<MetadataRow>> read = tableOf(partition).here().read(partition, from, limit);
        return partition.equals(ServerRegistry.PARTITION)
                ? read.thenApply(rows -> {
                    vouchForRegistry.run();
                    return rows;
                })
                : read;
    }

    @Override
    public CompletableFuture<List<MetadataRow>> settle(MetadataPartition partition, String from, int limit) {
        return tableOf(partition).everywhere().read(partition, from, limit);
    }

    @Override
    public CompletableFuture<List<MetadataRow>> settleAmongMost(MetadataPartition partition, String from, int limit) {
        return tableOf(partition).most().read(partition, from, limit);
    }

    @Override
    public CompletableFuture<List<MetadataRow>> gather(MetadataPartition partition, String from, int limit) {
        return tableOf(partition).all().read(partition, from, limit);
    }

    private Table tableOf(MetadataPartition partition) {
        return partition.scope() == MetadataPartition.Scope.SITE ? ofSite : everywhere;
    }
}
