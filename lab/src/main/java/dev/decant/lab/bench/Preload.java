package dev.decant.lab.bench;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import dev.decant.bulk.BulkClient;
import dev.decant.cassandra.DriverNetwork;
import dev.decant.cassandra.DriverSettings;
import dev.decant.cassandra.PlacementConfig;
import dev.decant.cassandra.RingConfig;
import dev.decant.cassandra.Schema;
import dev.decant.cassandra.StoreConfig;
import dev.decant.client.DecantClient;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.history.HistoryEntry.Access;
import dev.decant.lab.history.Outcome;
import dev.decant.lab.history.Table;
import dev.decant.lab.history.Verb;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.lab.load.ReviewDocuments;
import dev.decant.mover.config.Durations;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Fills new tables. On Cassandra, through the API or CQL, that takes minutes and leaves hints behind for minutes more. So each row is
 * written once, to a keyspace with one replica, and every site loads it from there as SSTables. It then goes on record
 * as an acknowledged write, so the checker holds every later read to it, and would notice a row that the load missed.
 */
final class Preload {
    private static final String STAGING = "preload";
    private static final int DOCS_PER_CHUNK = 2048;
    private static final int WRITERS = 8;
    private static final int LOADERS = 128;
    private static final int BUSY_BYTES = 256 << 20;
    private static final long CHUNK_BYTES = 16 << 20;
    private static final int ATTEMPTS = 10;
    private static final Duration AGREEMENT_PATIENCE = Duration.ofMinutes(10);

    private record Chunk(int table, int from, int to) {}

    private record Delivery(BulkClient site, int table, HashRange range) {}

    private final LocalCluster cluster;
    private final Load load;
    private final StoreConfig staging;
    private final Map<Integer, Storage> primaries;
    private final Semaphore room = new Semaphore(BUSY_BYTES);

    private Preload(LocalCluster cluster, Load load) {
        this.cluster = cluster;
        this.load = load;
        StoreConfig first = cluster.storage(cluster.sites().get(0));
        this.staging = first.withPlacements(
                Map.of(STAGING, new PlacementConfig(first.catalogRing(), PlacementConfig.Profile.HOT)));
        DecantClient client = cluster.client(first.site());
        this.primaries = IntStream.range(0, load.tables().size())
                .filter(table -> load.tables().get(table).docs() > 0)
                .boxed()
                .parallel()
                .collect(toMap(
                        table -> table,
                        table -> located(first, primaryOf(client, load.tables().get(table)))));
    }

    static void run(LocalCluster cluster, Load load) {
        Duration delay = Durations.parse(requireNonNull(cluster.file().delay()));
        cluster.delay(Duration.ZERO);
        if (cluster.isOnCassandra()) {
            throughStaging(cluster, load);
        } else {
            throughApi(load);
        }
        cluster.delay(delay);
    }

    private static void throughApi(Load load) {
        load.preload();
        Instant written = Instant.now();
        load.tables().stream().map(Table::placement).distinct().forEach(placement -> {
            if (load.clients().size() > 1
                    && !RetryingCalls.await(
                            AGREEMENT_PATIENCE, () -> load.agreedUpTo(placement).isAfter(written))) {
                throw new IllegalStateException("the sites did not come to agree");
            }
        });
    }

    private static void throughStaging(LocalCluster cluster, Load load) {
        Preload preload = new Preload(cluster, load);
        preload.createStaging();
        try (SiteStore first = SiteStore.open(preload.staging)) {
            inParallel(preload.chunks(), WRITERS, chunk -> preload.write(chunk, first));
        }
        preload.deliver();
        preload.execute("TRUNCATE " + Schema.keyspaceOf(STAGING) + ".rows");
    }

    private void createStaging() {
        Schema.create(staging);
        execute(
                "ALTER KEYSPACE %s WITH replication = {'class': 'NetworkTopologyStrategy', '%s': 1} AND durable_writes = false"
                        .formatted(Schema.keyspaceOf(STAGING), staging.site()));
    }

    private void execute(String cql) {
        RingConfig ring = staging.ring(staging.catalogRing());
        try (CqlSession session =
                DriverSettings.builder(staging.site(), ring, DriverNetwork.OWN).build()) {
            session.execute(SimpleStatement.newInstance(cql).setTimeout(Duration.ofMinutes(1)));
        }
    }

