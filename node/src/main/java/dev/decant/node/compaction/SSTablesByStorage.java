package dev.decant.node.compaction;

import dev.decant.node.bulk.RowTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.lifecycle.IndexedIntervalTree;
import org.apache.cassandra.io.sstable.format.SSTableReader;

/**
 * Keeps a read from the files of other storages. A storage's partitions lie all over the ring, so by tokens alone a read
 * would look at the Bloom filter of nearly every file on the node.
 */
final class SSTablesByStorage implements IndexedIntervalTree.Index {
    private final Map<String, List<SSTableSummary>> owned;
    private final List<SSTableReader> others;

    private SSTablesByStorage(Map<String, List<SSTableSummary>> owned, List<SSTableReader> others) {
        this.owned = owned;
        this.others = others;
    }

    /** A file that has no summary yet may hold anything. */
    static SSTablesByStorage of(List<SSTableReader> files, Map<SSTableReader, SSTableSummary> summaries) {
        Map<String, List<SSTableSummary>> owned = new HashMap<>();
        List<SSTableReader> others = new ArrayList<>();
        for (SSTableReader file : files) {
            SSTableSummary summary = summaries.get(file);
            if (summary == null || !summary.isOf(file) || summary.isShared()) {
                others.add(file);
            } else {
                owned.computeIfAbsent(summary.owner(), first -> new ArrayList<>())
                        .add(summary);
            }
        }
        return new SSTablesByStorage(owned, others);
    }

    @Override
    public SSTablesByStorage with(List<SSTableReader> added) {
        return new SSTablesByStorage(
                owned, Stream.concat(others.stream(), added.stream()).toList());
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
        for (SSTableSummary candidate : owned.getOrDefault(RowTable.storageId(partition.getKey()), List.of())) {
            if (candidate.shards().get(shard)) {
                found.add(candidate.file());
            }
        }
        return found;
    }
}
