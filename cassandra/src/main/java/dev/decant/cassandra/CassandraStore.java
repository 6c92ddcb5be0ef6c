package dev.decant.cassandra;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.metadata.Node;
import dev.decant.bulk.BulkRingConfig;
import dev.decant.bulk.wire.RpcCredentials;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.RowStore;
import dev.decant.protocol.port.SiteFence;
import dev.decant.protocol.row.PlacementName;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The ports over Cassandra, for one process. Once open, it is confined to the process's {@link ProtocolLoop}. It
 * connects to the rings of its configuration and to no others, so nothing that is stored or sent can draw their
 * credentials elsewhere.
 */
public final class CassandraStore {
    private final Map<String, RingSession> rings = new LinkedHashMap<>();
    private final Map<String, RpcCredentials> bulkAccess = new HashMap<>();
    private final MetadataStore metadata;
    private final RowStore rows;
    private final CqlSiteFence fence;
    private final StoreConfig config;

    private CassandraStore(StoreConfig config, Duration lease, ProtocolLoop loop, DriverNetwork wiring) {
        this.config = config;
        config.rings().forEach((name, ring) -> {
            rings.put(name, new RingSession(name, config, loop, wiring));
            ring.bulkCredentials().ifPresent(access -> bulkAccess.put(name, access));
        });
        RingSession catalog = requireNonNull(rings.get(config.catalogRing()));
        CatalogFormat format = new CatalogFormat(catalog);
        CatalogRestarts<Node> restarts = new CatalogRestarts<>(lease, loop::nanos);
        boolean isStock = !bulkAccess.containsKey(config.catalogRing());
        metadata = new CqlMetadataStore(
                loop,
                new KeyspaceClient(Schema.CATALOG, catalog, loop, format::check),
                new KeyspaceClient(Schema.catalogOf(config.site()), catalog, loop, format::check),
                isStock ? () -> restarts.requireLeasesLapsed(catalog.upSince()) : () -> {});
        rows = new CqlRowStore(loop, rings);
        fence = new CqlSiteFence(config, loop, catalog, wiring.beforeBulkCall());
    }

    /**
     * Does not wait for any ring: calls to one fail until it answers. Any thread may open a store.
     *
     * @param lease the longest of this site's servers
     */
    public static CassandraStore open(StoreConfig config, Duration lease, ProtocolLoop loop, DriverNetwork wiring) {
        return new CassandraStore(config, lease, loop, wiring);
    }

    public MetadataStore metadata() {
        return metadata;
    }

    public SiteFence fence() {
        return fence;
    }

    /** Refuses, and says what to do, if a ring cannot be fenced from those sites. It changes nothing. */
    public CompletableFuture<Void> requireFenceable(Collection<String> sites) {
        return fence.requireFenceable(sites);
    }

    public RowStore rows() {
        return rows;
    }

    /** What a {@link dev.decant.bulk.BulkClient} needs to know of a placement. Any thread may ask. */
    public Optional<BulkRingConfig> bulkRing(String placement) {
        String ring = PlacementName.parse(placement).ring();
        return Optional.ofNullable(bulkAccess.get(ring))
                .map(access -> new BulkRingConfig(
                        Schema.keyspaceOf(placement), config.ring(ring).bulkAddresses(), access));
    }

    public StoreConfig config() {
        return config;
    }

    /** The result completes on a thread of the driver. Keep {@link DriverNetwork#io} running until then. */
    public CompletableFuture<Void> close() {
        return CompletableFuture.allOf(
                rings.values().stream().map(RingSession::close).toArray(CompletableFuture[]::new));
    }
}
