package dev.decant.cassandra;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import com.datastax.oss.driver.api.core.metadata.Node;
import dev.decant.bulk.FenceMarkers;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.PlacementName;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The keyspaces and tables. A site is a datacenter of the same name. */
public final class Schema {
    public static final String CATALOG = "decant_catalog";
    static final int REPLICAS = 3;

    /**
     * A read repair that gets no answer in this time goes to further replicas, and counts their answers whatever their
     * site. So it must be longer than anyone waits for {@code settle}, or a near replica would answer for a far one.
     */
    static final Duration SPARE_REPAIR_AFTER = StatementProfile.FAR.timeout.plusSeconds(2);

    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** The percentile alone would creep up while a replica is paused, since the waits count toward it. */
    static final String SPECULATIVE_RETRY = "MIN(99p,10ms)";

    private static final String QUORUM_OPTIONS = "read_repair = 'BLOCKING' AND speculative_retry = '"
            + SPECULATIVE_RETRY + "'" + " AND additional_write_policy = '" + SPARE_REPAIR_AFTER.toMillis() + "ms'";

    private static final String ROWS =
            "(storage blob, shard int, hash bigint, key text, cell blob, PRIMARY KEY ((storage, shard), hash, key))";
    private static final String HOT = "compression = {'class': 'LZ4Compressor', 'chunk_length_in_kb': 16}"
            + " AND compaction = {'class': 'UnifiedCompactionStrategy', 'scaling_parameters': 'T4'}";
    private static final String COLD =
            "compression = {'class': 'ZstdCompressor', 'compression_level': 2, 'chunk_length_in_kb': 64}"
                    + " AND compaction = {'class': 'UnifiedCompactionStrategy', 'scaling_parameters': 'T8'}";

    private static final String LINES =
            "(shelf text, sheet text, key ascii, value blob, PRIMARY KEY (shelf, sheet, key))";
    /**
     * Small and always changing: flush often and merge eagerly, so that reads do not wade through erased lines. But not
     * each flush into the whole catalog.
     */
    private static final String METADATA = "gc_grace_seconds = 900 AND memtable_flush_period_in_ms = 60000"
            + " AND compression = {'class': 'LZ4Compressor', 'chunk_length_in_kb': 4}"
            + " AND compaction = {'class': 'UnifiedCompactionStrategy', 'scaling_parameters': 'T4, L10',"
            + " 'base_shard_count': 1} AND comment = '" + CatalogFormat.COMMENT + "'";

    /** One keyspace with its one table. */
    record Part(String keyspace, Map<String, Integer> replicas, String table, String columns, String options) {
        List<String> statements() {
            String name = keyspace + "." + table;
            // With a fixed id, two operators who make the schema at once make the same table.
            UUID id = UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
            return List.of(
                    createKeyspace(keyspace, replicas),
                    "CREATE TABLE IF NOT EXISTS %s %s WITH ID = '%s' AND %s AND %s"
                            .formatted(name, columns, id, QUORUM_OPTIONS, options));
        }
    }

    private Schema() {}

    /** The keyspace that only this site has. */
    public static String catalogOf(String site) {
        return CATALOG + "_" + FenceMarkers.plain(site);
    }

    private static String createKeyspace(String name, Map<String, ?> replicas) {
        return "CREATE KEYSPACE IF NOT EXISTS " + name + replication(replicas);
    }

    private static String replication(Map<String, ?> replicas) {
        return replicas.entrySet().stream()
                .map(site -> "'" + site.getKey() + "': " + site.getValue())
                .collect(joining(", ", " WITH replication = {'class': 'NetworkTopologyStrategy', ", "}"));
    }

    /** The keyspace of a placement, given by either of its names. */
    public static String keyspaceOf(String placement) {
        return "decant_" + PlacementName.shorten(placement).replace('-', '_');
    }

    /** What {@link #create(StoreConfig, String, Collection)} would run. It refuses what that would. */
    public static List<String> statements(StoreConfig config, String ring, Collection<String> sites) {
        try (CqlSession session = DriverSettings.connect(config, ring)) {
            requireNodes(ring, session, sites);
            return parts(config, ring, session).stream()
                    .flatMap(part -> part.statements().stream())
                    .toList();
        }
    }

