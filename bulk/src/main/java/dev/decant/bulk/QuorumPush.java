package dev.decant.bulk;

import dev.decant.bulk.BulkNode.ShardKeys;
import dev.decant.bulk.BulkNode.Stamp;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.protocol.port.Unavailable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Pushes to the other sites, or to one, what a quorum of this one has of some shards, which all lie on the same replicas. */
record QuorumPush(NodeConnections nodes, String keyspace, Optional<String> onlySite) {
    /**
     * One replica pushes its rows. The rest of the quorum only show their versions, and push the few that are later. They
     * show them first, or every key that is written meanwhile would seem to be one of those.
     */
    void run(ShardOwners owners, List<ShardKeys> shards) {
        List<RpcAddress> rest = new ArrayList<>(nodes.byPreference(owners.replicas(), node -> 1));
        Map<RpcAddress, List<List<Stamp>>> shown = new LinkedHashMap<>();
        while (shown.size() < owners.quorum() - 1) {
            RpcAddress replica = rest.remove(0);
            try {
                shown.put(replica, nodes.ask(replica, node -> versions(node, shards)));
            } catch (Unavailable e) {
                if (shown.size() + rest.size() < owners.quorum()) {
                    throw e;
                }
            }
        }
        List<List<Stamp>> pushed = nodes.askAny(rest, node -> push(node, shards));
        shown.forEach((replica, versions) -> {
            List<ShardKeys> later = new ArrayList<>();
            for (int i = 0; i < shards.size(); i++) {
                List<Long> hashes = Stamp.hashesLackingIn(pushed.get(i), versions.get(i));
                if (!hashes.isEmpty()) {
                    later.add(shards.get(i).only(hashes));
                }
            }
            if (!later.isEmpty()) {
                nodes.tell(replica, node -> push(node, later));
            }
        });
    }

    private List<List<Stamp>> versions(BulkNode node, List<ShardKeys> shards) {
        return onlySite.isEmpty()
                ? node.showRows(keyspace, shards)
                : node.versionsFor(onlySite.get(), keyspace, shards);
    }

    private List<List<Stamp>> push(BulkNode node, List<ShardKeys> shards) {
        return onlySite.isEmpty() ? node.pushRows(keyspace, shards) : node.pushTo(onlySite.get(), keyspace, shards);
    }
}
