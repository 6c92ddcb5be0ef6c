package dev.decant.store.replica;

import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's records of its shards. Instances never change, so a snapshot takes them for nothing, and any thread may read them. A
 * change copies one bucket of many, as a replica may have thousands of shards and a batch changes hundreds in a second.
 */
final class ShardRecords {
    private static final int BUCKET_BITS = 8;

    static final ShardRecords NONE = new ShardRecords(Collections.nCopies(1 << BUCKET_BITS, Map.of()), 0, Horizon.NONE);

    private final List<Map<Shard, ShardRecord>> buckets;
    private final int size;
    private final Horizon horizon;

    private ShardRecords(List<Map<Shard, ShardRecord>> buckets, int size, Horizon horizon) {
        this.horizon = horizon;
        this.buckets = buckets;
        this.size = size;
    }

    ShardRecords with(ShardRecord changed) {
        int at = bucketOf(changed.shard());
        Map<Shard, ShardRecord> bucket = new HashMap<>(buckets.get(at));
        boolean isNew = bucket.put(changed.shard(), changed) == null;
        List<Map<Shard, ShardRecord>> all = new ArrayList<>(buckets);
        all.set(at, bucket);
        return new ShardRecords(all, isNew ? size + 1 : size, horizon);
    }

    /** Without those records, unless they have changed. */
    ShardRecords hiding(List<ShardRecord> purged, Runnable recall) {
        List<Map<Shard, ShardRecord>> all = copy();
        Horizon later = horizon;
        for (ShardRecord record : purged) {
            if (all.get(bucketOf(record.shard())).remove(record.shard(), record)) {
                later = later.hiding(record, recall);
            }
        }
        return of(all, later);
    }

    /** @param purged all that the disk has. What is in memory may be later */
    ShardRecords recalling(List<ShardRecord> purged) {
        List<Map<Shard, ShardRecord>> all = copy();
        purged.forEach(it -> all.get(bucketOf(it.shard())).putIfAbsent(it.shard(), it));
        return of(all, Horizon.NONE);
    }

    private List<Map<Shard, ShardRecord>> copy() {
        return buckets.stream().<Map<Shard, ShardRecord>>map(HashMap::new).toList();
    }

    private static ShardRecords of(List<Map<Shard, ShardRecord>> buckets, Horizon horizon) {
        return new ShardRecords(buckets, buckets.stream().mapToInt(Map::size).sum(), horizon);
    }

    Horizon horizon() {
        return horizon;
    }

    int size() {
        return size;
    }

    /** It refuses if only the disk can tell. */
    boolean knows(Shard shard) {
        return find(shard) != null;
    }

    /** It refuses if only the disk can tell. */
    ShardRecord of(Shard shard) {
        ShardRecord known = find(shard);
        return known == null ? ShardRecord.unknown(shard) : known;
    }

    boolean hasInMemory(Shard shard) {
        return buckets.get(bucketOf(shard)).containsKey(shard);
    }

    /** For a caller to whom a shard that was purged long ago is the same as an unknown one. */
    ShardRecord inMemory(Shard shard) {
        ShardRecord known = buckets.get(bucketOf(shard)).get(shard);
        return known == null ? ShardRecord.unknown(shard) : known;
    }

    private @Nullable ShardRecord find(Shard shard) {
        ShardRecord known = buckets.get(bucketOf(shard)).get(shard);
        if (known == null) {
            horizon.requireUnknown(shard);
        }
        return known;
    }

    /** Those in memory, in no order. */
    Stream<ShardRecord> all() {
        return buckets.stream().flatMap(it -> it.values().stream());
    }

    /** By other bits than a bucket's own map uses. */
    private static int bucketOf(Shard shard) {
        return (shard.hashCode() * 0x9e3779b9) >>> (Integer.SIZE - BUCKET_BITS);
    }
}
