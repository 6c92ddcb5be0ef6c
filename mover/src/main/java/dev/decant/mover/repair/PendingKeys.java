package dev.decant.mover.repair;

import dev.decant.protocol.row.ShardId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Changed keys that have yet to be read in every site, each once however often it was logged. Shards take turns, so that
 * neither an import nor a shard that fails holds up the others.
 */
final class PendingKeys {
    /**
     * Three writes, as three replicas log each, or many more, as one excerpt drops repeats. Such a key is often on its
     * way to another site when it is read, and then every row of its statement crosses between the sites, not just a
     * digest. So hot keys go apart, a few at a time.
     */
    private static final int HOT_ENTRIES = 9;

    private static final int HOT_KEYS_PER_STATEMENT = 8;

    /** For each shard, how often each hash was logged. */
    private final Map<ShardId, Map<Long, Integer>> shards = new LinkedHashMap<>();

    private int size;

    int size() {
        return size;
    }

    void add(ShardId shard, long hash) {
        if (shards.computeIfAbsent(shard, first -> new TreeMap<>()).merge(hash, 1, Integer::sum) == 1) {
            size++;
        }
    }

    /** Whose turn it is. There must be keys. */
    ShardId next() {
        return shards.keySet().iterator().next();
    }

    /** Removes one statement's hashes, and sends the shard to the back. None, if it has none left. */
    List<Long> take(ShardId shard, int most) {
        Map<Long, Integer> entries = shards.remove(shard);
        if (entries == null) {
            return List.of();
        }
        boolean hot = entries.values().iterator().next() >= HOT_ENTRIES;
        List<Long> hashes = entries.entrySet().stream()
                .filter(it -> hot == (it.getValue() >= HOT_ENTRIES))
                .limit(hot ? Math.min(most, HOT_KEYS_PER_STATEMENT) : most)
                .map(Map.Entry::getKey)
                .toList();
        hashes.forEach(entries::remove);
        size -= hashes.size();
        if (!entries.isEmpty()) {
            shards.put(shard, entries);
        }
        return hashes;
    }
}
