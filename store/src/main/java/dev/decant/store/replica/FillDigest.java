package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Tagged;
import java.util.Arrays;
import java.util.List;

/** Sums up which shards are filled, and with what lineage, so that neighbours need list only those in which they may differ. */
final class FillDigest {
    private static final int BUCKETS = 64;

    private final long[] sums = new long[BUCKETS];

    void replace(ShardRecord before, ShardRecord after) {
        if (before.state() != after.state() || !before.lineage().equals(after.lineage())) {
            sums[bucketOf(after.shard())] += digest(after) - digest(before);
        }
    }

    long total() {
        return Arrays.stream(sums).sum();
    }

    List<Long> buckets() {
        return Arrays.stream(sums).boxed().toList();
    }

    boolean mayDiffer(Shard shard, List<Long> buckets) {
        int bucket = bucketOf(shard);
        return buckets.size() != BUCKETS || buckets.get(bucket) != sums[bucket];
    }

    private static int bucketOf(Shard shard) {
        return Math.floorMod(shard.storage().hashCode(), BUCKETS);
    }

    private static long digest(ShardRecord record) {
        return record.state() == ShardState.FILLED ? Key.digest(Tagged.encode(record.shard(), record.lineage())) : 0;
    }
}
