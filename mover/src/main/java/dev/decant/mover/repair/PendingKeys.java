package dev.decant.mover.repair;

import dev.decant.protocol.row.ShardId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Changed keys that have yet to be pushed to every site, each once however often it was logged. Shards take turns, so that
 * neither an import nor a shard that fails holds up the others. Within a shard the newest go first: what a lag or a
 * cut has stranded was written after the backlog that it finds.
 */
final class PendingKeys {
    private static final int KEYS_PER_TURN = 64;

    private static final class Shard {
        final Set<Long> hashes = new HashSet<>();
        final Deque<Long> newestFirst = new ArrayDeque<>();
    }

    private final Map<ShardId, Shard> shards = new LinkedHashMap<>();
    private int size;

    int size() {
        return size;
    }

    void add(ShardId id, long hash) {
        Shard shard = shards.computeIfAbsent(id, first -> new Shard());
        if (shard.hashes.add(hash)) {
            shard.newestFirst.push(hash);
            size++;
        }
    }

    /** Removes so many keys, or all. */
    Map<ShardId, List<Long>> take(int most) {
        Map<ShardId, List<Long>> taken = new LinkedHashMap<>();
        int sizeAfter = Math.max(0, size - most);
        while (size > sizeAfter) {
            ShardId id = shards.keySet().iterator().next();
            Shard shard = shards.remove(id);
            for (int left = Math.min(KEYS_PER_TURN, size - sizeAfter); left > 0 && !shard.hashes.isEmpty(); left--) {
                long hash = shard.newestFirst.pop();
                shard.hashes.remove(hash);
                taken.computeIfAbsent(id, first -> new ArrayList<>()).add(hash);
                size--;
            }
            if (!shard.hashes.isEmpty()) {
                shards.put(id, shard);
            }
        }
        return taken;
    }
}
