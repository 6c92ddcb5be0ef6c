package dev.decant.node.compaction;

import dev.decant.node.bulk.RowTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.lifecycle.IndexedIntervalTree;
import org.apache.cassandra.io.sstable.format.SSTableReader;

/**
 * Keeps a read from the files of other storages. A storage's partitions lie all over the ring, so by tokens alone a read
 * would look at the Bloom filter of nearly every file on the node.
 */
final class SSTablesByStorage implements IndexedIntervalTree.Index {
    private record Owned(SSTableReader file, BitSet shards) {}

    private final Map<String, List<Owned>> owned = new HashMap<>();
    private final List<SSTableReader> others = new ArrayList<>();

    /** A file that has no summary yet may hold anything. */
    SSTablesByStorage(List<SSTableReader> files, Map<SSTableReader, SSTableSummary> summaries) {
        for (SSTableReader file : files) {
            SSTableSummary summary = summaries.get(file);
            if (summary == null || summary.isShared()) {
                others.add(file);
            } else {
                owned.computeIfAbsent(summary.owner(), first -> new ArrayList<>())
                        .add(new Owned(file, summary.shards()));
            }
        }
    }

    @Override
    public List<SSTableReader> search(DecoratedKey partition) {
        List<SSTableReader> found = new ArrayList<>();
        for (SSTableReader file : others) {
            if (file.getFirst().compareTo(partition) <= 0 && partition.compareTo(file.getLast()) <= 0) {
                found.add(file);
            }
        }
        int shard = SSTableSummary.shardBit(partition);
        for (Owned candidate : owned.getOrDefault(RowTable.storageId(partition.getKey()), List.of())) {
            if (candidate.shards().get(shard)) {
                found.add(candidate.file());
            }
        }
        return found;
    }
}
