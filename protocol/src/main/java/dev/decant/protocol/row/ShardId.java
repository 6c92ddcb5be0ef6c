package dev.decant.protocol.row;

/** One shard of one storage, which is one partition in the store. Storage nodes know no more of a storage than this. */
public record ShardId(String placement, String storage, int index) {

    public static ShardId of(Storage storage, long hash) {
        return new ShardId(storage.placement(), storage.id(), storage.shardOf(hash));
    }
}
