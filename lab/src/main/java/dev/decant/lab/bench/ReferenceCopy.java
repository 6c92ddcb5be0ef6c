package dev.decant.lab.bench;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BatchableStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import dev.decant.cassandra.DriverNetwork;
import dev.decant.cassandra.DriverSettings;
import dev.decant.cassandra.PlacementConfig;
import dev.decant.cassandra.Schema;
import dev.decant.cassandra.StoreConfig;
import dev.decant.cluster.LocalCluster;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * What a careful engineer would write with the driver alone: workers in every site scan pages and write them at local
 * quorum, and Cassandra carries the rows to the other sites. It verifies nothing, and ignores concurrent writes. It
 * fills keyspaces of its own, made like the placements, so that it leaves Decant's untouched.
 */
final class ReferenceCopy implements AutoCloseable {
    private static final int PAGE_ROWS = 512;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int ATTEMPTS = 10;

    /** How a page is written. */
    enum Style {
        BATCHES,
        ROW_BY_ROW
    }

    private static final String PREFIX = "reference-";

    /** Lies within one shard of both storages. */
    record Piece(Storage from, Storage to, HashRange range) {}

    private record Place(String site, String ring) {}

    private final LocalCluster cluster;
    private final Map<String, String> rings;
    private final Map<Place, CqlSession> sessions = new HashMap<>();
    private final Map<List<Object>, PreparedStatement> prepared = new ConcurrentHashMap<>();

    ReferenceCopy(LocalCluster cluster) {
        this.cluster = cluster;
        this.rings = cluster.file().rings();
        Schema.create(storage(cluster.sites().get(0)));
        for (String site : cluster.sites()) {
            cluster.storage(site)
                    .rings()
                    .forEach((name, ring) -> sessions.put(
                            new Place(site, name),
                            DriverSettings.builder(site, ring, DriverNetwork.OWN)
                                    .build()));
        }
    }

    /** Where a site's copies go. */
    StoreConfig storage(String site) {
        StoreConfig decants = cluster.storage(site);
        Map<String, PlacementConfig> own = new TreeMap<>();
        decants.placements().forEach((name, placement) -> own.put(PREFIX + name, placement));
        return decants.withPlacements(own);
    }

    /** One for each site, in their order. */
    List<CqlSession> sessions(String placement) {
        return cluster.sites().stream()
                .map(site -> sessions.get(new Place(site, requireNonNull(rings.get(placement)))))
                .toList();
    }

    static String keyspace(String placement) {
        return Schema.keyspaceOf(PREFIX + placement);
    }

    /** Copies the pieces with so many workers, and gives the number of rows. */
    long copy(List<Piece> pieces, Style style, int workers) {
        List<String> sites = cluster.sites();
        ExecutorService pool = Executors.newFixedThreadPool(workers);
        try {
            List<CompletableFuture<Long>> copies = new ArrayList<>();
            for (Piece piece : pieces) {
                String site = sites.get(copies.size() % sites.size());
                copies.add(CompletableFuture.supplyAsync(() -> copy(piece, style, site), pool));
            }
            return copies.stream().mapToLong(CompletableFuture::join).sum();
        } finally {
            pool.shutdownNow();
        }
    }

    /** One page is read while the last is being written. */
    private long copy(Piece piece, Style style, String site) {
        CqlSession source = requireNonNull(sessions.get(
                new Place(site, requireNonNull(rings.get(piece.from().placement())))));
        CqlSession target = requireNonNull(
                sessions.get(new Place(site, requireNonNull(rings.get(piece.to().placement())))));
        CompletableFuture<?> written = CompletableFuture.completedFuture(null);
        long rows = 0;
        for (HashRange left = piece.range(); !left.isEmpty(); ) {
            List<Row> page = read(source, piece.from(), left);
            List<Statement<?>> writes = writes(target, piece.to(), page, style);
            written.join();
            written = CompletableFuture.allOf(writes.stream()
                    .map(write -> execute(target, write, ATTEMPTS))
                    .toArray(CompletableFuture[]::new));
            rows += page.size();
            left = left.startingAt(
                    page.size() < PAGE_ROWS
                            ? left.to()
                            : page.get(PAGE_ROWS - 1).getLong(0) + 1);
        }
        written.join();
        return rows;
    }

    private List<Row> read(CqlSession session, Storage from, HashRange range) {
        String select = "SELECT hash, key, cell, WRITETIME(cell) FROM decant_" + from.placement()
                + ".rows WHERE storage = ? AND shard = ? AND hash >= ? AND hash < ? LIMIT " + PAGE_ROWS;
        Statement<?> scan =
                prepare(session, select).bind(id(from), from.shardOf(range.from()), range.from(), range.to());
        return execute(session, scan, ATTEMPTS).join();
    }

    private List<Statement<?>> writes(CqlSession session, Storage to, List<Row> page, Style style) {
        PreparedStatement insert = prepare(
                session,
                "INSERT INTO " + keyspace(to.placement())
                        + ".rows (storage, shard, hash, key, cell) VALUES (?, ?, ?, ?, ?) USING TIMESTAMP ?");
        ByteBuffer id = id(to);
        List<BatchableStatement<?>> inserts = new ArrayList<>();
        for (Row row : page) {
            long hash = row.getLong(0);
            inserts.add(
                    insert.bind(id, to.shardOf(hash), hash, row.getString(1), row.getByteBuffer(2), row.getLong(3)));
        }
        return style == Style.ROW_BY_ROW || inserts.isEmpty()
                ? List.copyOf(inserts)
                : List.of(BatchStatement.newInstance(BatchType.UNLOGGED, inserts));
    }

    /** An unpaced copy can overload the ring, and then it tries again. */
    private static CompletableFuture<List<Row>> execute(CqlSession session, Statement<?> statement, int attempts) {
        return session.executeAsync(statement.setTimeout(TIMEOUT))
                .toCompletableFuture()
                .thenApply(result -> {
                    List<Row> rows = new ArrayList<>();
                    result.currentPage().forEach(rows::add);
                    return rows;
                })
                .exceptionallyCompose(failure -> attempts > 1
                        ? execute(session, statement, attempts - 1)
                        : CompletableFuture.failedFuture(failure));
    }

    private PreparedStatement prepare(CqlSession session, String query) {
        return prepared.computeIfAbsent(List.of(session, query), key -> session.prepare(query));
    }

    static ByteBuffer id(Storage storage) {
        return ByteBuffer.wrap(HexFormat.of().parseHex(storage.id()));
    }

    @Override
    public void close() {
        sessions.values().forEach(CqlSession::close);
    }
}
