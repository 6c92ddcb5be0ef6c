package dev.decant.mover.groups;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.BallotCalls;
import dev.decant.store.call.Call;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.ErasureCalls;
import dev.decant.store.transfer.ErasureCalls.Erasure;
import dev.decant.store.transfer.TransferCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** What one erasure asks of the nodes that this site uses. Each part fails with what it has to wait for, and may be repeated. */
final class SiteErasure {

    private static final int MOST_PASSES = 3;

    private final Replicas replicas;
    private final StoreClient store;
    private final Erasures.FeedPositions feeds;
    private final Erasures.Job job;
    private final BooleanSupplier wanted;
    private final EarlierCopies earlier;

    SiteErasure(
            Copies copies,
            Erasures.FeedPositions feeds,
            Erasures.Job job,
            List<Storage> remaining,
            BooleanSupplier wanted) {
        this.earlier = new EarlierCopies(copies, job, remaining);
        this.replicas = copies.replicas();
        this.store = replicas.store();
        this.feeds = feeds;
        this.job = job;
        this.wanted = wanted;
    }

    /** A move keeps the markers that it cannot prove every site to have had, so only a look can tell that none is left. */
    CompletableFuture<Long> countMarkers(List<Storage> storages) {
        long[] count = {0};
        return Async.forEach(
                        storages,
                        1,
                        storage -> replicas.isHere(storage)
                                .thenCompose(isHere -> !isHere
                                        ? Async.done()
                                        : countMarkers(storage).thenAccept(found -> count[0] += found)))
                .thenApply(counted -> count[0]);
    }

    private CompletableFuture<Long> countMarkers(Storage storage) {
        long[] count = {0};
        return Copies.forEachShard(
                        storage,
                        shard -> replicas.atReader(
                                        shard,
                                        shard.hashCode(),
                                        List.of(),
                                        ErasureCalls.COUNT_MARKERS,
                                        new Erasure(job.target(), List.of(shard), job.floor(), LogVector.EMPTY),
                                        wanted)
                                .thenAccept(found -> count[0] += found.rows()))
                .thenApply(counted -> count[0]);
    }

    CompletableFuture<Void> requireFeedsPassed() {
        return earlier.forEachGroup(group -> feeds.of(job.table(), group.id())
                .thenCompose(positions -> store.directory()
                        .findHost(group, replicas.site())
                        .thenCompose(host -> positions.isEmpty() || host.isEmpty()
                                ? Async.done()
                                : purgedIn(group)
                                        .thenCompose(purged -> Async.forEach(
                                                purged.shards().isEmpty()
                                                        ? List.<Map.Entry<String, LogVector>>of()
                                                        : List.copyOf(positions.entrySet()),
                                                1,
                                                feed -> requirePassed(
                                                        group,
                                                        host.get(),
                                                        feed.getKey(),
                                                        erasureOf(purged.shards(), feed.getValue())))))));
    }

    private CompletableFuture<Void> requirePassed(Group group, String host, String feed, Erasure unread) {
        return earlier.reread(group)
                .thenCompose(fresh -> earlier.remaining(fresh.candidatesIn(host)))
                .thenCompose(holders -> hasAnyRow(holders, ErasureCalls.FIND_UNREAD, unread))
                .thenCompose(isBehind ->
                        isBehind ? feeds.giveUpIfExpired(feed, group.id()) : CompletableFuture.completedFuture(true))
                .thenAccept(mayErase -> {
                    if (!mayErase) {
                        throw new Unavailable("feed " + feed + " has yet to acknowledge the table's earlier changes");
                    }
                });
    }

