package dev.decant.operations.plan;

import dev.decant.protocol.row.Storage;

/**
 * How many shards a table should have.
 *
 * @param busiest the requests a second of its busiest shard, as far as more shards would spread them
 * @param unsplittable those of the keys or prefixes that make a shard too busy all by themselves, or 0
 */
record ShardNeed(int shards, double busiest, double unsplittable) {
    /** A shard is one partition on three nodes. Reads and copies cost the same a row up to 5 GB; no more was measured. */
    private static final long SHARD_BYTES = 4L << 30;

    private static final int MOST_SHARDS = 1 << 16;

    /** A key with this part of what a shard may have would leave any shard too busy, however many there were. */
    private static final double HOT_KEY = 0.8;

    /** Leaves each shard at half of what it may have, so that the table is not split again next week. */
    static ShardNeed of(Storage primary, long bytes, double rate, KeyLoads keys, double mostOfShard) {
        int shards = primary.shards();
        double ofHotKeys = keys.ofThoseOver(HOT_KEY * mostOfShard);
        double busiest = Math.max((rate - ofHotKeys) / shards, keys.ofBusiestShard(primary, HOT_KEY * mostOfShard));
        double needed = Math.max((double) bytes / SHARD_BYTES, shards * busiest / mostOfShard);
        boolean isTooBusy = Math.max(rate / shards, keys.ofBusiestShard(primary, Double.MAX_VALUE)) > mostOfShard;
        int atHalf = (int) Math.min(MOST_SHARDS, Math.ceil(2 * needed));
        return new ShardNeed(
                needed > shards ? Integer.highestOneBit(2 * atHalf - 1) : shards, busiest, isTooBusy ? ofHotKeys : 0);
    }
}
