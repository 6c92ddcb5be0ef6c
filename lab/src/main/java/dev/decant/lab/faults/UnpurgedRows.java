package dev.decant.lab.faults;

import com.datastax.oss.driver.api.core.cql.Row;
import dev.decant.cluster.ClusterShape;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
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
            if (!faultCluster.cluster().isOnCassandra()) {
                try (DirectStore store = new DirectStore(faultCluster.cluster(), site)) {
                    found.lookIn(store, site, retired);
                }
                continue;
            }
            for (String placement : ClusterShape.PLACEMENTS) {
                try (DirectCql cql = new DirectCql(faultCluster, faultCluster.nodeOf(site, placement))) {
                    found.lookIn(cql, site, "decant_" + placement + ".rows", retired);
                }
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

    private void lookIn(DirectCql cql, String site, String table, Set<String> retired) {
        for (Row partition : cql.run("SELECT DISTINCT storage, shard FROM " + table)) {
            String id = HexFormat.of().formatHex(partition.getByteBuffer(0).array());
            storages.add(id);
            if (retired.contains(id)) {
                Row rows = cql.run("SELECT count(*), max(writetime(cell)) FROM %s WHERE storage = 0x%s AND shard = %d"
                                .formatted(table, id, partition.getInt(1)))
                        .get(0);
                shards.add(new Shard(
                        site,
                        id,
                        "%d rows in shard %d, up to %s"
                                .formatted(
                                        rows.getLong(0),
                                        partition.getInt(1),
                                        Instant.ofEpochMilli(rows.getLong(1) / 1000))));
            }
        }
    }

    List<String> retiredWithRows() {
        return shards.stream().map(Shard::storage).distinct().toList();
    }
}
