package dev.decant.node.compaction;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import dev.decant.node.bulk.RowTable;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;

/**
 * The storages that this node has seen a tombstone of. That only says where to look: a partition is dropped for its own
 * tombstone alone, so a wrong entry wastes work and loses nothing.
 */
final class PurgedStorages {
    private static final int MOST_KEPT = 200_000;

    /** A purge writes one tombstone for each shard, and a rewrite should find them all. */
    private static final Duration ARRIVING = Duration.ofSeconds(2);

    private record Purge(long micros, long seenAt) {}

    private final Map<String, Purge> purges = CacheBuilder.newBuilder()
            .maximumSize(MOST_KEPT)
            .<String, Purge>build()
            .asMap();

    private volatile long lastSeenAt = System.nanoTime();

    void add(String storageId, long micros) {
        lastSeenAt = System.nanoTime();
        purges.merge(
                storageId,
                new Purge(micros, lastSeenAt),
                (old, seen) -> new Purge(Math.max(old.micros(), micros), seen.seenAt()));
    }

    boolean contains(String storageId) {
        return purges.containsKey(storageId);
    }

    boolean isArriving() {
        return isRecent(lastSeenAt);
    }

    private static boolean isRecent(long seenAt) {
        return System.nanoTime() - seenAt < ARRIVING.toNanos();
    }

    /** How much of the file belongs to storages that were purged after all of it was written. */
    long hiddenBytes(SSTableSummary summary) {
        Set<String> held = summary.storageBytes().keySet();
        long bytes = 0;
        for (String id : held.size() < purges.size() ? held : Sets.intersection(purges.keySet(), held)) {
            Purge purge = purges.get(id);
            if (purge != null && purge.micros() > summary.file().getMaxTimestamp() && !isRecent(purge.seenAt())) {
                bytes += summary.storageBytes().getOrDefault(id, 0L);
            }
        }
        return bytes;
    }

    /** If it is older than the storage's entry, that is corrected, or the same file would be rewritten for ever. */
    DeletionTime tombstoneOf(RowTable table, DecoratedKey partition) {
        String id = RowTable.storageId(partition.getKey());
        Purge believed = purges.get(id);
        if (believed == null) {
            return DeletionTime.LIVE;
        }
        DeletionTime tombstone = table.tombstoneOf(partition);
        if (tombstone.markedForDeleteAt() < believed.micros()) {
            purges.replace(id, believed, new Purge(tombstone.markedForDeleteAt(), believed.seenAt()));
        }
        return tombstone;
    }
}
