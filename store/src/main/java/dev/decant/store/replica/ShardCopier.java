package dev.decant.store.replica;

import dev.decant.protocol.support.Async;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import java.util.concurrent.CompletableFuture;

/** Gives a replica what fills have brought to another. */
public interface ShardCopier {
    /**
     * Done once the shard is filled here, with a lineage that covers what the sender's was at the call, or is sealed on
     * either side.
     *
     * @param isUrgent for a join, which is not paced and goes on during a hold
     */
    CompletableFuture<Void> copy(LocalReplica to, Holder from, Shard shard, boolean isUrgent);

    /** One attempt to carry from the folders that an empty replica has set aside, and to delete them. */
    default CompletableFuture<Void> emptyRemains(LocalReplica empty, Holder voter) {
        return Async.done();
    }
}