    /** @param hasEnded whether the table has no copy left */
    CompletableFuture<Void> wipe(boolean hasEnded) {
        return CompletableFuture.allOf(
                earlier.forEachGroup(group -> !group.isIn(replicas.site())
                        ? Async.done()
                        : purgedIn(group)
                                .thenCompose(purged ->
                                        purged.shards().isEmpty() ? Async.done() : wipe(group, purged, MOST_PASSES))
                                .thenCompose(wiped -> earlier.requireLaterOnesPurged(group, hasEnded))),
                store.charters()
                        .get()
                        .thenCompose(charter -> Async.forEach(
                                charter.ballotGroupsOf(replicas.site()),
                                EarlierCopies.GROUPS_AT_ONCE,
                                id -> replicas.group(id).thenCompose(this::wipeBallots))));
    }

    /** After {@link #wipe}: see {@link EarlierCopies#strays}. */
    Set<Shard> strays() {
        return earlier.strays();
    }

    /** Until a pass finds nothing to do: a replica may have copied its disk from one that had not erased yet. */
    private CompletableFuture<Void> wipe(Group known, Erasure erasure, int passesLeft) {
        if (passesLeft == 0) {
            throw new Unavailable("the replicas of group " + Group.nameOf(known.id()) + " keep starting anew");
        }
        return earlier.reread(known)
                .thenCompose(group -> earlier.remaining(group.candidatesIn(replicas.site()))
                        .thenCompose(holders -> hasAnyRow(holders, ErasureCalls.ERASE, erasure))
                        .thenCompose(hadWork ->
                                hadWork ? wipe(group, erasure, passesLeft - 1) : earlier.requireReplacedGone(group)));
    }

    /** A replica that was away may still have values of epochs that the others have forgotten, and so will never replace. */
    private CompletableFuture<Void> wipeBallots(Group group) {
        Shard shard = Shard.ofBallots(group.id());
        return replicas.marks().ofFilled(replicas.site(), shard).thenCompose(quorum -> {
            LogVector had = quorum.stream().map(it -> it.body().vector()).reduce(LogVector.EMPTY, LogVector::raise);
            Erasure erasure = new Erasure(
                    job.target(),
                    List.of(shard),
                    had.logs().stream().mapToLong(had::at).sum(),
                    had);
            return store.quorums()
                    .askAll(group.id(), replicas.site(), BallotCalls.LOOK, new BallotCalls.Look(List.of()))
                    .thenApply(looked -> looked.stream()
                            .mapToLong(it -> it.body().closed())
                            .min()
                            .orElseThrow())
                    .thenCompose(closed -> earlier.reread(group)
                            .thenCompose(fresh -> earlier.remaining(fresh.candidatesIn(replicas.site())))
                            .thenCompose(holders -> Async.map(holders, it -> forget(it, closed))))
                    .thenCompose(forgotten -> wipe(group, erasure, MOST_PASSES));
        });
    }

    private CompletableFuture<Void> forget(Holder holder, long closed) {
        List<Key> next = new ArrayList<>(List.of(Key.first(BallotCalls.EPOCHS.hash() + 1)));
        return EarlierCopies.naming(
                holder,
                Async.repeatWhile(
                        () -> closed > 0 && !next.isEmpty(),
                        () -> store.quorums()
                                .peers()
                                .call(
                                        holder,
                                        BallotCalls.SWEEP,
                                        new BallotCalls.Sweep(closed, closed, next.remove(0)),
                                        store.limits().callTimeout())
                                .thenAccept(swept -> swept.body().next().ifPresent(next::add))));
    }

    private CompletableFuture<Erasure> purgedIn(Group group) {
        return earlier.in(group).thenApply(found -> erasureOf(found.shards(), found.vector()));
    }

    private CompletableFuture<Boolean> hasAnyRow(
            List<Holder> holders, Call<Erasure, TransferCalls.Outcome> call, Erasure erasure) {
        return Async.map(
                        holders,
                        holder ->
                                EarlierCopies.naming(holder, replicas.errands().run(holder, call, erasure, wanted)))
                .thenApply(all -> all.stream().anyMatch(it -> it.rows() > 0));
    }

    private Erasure erasureOf(List<Shard> shards, LogVector vector) {
        return new Erasure(job.target(), shards, job.floor(), vector);
    }
}