    /** Makes what is missing, for all sites, on every ring. Blocks until all nodes agree. Safe to repeat. */
    public static void create(StoreConfig config) {
        onEveryRing(config, ring -> create(config, ring, List.of())).join();
    }

    static CompletableFuture<Void> onEveryRing(StoreConfig config, Consumer<String> work) {
        return CompletableFuture.allOf(config.rings().keySet().stream()
                .map(ring -> CompletableFuture.runAsync(() -> work.accept(ring), task -> new Thread(task).start()))
                .toArray(CompletableFuture[]::new));
    }

    /** Makes what is missing on one ring, which must have nodes in each of these sites. */
    public static void create(StoreConfig config, String ring, Collection<String> sites) {
        try (CqlSession session = DriverSettings.connect(config, ring)) {
            requireNodes(ring, session, sites);
            // Through one node, each statement can follow the last at once, and agreement is awaited only at the end.
            session.setSchemaMetadataEnabled(false);
            Node node = coordinator(session);
            parts(config, ring, session).forEach(part -> part.statements().forEach(cql -> run(session, node, cql)));
            Set<String> retired = FenceMarkers.retiredFor(config.site(), keyspaces(session, node));
            awaitAgreement(ring, session, node, site -> !retired.contains(site));
        }
    }

    private static void requireNodes(String ring, CqlSession session, Collection<String> sites) {
        List<String> reached = session.getMetadata().getNodes().values().stream()
                .map(Node::getDatacenter)
                .toList();
        if (!reached.containsAll(sites)) {
            throw new IllegalStateException("ring " + ring + " must have nodes in each of " + sites);
        }
    }

    /** The sites that hold the catalog and are not retired. None, if there is no catalog yet. */
    public static Set<String> sitesOfCatalog(StoreConfig config) {
        try (CqlSession session = DriverSettings.connect(config, config.catalogRing())) {
            Map<String, Set<String>> keyspaces = keyspaces(session, null);
            Set<String> sites = new TreeSet<>(keyspaces.getOrDefault(CATALOG, Set.of()));
            sites.removeAll(FenceMarkers.retiredFor(config.site(), keyspaces));
            return sites;
        }
    }

    /** A small partition that every site has, for those who run no store. No rows, if there is no catalog yet. */
    public static List<MetadataRow> readCatalog(StoreConfig config, MetadataPartition partition) {
        try (CqlSession session = DriverSettings.connect(config, config.catalogRing())) {
            if (!CatalogFormat.requireOursOrNone(session)) {
                return List.of();
            }
            SimpleStatement read = SimpleStatement.newInstance(
                            "SELECT key, writetime(value), value FROM " + CATALOG
                                    + ".lines WHERE shelf = ? AND sheet = ?",
                            partition.group(),
                            partition.name())
                    .setConsistencyLevel(ConsistencyLevel.LOCAL_QUORUM)
                    .setTimeout(PATIENCE);
            return session.execute(read).all().stream()
                    .map(row -> new MetadataRow(
                            requireNonNull(row.getString(0)), row.getLong(1), ByteUtils.getArray(row.getByteBuffer(2))))
                    .toList();
        }
    }

    /** What still ties this site to those on a ring of stock nodes, which only an operator can fence. */
    static List<String> tiesTo(StoreConfig config, String ring, Collection<String> sites) {
        try (CqlSession session = DriverSettings.connect(config, ring)) {
            List<String> ties = new ArrayList<>();
            for (Node node : session.getMetadata().getNodes().values()) {
                if (sites.contains(node.getDatacenter())) {
                    ties.add("node " + node.getEndPoint());
                } else if (config.site().equals(node.getDatacenter())) {
                    keyspaces(session, node).forEach((name, replicas) -> {
                        if (FenceMarkers.isShared(name, replicas, config.site(), sites)) {
                            ties.add("keyspace " + name);
                        }
                    });
                }
            }
            return ties.stream().distinct().sorted().toList();
        }
    }

