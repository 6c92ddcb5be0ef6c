package dev.decant.mover.groups;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.TransferCalls;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** An operator's word that a table's lost shards are to be served again, without the documents that no disk has. */
public record ShardReopener(Replicas replicas, Settings settings, Catalog catalog) {
    /** Needs every site. It leaves alone what movers can restore, and gives the share of the table that it has opened. */
    public CompletableFuture<Double> reopen(String table) {
        double[] share = {0};
        return catalog.load(table)
                .thenCompose(facts -> {
                    if (LostShards.readable(facts).isEmpty()) {
                        throw RequestRefused.noTable(table);
                    }
                    // A deleted table of the name counts too: its lost shard would hold up every repair.
                    // So does a creation that is not promoted yet, which may wait for a site that cannot join without
                    // it.
                    // Movers then fill any other live storage from this one.
                    return Async.forEach(
                            LostShards.readable(facts),
                            1,
                            incarnation -> shardsToServe(incarnation)
                                    .thenCompose(shards -> Async.forEach(
                                            shards,
                                            Copies.SHARDS_AT_ONCE,
                                            shard -> isLost(incarnation, shard)
                                                    .thenCompose(isLost -> isLost
                                                            ? reopen(table, shard)
                                                                    .thenRun(() -> share[0] += shard.range()
                                                                            .fraction())
                                                            : Async.done()))));
                })
                .thenApply(reopened -> share[0]);
    }

    /** Of the copy that this site last switched to. If all of that one's sites are retired, of another that is live. */
    private CompletableFuture<List<Shard>> shardsToServe(TableIncarnation incarnation) {
        List<Storage> copies = Stream.concat(
                        incarnation.lastSwitchIn(settings.site()).stream(),
                        Copies.live(incarnation, settings.site()).stream())
                .toList();
        return Async.map(copies, replicas::isGone)
                .thenApply(gone ->
                        copies.isEmpty() ? List.of() : Shard.allOf(copies.get(Math.max(0, gone.indexOf(false)))));
    }

    /** Whether no site has all of these hashes in any one copy of the table. */
    private CompletableFuture<Boolean> isLost(TableIncarnation incarnation, Shard lost) {
        List<Storage> copies = incarnation.storages(settings.sites()).stream()
                .filter(it -> incarnation.orders().stream()
                        .noneMatch(order ->
                                order.reached(Step.PURGED) && order.order().retires(it)))
                .toList();
        return Async.map(copies, copy -> isWholeSomewhere(copy, lost)).thenApply(whole -> !whole.contains(true));
    }

    /** No mover can restore anything from a copy whose sites are all retired. */
    private CompletableFuture<Boolean> isWholeSomewhere(Storage copy, Shard lost) {
        return replicas.isGone(copy)
                .thenCompose(isGone -> Async.map(
                        isGone ? List.<String>of() : settings.sites(),
                        site -> Async.map(
                                        Copies.shardsWithin(copy, lost.range()),
                                        shard -> replicas.holderIn(site, shard))
                                .thenApply(holders -> holders.stream().allMatch(Optional::isPresent))))
                .thenApply(sites -> sites.contains(true));
    }

    private CompletableFuture<?> reopen(String table, Shard shard) {
        TransferCalls.Open open = new TransferCalls.Open(shard, table);
        return replicas.answering(settings.site(), shard)
                .thenCompose(answers -> Async.map(
                        answers, it -> replicas.errands().run(it.from(), TransferCalls.REOPEN, open, () -> true)));
    }
}
