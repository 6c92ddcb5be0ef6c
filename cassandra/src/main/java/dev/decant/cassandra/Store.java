package dev.decant.cassandra;

import dev.decant.bulk.BulkRing;
import dev.decant.bulk.wire.Access;
import dev.decant.core.port.Ledger;
import dev.decant.core.port.Loop;
import dev.decant.core.port.Rows;
import dev.decant.core.row.PlacementName;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The ports over Cassandra, for one process. Once open, it is confined to the process's {@link Loop}. It connects to the
 * rings of its configuration and to no others, so nothing that is stored or sent can draw their credentials elsewhere.
 */
public final class Store {
    private final Map<String, Ring> rings = new LinkedHashMap<>();
    private final Map<String, Access> bulkAccess = new HashMap<>();
    private final Ledger ledger;
    private final Rows rows;
    private final StoreConfig config;

    private Store(StoreConfig config, Loop loop, Wiring wiring) {
        this.config = config;
        config.rings().forEach((name, ring) -> {
            rings.put(name, new Ring(name, config, loop, wiring));
            if (ring.bulk() != null) {
                bulkAccess.put(
                        name,
                        new Access(
                                ring.bulk().secret(),
                                Optional.ofNullable(ring.tls()).map(Sessions::context)));
            }
        });
        Ring catalog = rings.get(config.catalogRing());
        CatalogFormat format = new CatalogFormat(catalog);
        ledger = new CqlLedger(
                loop,
                new Keyspace(Schema.CATALOG, catalog, loop, format::check),
                new Keyspace(Schema.catalogOf(config.site()), catalog, loop, format::check));
        rows = new CqlRows(loop, rings);
    }

    /** Does not wait for any ring: calls to one fail until it answers. Any thread may open a store. */
    public static Store open(StoreConfig config, Loop loop, Wiring wiring) {
        return new Store(config, loop, wiring);
    }

    public Ledger ledger() {
        return ledger;
    }

    public Rows rows() {
        return rows;
    }

    /** What a {@link dev.decant.bulk.BulkClient} needs to know of a placement. Any thread may ask. */
    public Optional<BulkRing> bulkRing(String placement) {
        String ring = PlacementName.parse(placement).ring();
        return Optional.ofNullable(bulkAccess.get(ring))
                .map(access -> new BulkRing(
                        Schema.keyspaceOf(placement), config.rings().get(ring).bulkAddresses(), access));
    }

    public StoreConfig config() {
        return config;
    }

    /** The result completes on a thread of the driver. Keep {@link Wiring#io} running until then. */
    public CompletableFuture<Void> close() {
        return CompletableFuture.allOf(rings.values().stream().map(Ring::close).toArray(CompletableFuture[]::new));
    }
}
