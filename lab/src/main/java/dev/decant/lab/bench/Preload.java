package dev.decant.lab.bench;

import dev.decant.client.DecantClient;
import dev.decant.cluster.LocalCluster;
import dev.decant.core.row.Key;
import dev.decant.core.row.Row;
import dev.decant.core.row.Storage;
import dev.decant.core.row.Version;
import dev.decant.lab.history.Entry.Access;
import dev.decant.lab.history.Outcome;
import dev.decant.lab.history.Table;
import dev.decant.lab.history.Verb;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.Reviews;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Fills new tables straight in the rings, a shard's rows together, which is ten times as fast as through the API. Each
 * row goes on record as an acknowledged write, so the checker holds every later read to it.
 */
final class Preload {
    private static final int DOCS_PER_CHUNK = 2048;
    private static final int WORKERS = 16;
    private static final int ATTEMPTS = 10;

    private record Chunk(int table, int from, int to) {}

    private final Load load;
    private final DecantClient client;

    private Preload(Load load, DecantClient client) {
        this.load = load;
        this.client = client;
    }

    static void run(LocalCluster cluster, Load load) {
        Preload preload = new Preload(load, cluster.client(cluster.sites().get(0)));
        List<SiteStore> sites = cluster.sites().stream()
                .map(site -> SiteStore.open(cluster, site))
                .toList();
        ExecutorService workers = Executors.newFixedThreadPool(WORKERS);
        try {
            List<Chunk> chunks = preload.chunks();
            IntStream.range(0, chunks.size())
                    .mapToObj(n -> CompletableFuture.runAsync(
                            () -> preload.write(chunks.get(n), n % sites.size(), sites.get(n % sites.size())), workers))
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            workers.shutdownNow();
            sites.forEach(SiteStore::close);
        }
    }

    /** Shuffled, so that each SSTable holds a little of many tables, as it would after real use. */
    private List<Chunk> chunks() {
        List<Chunk> chunks = new ArrayList<>();
        for (int table = 0; table < load.tables().size(); table++) {
            int docs = load.tables().get(table).docs();
            for (int from = 0; from < docs; from += DOCS_PER_CHUNK) {
                chunks.add(new Chunk(table, from, Math.min(docs, from + DOCS_PER_CHUNK)));
            }
        }
        Collections.shuffle(chunks);
        return chunks;
    }

    /** A row's tag serves as the id of its write. */
    private void write(Chunk chunk, int siteNumber, SiteStore site) {
        Table table = load.tables().get(chunk.table());
        Storage primary = primaryOf(client, table);
        long start = load.recorder().now();
        List<Row> rows = IntStream.range(chunk.from(), chunk.to())
                .mapToObj(key -> {
                    long id = ThreadLocalRandom.current().nextLong(1, 1L << 60);
                    Version version = new Version(site.loop().wallMicros(), id);
                    return Row.document(Key.of(Reviews.key(key)), version, Reviews.document(table.name(), key, id));
                })
                .toList();
        store(site, primary, rows, ATTEMPTS);
        long end = load.recorder().now();
        for (int key = chunk.from(); key < chunk.to(); key++) {
            Version version = rows.get(key - chunk.from()).version();
            long id = version.tag();
            load.recorder()
                    .add(new Access(
                            Verb.PUT,
                            siteNumber,
                            chunk.table(),
                            key,
                            id,
                            start,
                            end,
                            Outcome.DONE,
                            id,
                            version.toString()));
        }
    }

    private static void store(SiteStore site, Storage storage, List<Row> rows, int attempts) {
        try {
            site.await(() -> site.store().rows().write(storage, rows));
        } catch (CompletionException e) {
            if (attempts == 1) {
                throw e;
            }
            Testbed.sleep(Duration.ofSeconds(1));
            store(site, storage, rows, attempts - 1);
        }
    }

    static Storage primaryOf(DecantClient client, Table table) {
        var primary = client.tables().get(table.name()).execute().primary();
        return new Storage(primary.id(), primary.placement(), primary.shards());
    }
}
