package dev.decant.cassandra;

import static dev.decant.cassandra.DoctorFinding.Severity.BREAKS;
import static dev.decant.cassandra.DoctorFinding.Severity.WARNS;
import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import dev.decant.cassandra.Schema.Part;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Examines one ring: its schema, and the settings of each of its nodes in this site. It changes nothing. */
public final class CassandraDoctor {
    private final StoreConfig config;
    private final String ring;
    private final CqlSession session;

    private CassandraDoctor(StoreConfig config, String ring, CqlSession session) {
        this.config = config;
        this.ring = ring;
        this.session = session;
    }

    /** All rings, the gravest findings first. */
    public static List<DoctorFinding> examine(StoreConfig config) {
        List<DoctorFinding> findings = new ArrayList<>();
        Map<String, Set<String>> sitesOfRings = new TreeMap<>();
        for (String ring : new TreeSet<>(config.rings().keySet())) {
            try (CqlSession session = DriverSettings.connect(config, ring)) {
                CassandraDoctor doctor = new CassandraDoctor(withAdded(config, ring, session), ring, session);
                findings.addAll(doctor.examineNodes());
                for (Part part : Schema.parts(doctor.config, ring, session)) {
                    findings.addAll(doctor.examine(part));
                    sitesOfRings
                            .computeIfAbsent(ring, unused -> new TreeSet<>())
                            .addAll(part.replicas().keySet());
                }
            }
        }
        findings.addAll(examineSites(sitesOfRings));
        findings.sort(Comparator.comparing(DoctorFinding::severity));
        return findings;
    }

    /** A ring's replication is judged by the nodes that it has, so only the other rings show that it lacks a site. */
    static List<DoctorFinding> examineSites(Map<String, Set<String>> sitesOfRings) {
        Set<String> all = new TreeSet<>();
        sitesOfRings.values().forEach(all::addAll);
        String advice = "Writes cross sites only within a ring, so each ring needs nodes in all of " + all;
        return sitesOfRings.entrySet().stream()
                .filter(ring -> !ring.getValue().equals(all))
                .map(ring -> new DoctorFinding(
                        BREAKS, ring.getKey(), "sites", ring.getValue().toString(), advice))
                .toList();
    }

    /** A placement that an operator has added is in no file, but its table is on the ring. */
    private static StoreConfig withAdded(StoreConfig config, String ring, CqlSession session) {
        Map<String, PlacementConfig> placements = new HashMap<>(config.placements());
        for (Row row : session.execute("SELECT keyspace_name, table_name FROM system_schema.tables")) {
            String keyspace = requireNonNull(row.getString(0));
            String name = keyspace.replaceFirst("^decant_", "").replace('_', '-');
            if ("rows".equals(row.getString(1))
                    && name.matches(PlacementConfig.NAME)
                    && Schema.keyspaceOf(name).equals(keyspace)) {
                // The doctor checks nothing that depends on the profile.
                placements.put(name, new PlacementConfig(ring, PlacementConfig.Profile.HOT));
            }
        }
        return config.withPlacements(placements);
    }

    /** Nodes that share a fault share its finding. */
    private List<DoctorFinding> examineNodes() {
        Map<DoctorFinding, TreeSet<String>> nodesWith = new LinkedHashMap<>();
        for (Node node : session.getMetadata().getNodes().values()) {
            if (config.site().equals(node.getDatacenter())) {
                String address = node.getEndPoint().toString().replaceFirst("^/", "");
                examine(node)
                        .forEach(finding -> nodesWith
                                .computeIfAbsent(finding, unused -> new TreeSet<>())
                                .add(address));
            }
        }
        List<DoctorFinding> findings = new ArrayList<>();
        nodesWith.forEach((found, nodes) -> findings.add(new DoctorFinding(
                found.severity(),
                ring + ": " + String.join(", ", nodes),
                found.setting(),
                found.value(),
                found.advice())));
        return findings;
    }

    private List<DoctorFinding> examine(Node node) {
        Map<String, String> settings = new HashMap<>();
        try {
            session.execute(SimpleStatement.newInstance("SELECT name, value FROM system_views.settings")
                            .setNode(node))
                    .forEach(row -> settings.put(row.getString(0), row.getString(1)));
        } catch (DriverException e) {
            return List.of(new DoctorFinding(
                    BREAKS, ring, "settings", "unknown", "The node could not be examined: " + e.getMessage()));
        }
        boolean rows =
                config.placements().values().stream().anyMatch(it -> it.ring().equals(ring));
        List<DoctorFinding> findings = new ArrayList<>(RequiredSetting.checkNode(ring, settings));
        findings.addAll(RequiredSetting.checkReadSizes(ring, settings, rows, ring.equals(config.catalogRing())));
        return findings;
    }

    private List<DoctorFinding> examine(Part part) {
        String where = ring + ": " + part.keyspace() + "." + part.table();
        Row keyspace = session.execute("SELECT * FROM system_schema.keyspaces WHERE keyspace_name = ?", part.keyspace())
                .one();
        Row table = session.execute(
                        "SELECT * FROM system_schema.tables WHERE keyspace_name = ? AND table_name = ?",
                        part.keyspace(),
                        part.table())
                .one();
        if (keyspace == null || table == null) {
            return List.of(new DoctorFinding(BREAKS, where, "table", "missing", "Run decant init"));
        }
        List<DoctorFinding> findings = new ArrayList<>(
                examineReplication(where, part, keyspace.getMap("replication", String.class, String.class)));
        Map<String, String> options = new HashMap<>();
        for (Row row : List.of(keyspace, table)) {
            row.getColumnDefinitions()
                    .forEach(column -> options.put(
                            column.getName().asInternal(), Objects.toString(row.getObject(column.getName()), null)));
        }
        findings.addAll(RequiredSetting.check(RequiredSetting.OF_TABLES, where, options));
        return findings;
    }

    static List<DoctorFinding> examineReplication(String where, Part part, Map<String, String> replication) {
        Map<String, String> replicas = new TreeMap<>(replication);
        boolean bySite = replicas.remove("class").endsWith(".NetworkTopologyStrategy");
        String value = replicas.toString();
        if (!bySite
                || !replicas.keySet().equals(part.replicas().keySet())
                || !replicas.values().stream().allMatch(count -> count.matches("[1-9][0-9]*"))) {
            String advice = "A site's quorum needs whole replicas in these sites, and no others (P1, P2): set "
                    + "NetworkTopologyStrategy with " + part.replicas() + ", then run a full repair";
            return List.of(new DoctorFinding(BREAKS, where, "replication", value, advice));
        }
        if (replicas.values().stream().anyMatch(count -> Integer.parseInt(count) < Schema.REPLICAS)) {
            return List.of(new DoctorFinding(
                    WARNS, where, "replication", value, "With under 3 replicas, one dead node stops its site"));
        }
        return List.of();
    }
}
