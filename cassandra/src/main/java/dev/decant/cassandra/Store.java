package dev.decant.cassandra;

import dev.decant.bulk.BulkRing;
import dev.decant.bulk.wire.Access;
import dev.decant.core.port.Ledger;
import dev.decant.core.port.Loop;
import dev.decant.core.port.Rows;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The ports over Cassandra, for one process. Once open, it is confined to the process's {@link Loop}. */
public final class Store {
    private final Map<String, Ring> rings = new LinkedHashMap<>();
    private final Map<String, Access> bulkAccess = new ConcurrentHashMap<>();
    private final Loop loop;
    private final Wiring wiring;
    private final Ledger ledger;
    private final Rows rows;
    private volatile StoreConfig config;
    private volatile Runnable onNodeRestart = () -> {};

    private Store(StoreConfig config, Loop loop, Wiring wiring) {
        this.loop = loop;
        this.wiring = wiring;
        extend(config);
        Ring catalog = rings.get(config.catalogRing());
        CatalogFormat format = new CatalogFormat(catalog);
        ledger = new CqlLedger(
                loop,
                new Keyspace(Schema.CATALOG, catalog, loop, format::check),
                new Keyspace(Schema.catalogOf(config.site()), catalog, loop, format::check));
        rows = new CqlRows(
                loop,
                name -> placements().get(name),
                placement -> new Keyspace(placement.keyspace(), rings.get(placement.ring()), loop));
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
    public Optional<BulkRing> bulkRing(String name) {
        return Optional.ofNullable(placements().get(name))
                .filter(placement -> bulkAccess.containsKey(placement.ring()))
                .map(placement -> new BulkRing(
                        placement.keyspace(),
                        config.rings().get(placement.ring()).bulkAddresses(),
                        bulkAccess.get(placement.ring())));
    }

    public Map<String, Placement> placements() {
        return config.placements();
    }

    public StoreConfig config() {
        return config;
    }

    /** Takes on more rings and placements, from the next call. Those that it has must stay as they are. */
    public void extend(StoreConfig larger) {
        larger.rings().forEach((name, ring) -> {
            rings.computeIfAbsent(name, first -> new Ring(name, larger, loop, wiring, () -> onNodeRestart.run()));
            if (ring.bulk() != null) {
                bulkAccess.computeIfAbsent(
                        name,
                        first -> new Access(
                                ring.bulk().secret(),
                                Optional.ofNullable(ring.tls()).map(Sessions::context)));
            }
        });
        config = larger;
    }

    /** The listener runs on the loop when a node of this site is back from a restart, or stays away. */
    public void onNodeRestart(Runnable listener) {
        onNodeRestart = listener;
    }

    /** The result completes on a thread of the driver. Keep {@link Wiring#io} running until then. */
    public CompletableFuture<Void> close() {
        return CompletableFuture.allOf(rings.values().stream().map(Ring::close).toArray(CompletableFuture[]::new));
    }
}
