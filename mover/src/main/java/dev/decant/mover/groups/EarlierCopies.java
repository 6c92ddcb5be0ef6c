package dev.decant.mover.groups;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Standing;
import dev.decant.store.transfer.ErasureCalls;
import dev.decant.store.transfer.TransferCalls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the groups and nodes that may still have something of the copies from before one collecting move. */
final class EarlierCopies {
    static final int GROUPS_AT_ONCE = 32;

    /**
     * @param sealed those of the shards whose purge has begun
     * @param vector covers that of each replica that told of the shards
     */
    record Found(List<Shard> shards, Set<Shard> sealed, LogVector vector) {}

    private final Copies copies;
    private final Replicas replicas;
    private final StoreClient store;
    private final Erasures.Job job;
    private final Map<String, CompletableFuture<Optional<StorageOwners.Owner>>> owners = new HashMap<>();

    private final Map<String, CompletableFuture<Boolean>> earlier = new HashMap<>();
    private final Set<Shard> strays = new TreeSet<>();
    private final List<String> ordered;

    /** @param ordered the storages that the table's orders name */
    EarlierCopies(Copies copies, Erasures.Job job, List<Storage> ordered) {
        this.ordered = ordered.stream().map(Storage::id).toList();
        this.copies = copies;
        this.replicas = copies.replicas();
        this.store = replicas.store();
        this.job = job;
    }

    /** A replaced replica whose node runs is about to hand over all that it has. One whose node is silent may never do so. */
    CompletableFuture<Void> requireReplacedSilentOrGone(Group group, String site) {
        return remaining(replacedIn(group, site))
                .thenCompose(holders -> select(
                        holders,
                        holder -> reportOf(holder)
                                .handle((report, silent) -> silent == null && hasFolder(report, holder))))
                .thenAccept(left -> {
                    if (!left.isEmpty()) {
                        throw new Unavailable("node %s: it has yet to hand over its folder of group %s"
                                .formatted(left.get(0).node().name(), Group.nameOf(group.id())));
                    }
                });
    }

    private static List<Holder> replacedIn(Group group, String site) {
        return group.holders().stream()
                .filter(it -> it.site().equals(site) && group.isSuperseded(it.id()))
                .toList();
    }

    CompletableFuture<Void> requireReplacedGone(Group group) {
        return withFolders(group, replacedIn(group, replicas.site()))
                .thenCompose(holders -> Async.forEach(
                        holders,
                        Group.FULL_SEATS,
                        holder ->
                                requireNoOldFolder(holder, report -> report.isReady() && !hasFolder(report, holder))));
    }

    /** Fails if the node has set any folder aside, or its report will not do. */
    private CompletableFuture<Void> requireNoOldFolder(Holder holder, Predicate<NodeCalls.Report> willDo) {
        return naming(holder, reportOf(holder).thenAccept(report -> {
            if (report.setAside() > 0) {
                throw new Unavailable("it keeps a folder in aside/, or files in doubted/, for an operator to remove");
            }
            if (!willDo.test(report)) {
                throw new Unavailable("it may still have a folder of group "
                        + Group.nameOf(holder.id().group()));
            }
        }));
    }

    CompletableFuture<Group> reread(Group known) {
        return Group.isCatalog(known.id())
                ? store.directory().fresh(known)
                : store.directory().readGroup(known.id());
    }

