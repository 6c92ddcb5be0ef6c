package dev.decant.mover.groups;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.documents.LostWrites;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.TransferCalls;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** An operator's word that a table's lost shards are to be served again: as an older copy has them, or else empty. */
public record ShardReopener(Replicas replicas, Settings settings, Catalog catalog) {
    /** Needs every site. It leaves alone what movers can restore in full, and gives the share of the table that it has given up. */
    public CompletableFuture<Double> reopen(String table) {
        return catalog.settle(table)
                .thenCompose(facts -> {
                    if (LostShards.readable(facts).isEmpty()) {
                        throw RequestRefused.noTable(table);
                    }
                    // A deleted table of the name counts too: its lost shard would hold up every repair. So does a
                    // creation that is not promoted yet, which may wait for a site that cannot join without it.
                    return Async.map(
                            LostShards.readable(facts),
                            incarnation ->
                                    reopen(table, incarnation).thenCombine(giveUpMarkers(incarnation), Math::max));
                })
                .thenApply(shares -> shares.stream().mapToDouble(it -> it).sum());
    }

    private CompletableFuture<Double> reopen(String table, TableIncarnation incarnation) {
        return liveCopies(incarnation)
                .thenCompose(live -> Async.map(live, storage -> {
                    double[] share = {0};
                    return Copies.forEachShard(
                                    storage,
                                    shard -> giveUp(table, incarnation, shard, storage.equals(live.get(0)))
                                            .thenAccept(isGivenUp -> share[0] +=
                                                    isGivenUp ? shard.range().fraction() : 0))
                            .thenApply(all -> share[0]);
                }))
                .thenApply(shares -> shares.stream().reduce(0.0, Math::max));
    }

    private CompletableFuture<Double> giveUpMarkers(TableIncarnation incarnation) {
        CompletableFuture<Double> none = CompletableFuture.completedFuture(0.0);
        return Async.map(
                        settings.sites(),
                        site -> incarnation
                                .lastSwitchIn(site)
                                .filter(it -> incarnation.markerFloor() != 0)
                                .map(copy -> replicas.isGone(copy)
                                        .thenCompose(isGone ->
                                                isGone ? none : new MarkedCopies(replicas).giveUp(copy, site)))
                                .orElse(none))
                .thenApply(shares -> shares.stream().reduce(0.0, Math::max));
    }

    /** @param mayOpen whether to open the shard if no copy is left. Movers fill the other live storages from that one */
    private CompletableFuture<Boolean> giveUp(
            String table, TableIncarnation incarnation, Shard shard, boolean mayOpen) {
        AcceptedLosses losses = new AcceptedLosses(replicas, settings);
        return wholeCopies(incarnation, shard)
                .thenCompose(whole -> whole.stream()
                                .anyMatch(it -> it.id().equals(shard.storage()) || !losses.isNeededFor(incarnation, it))
                        ? CompletableFuture.completedFuture(false)
                        : new LostWrites(replicas.store().metadata())
                                .recordIn(Group.nameOf(shard.group()), settings.site())
                                .thenCompose(recorded -> losses.accept(table, shard))
                                .thenCompose(accepted -> whole.isEmpty() && mayOpen ? open(table, shard) : Async.done())
                                .thenApply(done -> true));
    }

    /** Of any site, unless their own sites are all retired. The one that this site last switched to comes first. */
    private CompletableFuture<List<Storage>> liveCopies(TableIncarnation incarnation) {
        List<Storage> copies = Stream.concat(
                        incarnation.lastSwitchIn(settings.site()).stream(),
                        Stream.concat(Stream.of(settings.site()), settings.sites().stream())
                                .flatMap(site -> Copies.live(incarnation, site).stream()))
                .distinct()
                .toList();
        return Async.map(copies, replicas::isGone)
                .thenApply(gone -> copies.stream()
                        .filter(it -> !gone.get(copies.indexOf(it)))
                        .toList());
    }

    /** Those of which some site has all of these hashes. */
    private CompletableFuture<List<Storage>> wholeCopies(TableIncarnation incarnation, Shard lost) {
        List<Storage> copies = incarnation.storages(settings.sites());
        return Async.map(copies, copy -> isWholeSomewhere(incarnation, copy, lost))
                .thenApply(whole -> copies.stream()
                        .filter(it -> whole.get(copies.indexOf(it)))
                        .toList());
    }

    /** No mover can restore anything from a copy whose sites are all retired. */
    private CompletableFuture<Boolean> isWholeSomewhere(TableIncarnation incarnation, Storage copy, Shard lost) {
        boolean mayBeSealed = incarnation.orders().stream()
                .anyMatch(it -> it.reached(Step.PURGED) && it.order().retires(copy));
        return replicas.isGone(copy)
                .thenCompose(isGone -> Async.map(
                        isGone ? List.<String>of() : settings.sites(),
                        site -> Async.map(
                                        Copies.shardsWithin(copy, lost.range()),
                                        shard -> mayBeSealed
                                                ? replicas.marks()
                                                        .ofFilled(site, shard)
                                                        .handle((quorum, failure) -> failure == null)
                                                : replicas.holderIn(site, shard).thenApply(Optional::isPresent))
                                .thenApply(shards -> !shards.contains(false))))
                .thenApply(sites -> sites.contains(true));
    }

    private CompletableFuture<Void> open(String table, Shard shard) {
        TransferCalls.Open open = new TransferCalls.Open(shard, table);
        return replicas.atEachAnswering(
                settings.site(),
                shard,
                holder -> replicas.errands().run(holder, TransferCalls.REOPEN, open, () -> true));
    }
}
