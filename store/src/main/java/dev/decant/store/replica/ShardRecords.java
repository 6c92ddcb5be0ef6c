package dev.decant.store.replica;

import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A replica's records of its shards. Instances never change, so a snapshot takes them for nothing, and any thread may read them. A
 * change copies one bucket of many, as a replica may have thousands of shards and a batch changes hundreds in a second.
 */
final class ShardRecords {
    private static final int BUCKET_BITS = 8;

    static final ShardRecords NONE = new ShardRecords(Collections.nCopies(1 << BUCKET_BITS, Map.of()), 0);

    private final List<Map<Shard, ShardRecord>> buckets;
    private final int size;

    private ShardRecords(List<Map<Shard, ShardRecord>> buckets, int size) {
        this.buckets = buckets;
        this.size = size;
    }

    ShardRecords with(ShardRecord changed) {
        int at = bucketOf(changed.shard());
        Map<Shard, ShardRecord> bucket = new HashMap<>(buckets.get(at));
        boolean isNew = bucket.put(changed.shard(), changed) == null;
        List<Map<Shard, ShardRecord>> all = new ArrayList<>(buckets);
        all.set(at, bucket);
        return new ShardRecords(all, isNew ? size + 1 : size);
    }

    int size() {
        return size;
    }

    boolean knows(Shard shard) {
        return buckets.get(bucketOf(shard)).containsKey(shard);
    }

    ShardRecord of(Shard shard) {
        ShardRecord known = buckets.get(bucketOf(shard)).get(shard);
        return known == null ? ShardRecord.unknown(shard) : known;
    }

    /** In no order. */
    Stream<ShardRecord> all() {
        return buckets.stream().flatMap(it -> it.values().stream());
    }

    /** By other bits than a bucket's own map uses. */
    private static int bucketOf(Shard shard) {
        return (shard.hashCode() * 0x9e3779b9) >>> (Integer.SIZE - BUCKET_BITS);
    }
}
