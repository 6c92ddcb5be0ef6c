package dev.decant.mover.repair;

import dev.decant.protocol.row.ShardId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Changed keys that have yet to be read in every site, each once however often it was logged. Shards take turns, so that
 * neither an import nor a shard that fails holds up the others. Within a shard the newest go first: what a lag or a
 * cut has stranded was written after the backlog that it finds.
 */
final class PendingKeys {
    /**
     * Three writes, as three replicas log each, or many more, as one excerpt drops repeats. Such a key is often on its
     * way to another site when it is read, and then every row of its statement crosses between the sites, not just a
     * digest. So hot keys go apart, a few at a time.
     */
    private static final int HOT_ENTRIES = 9;

    private static final int HOT_KEYS_PER_STATEMENT = 8;

    private record Entry(long hash, long arrival, int timesLogged) {
        boolean isHot() {
            return timesLogged >= HOT_ENTRIES;
        }
    }

    private static final class Shard {
        final Map<Long, Entry> byHash = new HashMap<>();
        final NavigableSet<Entry> newestFirst =
                new TreeSet<>(Comparator.comparingLong(Entry::arrival).reversed());
    }

    private final Map<ShardId, Shard> shards = new LinkedHashMap<>();

    private long arrivals;
    private int size;

    int size() {
        return size;
    }

    void add(ShardId id, long hash) {
        Shard shard = shards.computeIfAbsent(id, first -> new Shard());
        Entry earlier = shard.byHash.get(hash);
        if (earlier == null) {
            size++;
        } else {
            shard.newestFirst.remove(earlier);
        }
        Entry entry = new Entry(hash, arrivals++, earlier == null ? 1 : earlier.timesLogged() + 1);
        shard.byHash.put(hash, entry);
        shard.newestFirst.add(entry);
    }

    /** Whose turn it is. There must be keys. */
    ShardId next() {
        return shards.keySet().iterator().next();
    }

    /** Removes one statement's hashes, and sends the shard to the back. None, if it has none left. */
    List<Long> take(ShardId id, int most) {
        Shard shard = shards.remove(id);
        if (shard == null) {
            return List.of();
        }
        boolean hot = shard.newestFirst.first().isHot();
        List<Long> hashes = shard.newestFirst.stream()
                .filter(entry -> entry.isHot() == hot)
                .limit(hot ? Math.min(most, HOT_KEYS_PER_STATEMENT) : most)
                .map(Entry::hash)
                .sorted()
                .toList();
        hashes.forEach(hash -> shard.newestFirst.remove(shard.byHash.remove(hash)));
        size -= hashes.size();
        if (!shard.byHash.isEmpty()) {
            shards.put(id, shard);
        }
        return hashes;
    }
}