    private List<Chunk> chunks() {
        List<Chunk> chunks = new ArrayList<>();
        for (int table : primaries.keySet()) {
            int docs = load.tables().get(table).docs();
            for (int from = 0; from < docs; from += DOCS_PER_CHUNK) {
                chunks.add(new Chunk(table, from, Math.min(docs, from + DOCS_PER_CHUNK)));
            }
        }
        return chunks;
    }

    /** A row's tag serves as the id of its write. */
    private void write(Chunk chunk, SiteStore site) {
        Table table = load.tables().get(chunk.table());
        long start = load.recorder().now();
        List<Row> rows = new ArrayList<>();
        for (int key = chunk.from(); key < chunk.to(); key++) {
            long id = ThreadLocalRandom.current().nextLong(1, 1L << 60);
            Version version = new Version(site.loop().wallMicros(), id);
            rows.add(Row.document(
                    Key.of(ReviewDocuments.key(key)), version, ReviewDocuments.document(table.name(), key, id)));
            // No client runs yet, so it does no harm that the record is ahead of the rings.
            load.recorder()
                    .add(new Access(
                            Verb.PUT, 0, chunk.table(), key, id, start, start, Outcome.DONE, id, version.toString()));
        }
        persistently(() -> site.await(() -> site.rows().write(staged(chunk.table()), rows)));
    }

    private void deliver() {
        List<BulkClient> sites = cluster.sites().stream()
                .map(cluster::storage)
                .map(site -> new BulkClient(
                        Runnable::run,
                        name -> Testbed.bulkRing(name.equals(staging.fullName(STAGING)) ? staging : site, name),
                        List.of(),
                        () -> {}))
                .toList();
        List<Delivery> deliveries = new ArrayList<>();
        primaries.forEach((table, primary) -> {
            for (int shard = 0; shard < primary.shards(); shard++) {
                for (BulkClient site : sites) {
                    deliveries.add(new Delivery(site, table, primary.rangeOf(shard)));
                }
            }
        });
        try {
            inParallel(deliveries, LOADERS, this::deliver);
        } finally {
            sites.forEach(BulkClient::close);
        }
    }

    /** Many small tables go at once, but only a few large shards. */
    private void deliver(Delivery delivery) {
        Storage to = requireNonNull(primaries.get(delivery.table()));
        int bytes = (int) (load.tables().get(delivery.table()).docs() * Workload.BYTES_PER_DOC / to.shards());
        room.acquireUninterruptibly(bytes);
        try {
            for (HashRange left = delivery.range(); !left.isEmpty(); ) {
                HashRange rest = left;
                left = left.startingAt(persistently(() -> delivery.site()
                                .load(staged(delivery.table()), to, rest, CHUNK_BYTES)
                                .join())
                        .end());
            }
        } finally {
            room.release(bytes);
        }
    }

    private Storage staged(int table) {
        return new Storage(
                requireNonNull(primaries.get(table)).id(),
                staging.fullName(STAGING),
                primaries.get(table).shards());
    }

    private static <T> void inParallel(List<T> items, int threads, Consumer<T> work) {
        ExecutorService pool = Executors.newFixedThreadPool(threads);
        try {
            items.stream()
                    .map(item -> CompletableFuture.runAsync(() -> work.accept(item), pool))
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            pool.shutdownNow();
        }
    }

    private static <T> T persistently(Supplier<T> call) {
        for (int attempt = 1; ; attempt++) {
            try {
                return call.get();
            } catch (CompletionException e) {
                if (attempt == ATTEMPTS) {
                    throw e;
                }
                Testbed.sleep(Duration.ofSeconds(1));
            }
        }
    }

    private static Storage located(StoreConfig config, Storage shown) {
        return new Storage(shown.id(), config.fullName(shown.placement()), shown.shards());
    }

    /** With its placement's short name, as the API shows it. */
    static Storage primaryOf(DecantClient client, Table table) {
        var primary = client.tables().get(table.name()).execute().primary();
        return new Storage(primary.id(), primary.placement(), primary.shards());
    }
}