    /** Each with the sites that its replication names. */
    private static Map<String, Set<String>> keyspaces(CqlSession session, @Nullable Node node) {
        Map<String, Set<String>> keyspaces = new TreeMap<>();
        replications(session, node).forEach((name, bySite) -> keyspaces.put(name, bySite.keySet()));
        return keyspaces;
    }

    /** Of each keyspace, how many replicas it has in each site, as Cassandra writes that. */
    private static Map<String, Map<String, String>> replications(CqlSession session, @Nullable Node node) {
        Map<String, Map<String, String>> replications = new TreeMap<>();
        for (Row row : run(session, node, "SELECT keyspace_name, replication FROM system_schema.keyspaces")) {
            Map<String, String> bySite = new TreeMap<>(row.getMap(1, String.class, String.class));
            bySite.remove("class");
            replications.put(row.getString(0), bySite);
        }
        return replications;
    }

    private static Node coordinator(CqlSession session) {
        return session.execute("SELECT key FROM system.local")
                .getExecutionInfo()
                .getCoordinator();
    }

    private static ResultSet run(CqlSession session, @Nullable Node node, String cql) {
        return session.execute(SimpleStatement.newInstance(cql).setNode(node).setTimeout(PATIENCE));
    }

    /** The driver's own check passes over the nodes of other sites, since it has no connection to them. */
    private static void awaitAgreement(String ring, CqlSession session, Node node, Predicate<String> sites) {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (true) {
            UUID version = run(session, node, "SELECT schema_version FROM system.local")
                    .one()
                    .getUuid(0);
            List<String> behind =
                    run(session, node, "SELECT peer, schema_version, data_center FROM system.peers_v2").all().stream()
                            .filter(peer ->
                                    !version.equals(peer.getUuid(1)) && sites.test(String.valueOf(peer.getString(2))))
                            .map(peer -> peer.getInetAddress(0).getHostAddress())
                            .toList();
            if (behind.isEmpty()) {
                return;
            }
            if (Instant.now().isAfter(deadline)) {
                throw new IllegalStateException(
                        "ring " + ring + " has the schema, but these nodes do not show it yet: " + behind);
            }
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
    }

    private static int countOf(@Nullable String replicas) {
        return replicas != null && replicas.matches("\\d{1,9}") ? Integer.parseInt(replicas) : 0;
    }

    /** What the ring should hold, given the nodes that it has now in sites that are not retired. */
    static List<Part> parts(StoreConfig config, String ring, CqlSession session) {
        SortedMap<String, Integer> replicas = new TreeMap<>();
        for (Node node : session.getMetadata().getNodes().values()) {
            replicas.merge(node.getDatacenter(), 1, (count, one) -> Math.min(REPLICAS, count + one));
        }
        // A stock node that was emptied does not hear of a peer that is down, but the ring's other keyspaces show it.
        replications(session, null).forEach((keyspace, bySite) -> {
            if (FenceMarkers.isShared(keyspace, bySite.keySet(), config.site(), replicas.keySet())) {
                replicas.replaceAll((site, count) -> Math.max(count, Math.min(REPLICAS, countOf(bySite.get(site)))));
            }
        });
        replicas.keySet().removeAll(FenceMarkers.retiredFor(config.site(), keyspaces(session, null)));
        List<Part> parts = new ArrayList<>();
        if (ring.equals(config.catalogRing())) {
            CatalogFormat.requireOursOrNone(session);
            parts.add(new Part(CATALOG, replicas, "lines", LINES, METADATA));
            replicas.forEach((site, count) ->
                    parts.add(new Part(catalogOf(site), Map.of(site, count), "lines", LINES, METADATA)));
        }
        new TreeMap<>(config.placements()).forEach((name, placement) -> {
            if (placement.ring().equals(ring)) {
                String options = placement.profile() == PlacementConfig.Profile.HOT ? HOT : COLD;
                parts.add(new Part(keyspaceOf(name), replicas, "rows", ROWS, options));
            }
        });
        return parts;
    }
}
