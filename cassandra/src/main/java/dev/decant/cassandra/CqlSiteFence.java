package dev.decant.cassandra;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.SiteFence;
import dev.decant.protocol.port.Unavailable;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** {@link SiteFence} by changes of the schema, which Decant's own storage nodes act on. */
final class CqlSiteFence implements SiteFence {
    private final StoreConfig config;
    private final ProtocolLoop loop;
    private final RingSession catalog;
    private final Map<String, KeyspaceClient> catalogs = new HashMap<>();

    CqlSiteFence(StoreConfig config, ProtocolLoop loop, RingSession catalog) {
        this.config = config;
        this.loop = loop;
        this.catalog = catalog;
    }

    @Override
    public CompletableFuture<Void> fence(Collection<String> sites) {
        return Schema.onEveryRing(config, ring -> Schema.retire(config, ring, sites))
                .handleAsync(
                        (fenced, failure) -> {
                            if (failure != null) {
                                throw new Unavailable("cannot change the schema: " + failure.getMessage(), failure);
                            }
                            return null;
                        },
                        loop);
    }

    @Override
    public CompletableFuture<Void> writeTo(String site, MetadataPartition partition, MetadataRow row) {
        KeyspaceClient keyspace =
                catalogs.computeIfAbsent(site, it -> new KeyspaceClient(Schema.catalogOf(it), catalog, loop));
        return keyspace.prepare(CqlMetadataStore.WRITE)
                .thenCompose(write -> keyspace.execute(
                        CqlMetadataStore.bind(write, partition, row).setConsistencyLevel(ConsistencyLevel.QUORUM),
                        StatementProfile.FAR))
                .thenAccept(written -> {});
    }
}
