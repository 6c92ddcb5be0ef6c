package dev.decant.node.bulk;

import dev.decant.bulk.Holders;
import dev.decant.bulk.Layout;
import dev.decant.bulk.Layout.Run;
import dev.decant.bulk.Spans;
import dev.decant.bulk.wire.Address;
import dev.decant.core.port.Unavailable;
import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.AbstractReplicationStrategy;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.FBUtilities;

/** This site's part of the ring, as this node believes it to be now. Every node takes bulk calls on one port. */
record Site(int port) {
    private static final int MAX_RUNS = 512;

    Address self() {
        return address(FBUtilities.getBroadcastAddressAndPort());
    }

    List<Address> nodes() {
        return addresses(StorageService.instance.getTokenMetadata().getAllEndpoints());
    }

    Layout locate(RowTable table, Storage storage, Span span) {
        int nodes = nodes().size();
        List<Run> runs = new ArrayList<>();
        for (long from = span.from(); from < span.to() && runs.size() < MAX_RUNS; ) {
            int shard = storage.shardOf(from);
            Holders holders = holders(table, table.partition(storage, shard).getToken());
            boolean allHoldAll = holders.replicas().size() == nodes;
            long to = allHoldAll
                    ? span.to()
                    : Math.min(span.to(), storage.spanOf(shard).to());
            boolean continues =
                    !runs.isEmpty() && runs.get(runs.size() - 1).holders().equals(holders);
            runs.add(new Run(
                    new Span(continues ? runs.remove(runs.size() - 1).span().from() : from, to), holders));
            from = to;
        }
        return new Layout(runs);
    }

    /** A node that no longer holds a shard may have dropped its rows, and would show it as empty. */
    void requireReplica(RowTable table, Storage storage, List<Span> spans) {
        for (Span span : Spans.joined(spans)) {
            for (long from = span.from(); from < span.to(); ) {
                Layout layout = locate(table, storage, span.startingAt(from));
                if (!layout.runs().stream()
                        .allMatch(run -> run.holders().replicas().contains(self()))) {
                    throw new Unavailable("it is not a replica of all that it was asked about " + storage);
                }
                from = layout.end();
            }
        }
    }

    /** In every site. */
    Set<InetAddressAndPort> allReplicas(RowTable table, Storage storage, List<Span> spans) {
        AbstractReplicationStrategy strategy = table.store().keyspace.getReplicationStrategy();
        int nodes = StorageService.instance.getTokenMetadata().getSizeOfAllEndpoints();
        Set<InetAddressAndPort> replicas = new TreeSet<>();
        for (Span ofShard : Spans.byShard(spans, storage)) {
            if (replicas.size() < nodes) {
                Token token = table.partition(storage, storage.shardOf(ofShard.from()))
                        .getToken();
                replicas.addAll(strategy.getNaturalReplicasForToken(token).endpoints());
            }
        }
        return replicas;
    }

    private Holders holders(RowTable table, Token token) {
        Keyspace keyspace = table.store().keyspace;
        // Read first: a node that joins between the two reads then shows in both, never in neither.
        List<Address> joining = addresses(StorageService.instance
                .getTokenMetadata()
                .pendingEndpointsForToken(token, keyspace.getName())
                .endpoints());
        return new Holders(
                addresses(keyspace.getReplicationStrategy()
                        .getNaturalReplicasForToken(token)
                        .endpoints()),
                ConsistencyLevel.localQuorumForOurDc(keyspace.getReplicationStrategy()),
                joining);
    }

    private List<Address> addresses(Collection<InetAddressAndPort> nodes) {
        String site = DatabaseDescriptor.getLocalDataCenter();
        return nodes.stream()
                .filter(node ->
                        site.equals(DatabaseDescriptor.getEndpointSnitch().getDatacenter(node)))
                .sorted()
                .map(this::address)
                .toList();
    }

    /** The address that the node gives CQL clients. */
    private Address address(InetAddressAndPort node) {
        boolean heardFrom = Gossiper.instance.getEndpointStateForEndpoint(node) != null;
        return new Address(
                heardFrom ? StorageService.instance.getNativeaddress(node, false) : node.getHostAddress(false), port);
    }
}
