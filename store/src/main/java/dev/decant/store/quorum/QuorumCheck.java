package dev.decant.store.quorum;

import dev.decant.store.call.Answer;
import dev.decant.store.call.ReplicaCalls.Found;
import dev.decant.store.format.Shard;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Decides whether a quorum's answers to a read count. It may read again, or fail. */
public interface QuorumCheck {
    QuorumCheck NONE = (shard, read) -> read.get();

    CompletableFuture<List<Answer<Found>>> around(Shard shard, Supplier<CompletableFuture<List<Answer<Found>>>> read);
}
