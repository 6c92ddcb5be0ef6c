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
                .thenCompose(shards -> Async.forEach(
                        shards, Copies.SHARDS_AT_ONCE, shard -> marksOf(shard).thenCompose(all -> level(shard, all))));
    }

    /**
     * For shards that no word names: a move has passed the difference on, or an earlier release has dropped the word. Sites fill from the same
     * storages, though up to different positions, so a lineage that lacks a storage for some hashes shows a reopening.
     */
    public CompletableFuture<Void> levelUnnamed(Storage storage) {
        return replicas.isGone(storage)
                .thenCompose(isGone -> isGone
                        ? Async.done()
                        : Copies.forEachShard(
                                storage,
                                shard -> marksOf(shard)
                                        .thenCompose(all -> all.stream()
                                                                .map(it -> it.body()
                                                                        .shard()
                                                                        .lineage()
                                                                        .hashesByStorage())
                                                                .distinct()
                                                                .count()
                                                        > 1
                                                ? level(shard, all)
                                                : Async.done())));
    }

    private CompletableFuture<List<Answer<Mark>>> marksOf(Shard shard) {
        return Async.map(settings.sites(), site -> replicas.marks().ofFilled(site, shard))
                .thenApply(quorums -> quorums.stream().flatMap(List::stream).toList());
    }

    private CompletableFuture<Void> level(Shard shard, List<Answer<Mark>> all) {
        return Async.forEach(all, 1, to -> Async.forEach(all, 1, from -> copyIfLacking(shard, from, to)));
    }

    private CompletableFuture<?> copyIfLacking(Shard shard, Answer<Mark> from, Answer<Mark> to) {
        Lineage has = to.body().shard().lineage();
        TransferCalls.Restore restore = new TransferCalls.Restore(shard, from.from(), Optional.empty());
        return has.covers(from.body().shard().lineage())
                ? Async.done()
                : replicas.errands().run(to.from(), TransferCalls.RESTORE, restore, () -> true);
    }
}
