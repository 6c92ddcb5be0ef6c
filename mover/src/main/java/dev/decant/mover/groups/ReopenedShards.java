package dev.decant.mover.groups;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.MarkReader.Mark;
import dev.decant.store.transfer.TransferCalls;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A disk that is found after an operator has given its shard up has a fill's rows, and no log tells the other sites of those. */
public record ReopenedShards(Replicas replicas, Settings settings) {
    /** Gives each site's quorum of the storage's reopened shards all that fills have brought any other's. */
    public CompletableFuture<Void> level(Storage storage) {
        return new AcceptedLosses(replicas, settings)
                .givenUpIn(storage)
                .thenCombine(replicas.isGone(storage), (shards, isGone) -> isGone ? List.<Shard>of() : shards)
                .thenCompose(shards -> Async.forEach(shards, Copies.SHARDS_AT_ONCE, this::level));
    }

    private CompletableFuture<Void> level(Shard shard) {
        return Async.map(settings.sites(), site -> replicas.marks().ofFilled(site, shard))
                .thenCompose(quorums -> {
                    List<Answer<Mark>> all =
                            quorums.stream().flatMap(List::stream).toList();
                    return Async.forEach(all, 1, to -> Async.forEach(all, 1, from -> copyIfLacking(shard, from, to)));
                });
    }

    private CompletableFuture<?> copyIfLacking(Shard shard, Answer<Mark> from, Answer<Mark> to) {
        Lineage has = to.body().shard().lineage();
        TransferCalls.Restore restore = new TransferCalls.Restore(shard, from.from(), Optional.empty());
        return has.covers(from.body().shard().lineage())
                ? Async.done()
                : replicas.errands().run(to.from(), TransferCalls.RESTORE, restore, () -> true);
    }
}
