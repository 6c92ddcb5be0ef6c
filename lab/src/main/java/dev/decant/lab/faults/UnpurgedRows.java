package dev.decant.lab.faults;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the storage nodes themselves still hold.
 *
 * @param storages the ids of all storages with a row in some site
 * @param shards each shard of a retired storage that still has rows
 * @param holders the replicas that have any shard
 */
record UnpurgedRows(Set<String> storages, List<Shard> shards, Set<Holder> holders) {

    record Shard(String site, long group, String storage, String state, String node) {}

    record Holder(String site, long group, String node) {}

    static UnpurgedRows find(FaultCluster faultCluster, List<String> sites, Set<String> retired) {
        UnpurgedRows found = new UnpurgedRows(new HashSet<>(), new ArrayList<>(), new HashSet<>());
        for (String site : sites) {

            try (DirectStore store = new DirectStore(faultCluster.cluster(), site)) {
                found.lookIn(store, site, retired);
            }
        }
        return found;
    }

    private void lookIn(DirectStore store, String site, Set<String> retired) {
        for (DirectStore.Unpurged held : store.unpurgedShards()) {
            String id = held.shard().storage();
            holders.add(new Holder(site, held.shard().group(), String.valueOf(held.node())));
            if (held.showsRows()) {
                storages.add(id);
            }
            if (retired.contains(id)) {
                shards.add(new Shard(
                        site, held.shard().group(), id, String.valueOf(held.state()), String.valueOf(held.node())));
            }
        }
    }

    /** Leaves out those that only one node has, where two other replicas of its group make a quorum without it. */
    List<String> retiredOnAQuorum() {
        return shards.stream()
                .filter(it -> !isOutvoted(it))
                .map(Shard::storage)
                .distinct()
                .toList();
    }

    private boolean isOutvoted(Shard shard) {
        return holders.stream()
                                .filter(it -> it.site.equals(shard.site) && it.group == shard.group)
                                .count()
                        >= 3
                && shards.stream()
                        .noneMatch(it -> it.site.equals(shard.site)
                                && it.storage.equals(shard.storage)
                                && !it.node.equals(shard.node));
    }

    List<String> retiredWithRows() {
        return shards.stream().map(Shard::storage).distinct().toList();
    }
}
