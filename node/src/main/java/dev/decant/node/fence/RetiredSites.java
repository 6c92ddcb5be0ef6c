package dev.decant.node.fence;

import dev.decant.bulk.FenceMarkers;
import dev.decant.node.bulk.StatusGossip.RingMember;
import dev.decant.node.internals.LocalSchema;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.schema.KeyspaceMetadata;
import org.apache.cassandra.schema.Keyspaces;
import org.apache.cassandra.schema.Schema;

/**
 * The sites that this node has fenced, by the {@link FenceMarkers} in its schema. They only grow. Each node takes them out of
 * its keyspaces by itself, so nobody else writes a keyspace's sites, and nobody can do so late.
 */
public final class RetiredSites {
    private record Reading(Keyspaces schema, Set<String> retired) {}

    private final String ownSite = DatabaseDescriptor.getLocalDataCenter();
    private final Map<InetAddressAndPort, String> members;
    private final Arrivals arrivals = new Arrivals(this::contains);
    private volatile Reading last = new Reading(Keyspaces.none(), Set.of());

    private RetiredSites(Map<InetAddressAndPort, String> members) {
        this.members = members;
    }

    /** By the configuration, since gossip does not know the site of a node that it has never heard. */
    public static RetiredSites among(List<RingMember> members) {
        Map<InetAddressAndPort, String> sites = new HashMap<>();
        for (RingMember member : members) {
            try {
                sites.put(InetAddressAndPort.getByName(member.address()), member.site());
            } catch (UnknownHostException gone) {
                // A lost site's names may be lost with it.
            }
        }
        return new RetiredSites(sites);
    }

    /** It may come true at any time, also during a catch-up. */
    public boolean contains(InetAddressAndPort peer) {
        Set<String> retired = names();
        return !retired.isEmpty() && retired.contains(siteOf(peer));
    }

    public Arrivals arrivals() {
        return arrivals;
    }

    boolean isMember(InetAddressAndPort peer) {
        return members.containsKey(peer);
    }

    String siteOf(InetAddressAndPort peer) {
        String site = members.get(peer);
        return site == null ? DatabaseDescriptor.getEndpointSnitch().getDatacenter(peer) : site;
    }

    String ownSite() {
        return ownSite;
    }

    /** It is asked for every message, so each schema is read once. */
    @SuppressWarnings(
            "ReferenceEquality") // a schema never changes, and to compare two would cost more than to read one
    Set<String> names() {
        Keyspaces schema = Schema.instance.distributedKeyspaces();
        Reading reading = last;
        if (reading.schema() != schema) {
            Map<String, Set<String>> keyspaces = new HashMap<>();
            schema.forEach(keyspace -> keyspaces.put(keyspace.name, sitesOf(keyspace)));
            reading = new Reading(schema, FenceMarkers.retiredFor(ownSite, keyspaces));
            last = reading;
        }
        return reading.retired();
    }

    /** Adds these, unless this site is among them: then they are the other side's. With none, it makes up for what is missing. */
    CompletableFuture<Void> add(Set<String> sites) {
        Set<String> more = sites.contains(ownSite) ? Set.of() : sites;
        return isInForce(with(more)) ? CompletableFuture.completedFuture(null) : LocalSchema.edit(() -> enforce(more));
    }

    private boolean isInForce(Set<String> retired) {
        return retired.isEmpty() || (isMarked(retired) && sharedWith(retired).isEmpty());
    }

    /** The marker comes first: without it, the retired sites could get a schema that leaves them no replicas to export. */
    private void enforce(Set<String> more) {
        Set<String> retired = with(more);
        if (!isMarked(retired)) {
            LocalSchema.createKeyspace(FenceMarkers.nameOf(retired), retired);
        }
        sharedWith(retired).forEach(keyspace -> LocalSchema.removeSites(keyspace, retired));
    }

    private Set<String> with(Set<String> more) {
        Set<String> all = new TreeSet<>(names());
        all.addAll(more);
        return all;
    }

    private static boolean isMarked(Set<String> retired) {
        return Schema.instance.getKeyspaceMetadata(FenceMarkers.nameOf(retired)) != null;
    }

    private List<KeyspaceMetadata> sharedWith(Set<String> retired) {
        return Schema.instance.distributedKeyspaces().stream()
                .filter(keyspace -> FenceMarkers.isShared(keyspace.name, sitesOf(keyspace), ownSite, retired))
                .toList();
    }

    private static Set<String> sitesOf(KeyspaceMetadata keyspace) {
        return keyspace.params.replication.options.keySet();
    }
}
