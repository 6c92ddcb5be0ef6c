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
 */
record UnpurgedRows(Set<String> storages, List<Shard> shards) {

    record Shard(String site, String storage, String what) {}

    static UnpurgedRows find(FaultCluster faultCluster, List<String> sites, Set<String> retired) {
        UnpurgedRows found = new UnpurgedRows(new HashSet<>(), new ArrayList<>());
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
            if (held.showsRows()) {
                storages.add(id);
            }
            if (retired.contains(id)) {
                shards.add(new Shard(site, id, held.state() + " on " + held.node()));
            }
        }
    }

    List<String> retiredWithRows() {
        return shards.stream().map(Shard::storage).distinct().toList();
    }
}