    CompletableFuture<Void> forEachGroup(Function<Group, CompletableFuture<Void>> work) {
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
                        .thenCompose(now -> withFolders(
                                now,
                                now.holders().stream()
                                        .filter(it -> it.site().equals(host))
                                        .toList())))
                .thenCompose(left -> left.isEmpty() ? Async.done() : CompletableFuture.failedFuture(failure));
    }

    /**
     * The replicas are asked, since their logs keep the keys of copies whose orders were pruned long ago. Only copies from before
     * the move count. A later one may be purged after the feeds were checked, and its log has new patches with roots below the floor.
     */
    CompletableFuture<Found> in(Group group) {
        return find(group, true, this::isEarlier);
    }

    /** Without those of nobody's, whose rows the table must not get. */
    CompletableFuture<Found> ownedIn(Group group) {
        return find(group, false, this::isEarlier);
    }

    private CompletableFuture<Boolean> isEarlier(TransferCalls.Held held) {
        return earlier.computeIfAbsent(held.shard().storage(), this::isEarlier);
    }

    private CompletableFuture<Boolean> isEarlier(String storage) {
        return job.follows(storage) || ordered.contains(storage)
                ? CompletableFuture.completedFuture(job.follows(storage))
                : copies.owners()
                        .orphans()
                        .sourceOf(storage)
                        .thenApply(source -> source.filter(job::follows).isPresent());
    }

    /** Those met so far that may have documents of the table, though no site can say whose they are. */
    Set<Shard> strays() {
        return strays;
    }

    /**
     * A count of markers cannot see the later copies that the table has left, so every replica must have purged those too.
     *
     * @param hasEnded whether the table has left all of its copies
     */
    CompletableFuture<Void> requireLaterOnesPurged(Group known, boolean hasEnded) {
        return find(
                        known,
                        false,
                        it -> CompletableFuture.completedFuture(
                                !job.follows(it.shard().storage())
                                        && (hasEnded || it.state().isSealed())))
                .thenCompose(left -> left.shards().isEmpty()
                        ? Async.done()
                        : askEveryReplica(
                                known,
                                holder -> unpurged(holder, left.shards()).thenAccept(shards -> {
                                    if (!shards.isEmpty()) {
                                        throw new Unavailable("it has yet to purge storage "
                                                + shards.get(0).storage());
                                    }
                                })));
    }

    /** Of this site. It fails if any other folder of the group may be left. */
    private CompletableFuture<Void> askEveryReplica(Group known, Function<Holder, CompletableFuture<Void>> ask) {
        return reread(known)
                .thenCompose(group -> remaining(group.candidatesIn(replicas.site()))
                        .thenCompose(holders -> Async.map(
                                holders,
                                holder -> requireNoOldFolder(
                                                holder,
                                                report -> report.of(holder.id()).isPresent())
                                        .thenCompose(alone -> naming(holder, ask.apply(holder)))))
                        .thenCompose(asked -> requireReplacedGone(group)));
    }

    private CompletableFuture<List<Shard>> unpurged(Holder holder, List<Shard> shards) {
        return store.quorums()
                .peers()
                .call(
                        holder,
                        TransferCalls.RECORDS,
                        new ReplicaCalls.AskMarks(shards),
                        store.limits().callTimeout())
                .thenApply(records -> records.body().shards().stream()
                        .filter(it -> it.state() != ShardState.PURGED)
                        .map(ShardRecord::shard)
                        .toList());
    }

    /** @param withOwnerless whether a purged shard of nobody's counts. Its keys may be the table's, and no feed reads them */
    private CompletableFuture<Found> find(
            Group group, boolean withOwnerless, Function<TransferCalls.Held, CompletableFuture<Boolean>> isWanted) {
        return store.quorums()
                .askAll(group.id(), replicas.site(), ErasureCalls.COPIES, new ErasureCalls.AskCopies(job.table()))
                .thenCompose(quorum -> {
                    Set<Shard> own = new TreeSet<>();
                    return Async.forEach(
                                    quorum.stream()
                                            .flatMap(it -> it.body().shards().stream())
                                            .filter(it -> !it.shard().storage().equals(Shard.CATALOG_STORAGE)
                                                    && !Group.isOfBallots(
                                                            it.shard().group()))
                                            .toList(),
                                    Copies.SHARDS_AT_ONCE,
                                    held -> ownerOf(held)
                                            .thenCompose(owner -> owner.equals(Optional.of(job.owner()))
                                                    ? isWanted.apply(held)
                                                    : CompletableFuture.completedFuture(withOwnerless
                                                            && owner.isEmpty()
                                                            && held.state() == ShardState.PURGED))
                                            .thenApply(is -> is && own.add(held.shard())))
                            .thenApply(sorted -> new Found(
                                    List.copyOf(own),
                                    quorum.stream()
                                            .flatMap(it -> it.body().shards().stream())
                                            .filter(it -> it.state().isSealed() && own.contains(it.shard()))
                                            .map(TransferCalls.Held::shard)
                                            .collect(Collectors.toSet()),
                                    quorum.stream()
                                            .map(it -> it.body().vector())
                                            .reduce(LogVector.EMPTY, LogVector::raise)));
                });
    }

    private CompletableFuture<Optional<StorageOwners.Owner>> ownerOf(TransferCalls.Held held) {
        String id = held.shard().storage();
        return owners.computeIfAbsent(id, first -> copies.owners().findOrAdopt(id, held.provenance()))
                .thenApply(owner -> {
                    if (owner.isEmpty()
                            && held.state() != ShardState.PURGED
                            && !held.isBlank()
                            && !ordered.contains(id)) {
                        strays.add(held.shard());
                    }
                    return owner;
                });
    }

    /** Nothing is promised of a removed node. A drained one counts, as it may have been given replicas since. */
    CompletableFuture<List<Holder>> remaining(List<Holder> holders) {
        return remaining(store, holders);
    }

    static CompletableFuture<List<Holder>> remaining(StoreClient store, List<Holder> holders) {
        return select(
                holders,
                holder -> store.nodes()
                        .standingOf(holder.node())
                        .thenApply(it -> !it.stage().isRemoved()));
    }

    /** The remaining ones that may have a folder. A drained node may be switched off, so it has a replaced one only if it says so. */
    private CompletableFuture<List<Holder>> withFolders(Group group, List<Holder> holders) {
        return select(
                holders,
                holder -> store.nodes()
                        .standingOf(holder.node())
                        .thenCompose(it -> it.stage() == Standing.Stage.DRAINED && group.isSuperseded(holder.id())
                                ? reportOf(holder)
                                        .handle((report, silent) ->
                                                silent == null && (hasFolder(report, holder) || report.setAside() > 0))
                                : CompletableFuture.completedFuture(!it.stage().isRemoved())));
    }

    private CompletableFuture<NodeCalls.Report> reportOf(Holder holder) {
        return store.quorums()
                .patient()
                .call(
                        holder.node(),
                        NodeCalls.REPORT,
                        Call.NOTHING,
                        store.limits().callTimeout());
    }

    private static boolean hasFolder(NodeCalls.Report report, Holder holder) {
        return report.of(holder.id()).isPresent() || report.replaced().contains(holder.id());
    }

    private static CompletableFuture<List<Holder>> select(
            List<Holder> holders, Function<Holder, CompletableFuture<Boolean>> test) {
        return Async.map(
                        holders,
                        holder -> test.apply(holder)
                                .thenApply(passes -> Stream.of(holder).filter(any -> passes)))
                .thenApply(left -> left.stream().flatMap(it -> it).toList());
    }

    static <T> CompletableFuture<T> naming(Holder holder, CompletableFuture<T> call) {
        return call.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                Async.cause(failure) instanceof Unavailable cause
                                && !String.valueOf(cause.getMessage())
                                        .contains(holder.node().name())
                        ? new Unavailable("node " + holder.node().name() + ": " + cause.getMessage(), cause)
                        : failure));
    }
}
