package dev.decant.bulk;

import dev.decant.bulk.wire.RpcAddress;
import java.util.List;

/**
 * The nodes of this site that hold a shard.
 *
 * @param quorum how many of the replicas make a quorum of this site
 * @param joining the nodes that are about to take a replica's place, and may not have its rows yet
 */
public record ShardOwners(List<RpcAddress> replicas, int quorum, List<RpcAddress> joining) {
    /** How many of the replicas must have a row for a quorum to have it also once the joining nodes have joined. */
    public int lastingQuorum() {
        return quorum + joining.size();
    }
}
