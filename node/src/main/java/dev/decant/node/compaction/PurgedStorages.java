package dev.decant.node.compaction;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Sets;
import dev.decant.node.bulk.RowTable;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableReader;

/**
 * The storages that this node has seen a tombstone of. That only says where to look: a partition is dropped for its own
 * tombstone alone, so a wrong entry wastes one rewrite and loses nothing. All times are {@link System#nanoTime}.
 */
final class PurgedStorages {
    private static final int MOST_KEPT = 200_000;

    private final Map<String, Long> seenAt = CacheBuilder.newBuilder()
            .maximumSize(MOST_KEPT)
            .<String, Long>build()
            .asMap();

    /** When the compaction began that wrote a file. What is left there of an earlier purge is not hidden by it. */
    private final Map<Descriptor, Long> compactedAt = new MapMaker().weakKeys().makeMap();

    private volatile long lastSeenAt = System.nanoTime();

    /** Only once reads see the tombstone. */
    void add(String storageId) {
        long now = System.nanoTime();
        seenAt.put(storageId, now);
        lastSeenAt = now;
    }

    boolean contains(String storageId) {
        return seenAt.containsKey(storageId);
    }

    long lastSeenAt() {
        return lastSeenAt;
    }

    void markCompacted(Descriptor output, long beganAt) {
        compactedAt.put(output, beganAt);
    }

    boolean isCompacted(SSTableReader file) {
        return compactedAt.containsKey(file.descriptor);
    }

    /** How much of the file belongs to storages whose last tombstone came at least so long ago. */
    long hiddenBytes(SSTableSummary summary, Duration age) {
        Set<String> held = summary.storageBytes().keySet();
        Long compacted = compactedAt.get(summary.file().descriptor);
        long latest = System.nanoTime() - age.toNanos();
        long bytes = 0;
        for (String id : held.size() < seenAt.size() ? held : Sets.intersection(seenAt.keySet(), held)) {
            Long seen = seenAt.get(id);
            if (seen != null && seen - latest <= 0 && (compacted == null || seen - compacted >= 0)) {
                bytes += summary.storageBytes().getOrDefault(id, 0L);
            }
        }
        return bytes;
    }

    DeletionTime tombstoneOf(RowTable table, DecoratedKey partition) {
        return contains(RowTable.storageId(partition.getKey())) ? table.tombstoneOf(partition) : DeletionTime.LIVE;
    }
}
