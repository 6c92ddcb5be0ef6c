package dev.decant.mover.groups;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.BallotCalls;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Standing;
import dev.decant.store.transfer.ErasureCalls;
import dev.decant.store.transfer.ErasureCalls.Erasure;
import dev.decant.store.transfer.TransferCalls;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** What one erasure asks of the nodes that this site uses. Each part fails with what it has to wait for, and may be repeated. */
final class SiteErasure {
    private static final int GROUPS_AT_ONCE = 32;
    private static final int MOST_PASSES = 3;

    private final Copies copies;
    private final Replicas replicas;
    private final StoreClient store;
    private final Erasures.FeedPositions feeds;
    private final Erasures.Job job;
    private final BooleanSupplier wanted;
    private final Map<String, CompletableFuture<Optional<StorageOwners.Owner>>> owners = new HashMap<>();

    SiteErasure(Copies copies, Erasures.FeedPositions feeds, Erasures.Job job, BooleanSupplier wanted) {
        this.copies = copies;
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
                                        : Copies.forEachShard(
                                                storage,
                                                shard -> replicas.atReader(
                                                                shard,
                                                                shard.hashCode(),
                                                                List.of(),
                                                                ErasureCalls.COUNT_MARKERS,
                                                                erasureOf(List.of(shard), LogVector.EMPTY),
                                                                wanted)
                                                        .thenAccept(found -> count[0] += found.rows()))))
                .thenApply(counted -> count[0]);
    }

    CompletableFuture<Void> requireFeedsPassed() {
        return forEachGroup(group -> feeds.of(job.table(), group.id())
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
        return reread(group)
                .thenCompose(fresh -> remaining(fresh.candidatesIn(host)))
                .thenCompose(holders -> hasAnyRow(holders, ErasureCalls.FIND_UNREAD, unread))
                .thenAccept(isBehind -> {
                    if (isBehind) {
                        throw new Unavailable("feed " + feed + " has yet to acknowledge the table's earlier changes");
                    }
                });
    }

    CompletableFuture<Void> wipe() {
        return CompletableFuture.allOf(
                forEachGroup(group -> !group.isIn(replicas.site())
                        ? Async.done()
                        : purgedIn(group)
                                .thenCompose(purged ->
                                        purged.shards().isEmpty() ? Async.done() : wipe(group, purged, MOST_PASSES))),
                store.charters()
                        .get()
                        .thenCompose(charter -> Async.forEach(
                                charter.ballotGroupsOf(replicas.site()),
                                GROUPS_AT_ONCE,
                                id -> replicas.group(id).thenCompose(this::wipeBallots))));
    }

    /** Until a pass finds nothing to do: a replica may have copied its disk from one that had not erased yet. */
    private CompletableFuture<Void> wipe(Group known, Erasure erasure, int passesLeft) {
        if (passesLeft == 0) {
            throw new Unavailable("the replicas of group " + Group.nameOf(known.id()) + " keep starting anew");
        }
        return reread(known)
                .thenCompose(group -> remaining(group.candidatesIn(replicas.site()))
                        .thenCompose(holders -> hasAnyRow(holders, ErasureCalls.ERASE, erasure))
                        .thenCompose(hadWork ->
                                hadWork ? wipe(group, erasure, passesLeft - 1) : requireReplacedGone(group)));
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
                    .thenCompose(closed -> reread(group)
                            .thenCompose(fresh -> remaining(fresh.candidatesIn(replicas.site())))
                            .thenCompose(holders -> Async.map(holders, it -> forget(it, closed))))
                    .thenCompose(forgotten -> wipe(group, erasure, MOST_PASSES));
        });
    }

    private CompletableFuture<Void> forget(Holder holder, long closed) {
        List<Key> next = new ArrayList<>(List.of(Key.first(BallotCalls.EPOCHS.hash() + 1)));
        return naming(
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

    private CompletableFuture<Void> requireReplacedGone(Group group) {
        List<Holder> replaced = group.holders().stream()
                .filter(it -> it.site().equals(replicas.site()) && group.isSuperseded(it.id()))
                .toList();
        return remaining(replaced)
                .thenCompose(holders -> Async.forEach(
                        holders,
                        Group.FULL_SEATS,
                        holder -> naming(
                                holder,
                                store.quorums()
                                        .peers()
                                        .call(
                                                holder.node(),
                                                NodeCalls.REPORT,
                                                Call.NOTHING,
                                                store.limits().callTimeout())
                                        .thenAccept(report -> {
                                            if (!report.isReady()
                                                    || report.setAside() > 0
                                                    || report.of(holder.id()).isPresent()
                                                    || report.replaced().contains(holder.id())) {
                                                throw new Unavailable("it may still have a folder of group "
                                                        + Group.nameOf(group.id()));
                                            }
                                        }))));
    }

    private CompletableFuture<Group> reread(Group known) {
        return Group.isCatalog(known.id())
                ? store.directory().fresh(known)
                : store.directory().readGroup(known.id());
    }

    private CompletableFuture<Void> forEachGroup(Function<Group, CompletableFuture<Void>> work) {
        return store.directory()
                .groupIds()
                .thenCompose(ids -> Async.forEach(
                        ids,
                        GROUPS_AT_ONCE,
                        id -> replicas.group(id)
                                .thenCompose(group -> work.apply(group)
                                        .exceptionallyCompose(failure -> unlessDeserted(group, failure)))));
    }

    /** The groups of a ring that has been given up stay in the catalog. */
    private CompletableFuture<Void> unlessDeserted(Group group, Throwable failure) {
        return store.directory()
                .hostOf(group, replicas.site())
                .thenCompose(host -> reread(group)
                        .thenCompose(now -> remaining(now.holders().stream()
                                .filter(it -> it.site().equals(host))
                                .toList())))
                .thenCompose(left -> left.isEmpty() ? Async.done() : CompletableFuture.failedFuture(failure));
    }

    /**
     * The replicas are asked, since their logs keep the keys of copies whose orders were pruned long ago. Only copies from before
     * the move count. A later one may be purged after the feeds were checked, and its log has new patches with roots below the floor.
     */
    private CompletableFuture<Erasure> purgedIn(Group group) {
        return store.quorums()
                .askAll(group.id(), replicas.site(), ErasureCalls.COPIES, new ErasureCalls.AskCopies(job.table()))
                .thenCompose(quorum -> {
                    Set<Shard> own = new TreeSet<>();
                    List<Shard> old = quorum.stream()
                            .flatMap(it -> it.body().shards().stream())
                            .filter(it -> job.follows(it.shard().storage()))
                            .map(TransferCalls.Held::shard)
                            .toList();
                    return Async.forEach(
                                    old,
                                    Copies.SHARDS_AT_ONCE,
                                    shard -> owners.computeIfAbsent(shard.storage(), copies.owners()::of)
                                            .thenAccept(owner -> owner.filter(job.owner()::equals)
                                                    .ifPresent(it -> own.add(shard))))
                            .thenApply(sorted -> erasureOf(
                                    List.copyOf(own),
                                    quorum.stream()
                                            .map(it -> it.body().vector())
                                            .reduce(LogVector.EMPTY, LogVector::raise)));
                });
    }

    /** A drained node holds nothing, and nothing is promised of a removed one. */
    private CompletableFuture<List<Holder>> remaining(List<Holder> holders) {
        return Async.map(
                        holders,
                        holder -> store.nodes()
                                .standingOf(holder.node())
                                .thenApply(it -> Stream.of(holder)
                                        .filter(any ->
                                                !it.stage().isRemoved() && it.stage() != Standing.Stage.DRAINED)))
                .thenApply(left -> left.stream().flatMap(it -> it).toList());
    }

    private CompletableFuture<Boolean> hasAnyRow(
            List<Holder> holders, Call<Erasure, TransferCalls.Outcome> call, Erasure erasure) {
        return Async.map(holders, holder -> naming(holder, replicas.errands().run(holder, call, erasure, wanted)))
                .thenApply(all -> all.stream().anyMatch(it -> it.rows() > 0));
    }

    private static <T> CompletableFuture<T> naming(Holder holder, CompletableFuture<T> call) {
        return call.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                Async.cause(failure) instanceof Unavailable cause
                                && !String.valueOf(cause.getMessage())
                                        .contains(holder.node().name())
                        ? new Unavailable("node " + holder.node().name() + ": " + cause.getMessage(), cause)
                        : failure));
    }

    private Erasure erasureOf(List<Shard> shards, LogVector vector) {
        return new Erasure(job.target(), shards, job.floor(), vector);
    }
}
