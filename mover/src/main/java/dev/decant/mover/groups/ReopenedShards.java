package dev.decant.mover.groups;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.MarkReader.Mark;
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
                        shards, Copies.SHARDS_AT_ONCE, shard -> marksOf(shard).thenCompose(this::levelQuorums)));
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
                                                                .flatMap(List::stream)
                                                                .map(it -> it.body()
                                                                        .shard()
                                                                        .lineage()
                                                                        .hashesByStorage())
                                                                .distinct()
                                                                .count()
                                                        > 1
                                                ? levelQuorums(all)
                                                : Async.done())));
    }

    private CompletableFuture<List<List<Answer<Mark>>>> marksOf(Shard shard) {
        return Async.map(settings.sites(), site -> replicas.marks().ofFilled(site, shard));
    }

    private CompletableFuture<Void> levelQuorums(List<List<Answer<Mark>>> quorums) {
        List<Answer<Mark>> all = quorums.stream().flatMap(List::stream).toList();
        return Async.forEach(
                quorums,
                1,
                quorum -> Async.forEach(
                        all, 1, from -> new ShardSpread(replicas, from, Optional.empty(), () -> true).to(quorum)));
    }
}
