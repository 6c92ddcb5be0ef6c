package dev.decant.node.bulk;

import com.google.common.collect.Iterables;
import dev.decant.bulk.RangeLists;
import dev.decant.bulk.RangeOwnership;
import dev.decant.bulk.RangeOwnership.Run;
import dev.decant.bulk.ShardOwners;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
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
import org.apache.cassandra.locator.ReplicaLayout;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.FBUtilities;

/** This site's part of the ring, as this node believes it to be now. Every node takes bulk calls on one port. */
record LocalRingView(int port) {
    private static final int MAX_RUNS = 512;

    RpcAddress self() {
        return address(FBUtilities.getBroadcastAddressAndPort());
    }

    List<RpcAddress> nodes() {
        return addresses(StorageService.instance.getTokenMetadata().getAllEndpoints());
    }

    RangeOwnership locate(RowTable table, Storage storage, HashRange range) {
        int nodes = nodes().size();
        List<Run> runs = new ArrayList<>();
        for (long from = range.from(); from < range.to() && runs.size() < MAX_RUNS; ) {
            int shard = storage.shardOf(from);
            ShardOwners holders = holders(table, table.partition(storage, shard).getToken());
            boolean allHoldAll = holders.replicas().size() == nodes;
            long to = allHoldAll
                    ? range.to()
                    : Math.min(range.to(), storage.rangeOf(shard).to());
            boolean continues =
                    !runs.isEmpty() && runs.get(runs.size() - 1).holders().equals(holders);
            runs.add(new Run(
                    new HashRange(
                            continues ? runs.remove(runs.size() - 1).range().from() : from, to),
                    holders));
            from = to;
        }
        return new RangeOwnership(runs);
    }

    /** A node that no longer holds a shard may have dropped its rows, and would show it as empty. */
    void requireReplica(RowTable table, Storage storage, List<HashRange> ranges) {
        for (HashRange range : RangeLists.joined(ranges)) {
            for (long from = range.from(); from < range.to(); ) {
                RangeOwnership layout = locate(table, storage, range.startingAt(from));
                if (!layout.runs().stream()
                        .allMatch(run -> run.holders().replicas().contains(self()))) {
                    throw new Unavailable("it is not a replica of all that it was asked about " + storage);
                }
                from = layout.end();
            }
        }
    }

    /** In every site. */
    Set<InetAddressAndPort> allReplicas(RowTable table, Storage storage, List<HashRange> ranges) {
        AbstractReplicationStrategy strategy = table.store().keyspace.getReplicationStrategy();
        int nodes = StorageService.instance.getTokenMetadata().getSizeOfAllEndpoints();
        Set<InetAddressAndPort> replicas = new TreeSet<>();
        for (HashRange range : Iterables.filter(ranges, it -> !it.isEmpty())) {
            int last = storage.shardOf(range.to() - 1);
            for (int shard = storage.shardOf(range.from()); shard <= last && replicas.size() < nodes; shard++) {
                Token token = table.partition(storage, shard).getToken();
                replicas.addAll(strategy.getNaturalReplicasForToken(token).endpoints());
            }
        }
        return replicas;
    }

    /** This site's replicas, and the nodes that are joining to become ones. */
    List<InetAddressAndPort> takers(RowTable table, Token token) {
        return inThisSite(ReplicaLayout.forTokenWriteLiveAndDown(table.store().keyspace, token)
                .all()
                .endpoints());
    }

    ShardOwners holders(RowTable table, Token token) {
        Keyspace keyspace = table.store().keyspace;
        // Read first: a node that joins between the two reads then shows in both, never in neither.
        List<RpcAddress> joining = addresses(StorageService.instance
                .getTokenMetadata()
                .pendingEndpointsForToken(token, keyspace.getName())
                .endpoints());
        return new ShardOwners(
                addresses(keyspace.getReplicationStrategy()
                        .getNaturalReplicasForToken(token)
                        .endpoints()),
                ConsistencyLevel.localQuorumForOurDc(keyspace.getReplicationStrategy()),
                joining);
    }

    private List<RpcAddress> addresses(Collection<InetAddressAndPort> nodes) {
        return inThisSite(nodes).stream().map(this::address).toList();
    }

    private static List<InetAddressAndPort> inThisSite(Collection<InetAddressAndPort> nodes) {
        String site = DatabaseDescriptor.getLocalDataCenter();
        return nodes.stream()
                .filter(node ->
                        site.equals(DatabaseDescriptor.getEndpointSnitch().getDatacenter(node)))
                .sorted()
                .toList();
    }

    /** The address that the node gives CQL clients. */
    RpcAddress address(InetAddressAndPort node) {
        boolean heardFrom = Gossiper.instance.getEndpointStateForEndpoint(node) != null;
        return new RpcAddress(
                heardFrom ? StorageService.instance.getNativeaddress(node, false) : node.getHostAddress(false), port);
    }
}
