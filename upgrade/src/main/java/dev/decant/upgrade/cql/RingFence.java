package dev.decant.upgrade.cql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.Unavailable;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Retires sites on the old rings, by the earlier release's own fence. A <em>marker</em> is an empty keyspace whose replication names
 * sites. Each of Decant's nodes elsewhere then takes no row from them and gives them no schema, and only after that takes them out of
 * its keyspaces. So nothing here alters a keyspace: that one no longer names them is the proof of a fence. On a stock ring it is the
 * operator's word.
 */
public final class RingFence {
    private static final String MARKER = Keyspaces.PREFIX + "_fence_";

    private final RingsConfig rings;
    private final Set<String> fenced = new TreeSet<>();

    public RingFence(RingsConfig rings) {
        this.rings = rings;
    }

    /** It blocks, and fails with {@link Unavailable} until every node of every other site has the fence. */
    public void require(Collection<String> retired) {
        if (!fenced.containsAll(retired)) {
            // A stock ring waits for its operator, and must not keep the others open meanwhile.
            rings.ringNames().stream().filter(it -> !rings.ring(it).isStock()).forEach(it -> mark(it, retired));
            rings.ringNames().forEach(it -> requireFenced(it, retired));
            fenced.addAll(retired);
        }
    }

    private void mark(String name, Collection<String> retired) {
        try (RingTool ring = new RingTool(rings, name)) {
            SortedSet<String> unmarked = new TreeSet<>(retired);
            keyspaces(ring).forEach((keyspace, replication) -> {
                if (keyspace.startsWith(MARKER) && !replication.containsKey(rings.site())) {
                    unmarked.removeAll(replication.keySet());
                }
            });
            if (!unmarked.isEmpty()) {
                Map<String, String> replication = new TreeMap<>(Map.of("class", "NetworkTopologyStrategy"));
                unmarked.forEach(site -> replication.put(site, "1"));
                UUID digest = UUID.nameUUIDFromBytes(String.join(" ", unmarked).getBytes(UTF_8));
                ring.alter("CREATE KEYSPACE IF NOT EXISTS "
                        + definition(MARKER + digest.toString().replace("-", ""), replication));
            }
        }
    }

    private void requireFenced(String name, Collection<String> retired) {
        try (RingTool ring = new RingTool(rings, name)) {
            Map<String, Map<String, String>> held = new TreeMap<>(keyspaces(ring));
            held.entrySet()
                    .removeIf(it ->
                            it.getKey().startsWith(MARKER) || !it.getValue().containsKey(rings.site()));
            List<String> due = held.entrySet().stream()
                    .filter(it -> !Collections.disjoint(it.getValue().keySet(), retired))
                    .map(it -> "ALTER KEYSPACE " + definition(it.getKey(), without(it.getValue(), retired)) + ";")
                    .toList();
            String sites = String.join(", ", retired);
            if (!due.isEmpty()) {
                throw new Unavailable(
                        rings.ring(name).isStock()
                                ? "you to fence stock ring %s. Block all traffic between its nodes in %s and its others, for good. Only then run: %s"
                                        .formatted(name, sites, String.join(" ", due))
                                : "the nodes of ring %s to fence %s".formatted(name, sites));
            }
            // Not all other sites, as some may have been retired before the upgrade.
            ring.requireAgreement(site -> held.values().stream().anyMatch(it -> it.containsKey(site)));
        }
    }

    /** Decant's, each with its replication. */
    private static Map<String, Map<String, String>> keyspaces(RingTool ring) {
        return ring.schema("SELECT keyspace_name, replication FROM system_schema.keyspaces").stream()
                .filter(it -> String.valueOf(it.getString(0)).startsWith(Keyspaces.PREFIX))
                .collect(Collectors.toMap(
                        it -> String.valueOf(it.getString(0)),
                        it -> requireNonNull(it.getMap(1, String.class, String.class))));
    }

    private static Map<String, String> without(Map<String, String> replication, Collection<String> sites) {
        Map<String, String> rest = new TreeMap<>(replication);
        rest.keySet().removeAll(sites);
        return rest;
    }

    private static String definition(String keyspace, Map<String, String> replication) {
        return replication.entrySet().stream()
                .map(it -> "'%s': '%s'".formatted(it.getKey(), it.getValue()))
                .collect(Collectors.joining(", ", keyspace + " WITH replication = {", "}"));
    }
}
