package dev.decant.store.transfer;

import dev.decant.protocol.documents.LostWrites;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Revival;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.port.Remains;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.replica.RemainsSnapshot;
import dev.decant.store.transfer.TransferCalls.Carry;
import dev.decant.store.transfer.TransferCalls.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Carries from the folders that a replica has set aside, shard by shard, and only then deletes them. Such a folder may have the last
 * copy of a write, if the other disk that had it is lost too.
 *
 * <p>A shard's rows go to this site's quorum of the same shard. If that has been sealed meanwhile, only a mover knows which storage
 * stays, and it says so by ordering the shard's purge again.
 *
 * <p>A folder from before a collection may have documents that the table has deleted since, or else never had. Nothing can tell which, so
 * they are neither served nor destroyed: the folder stays in {@code aside/}, and erasures wait until an operator has removed it.
 */
final class Salvage {
    private static final int MOST_DOUBLINGS = 4;

    private static final String KEPT_FOR_DOCUMENTS =
            "is kept in aside/, as it has documents that their table has either deleted or never had";

    private record Way(Shard from, Shard keeper) {}

    private final Workbench bench;
    private final LocalReplica run;
    private final PeriodicTask rounds;

    /** Those that have yet to be carried from. A new run begins them again. */
    private final List<Folder> folders = new ArrayList<>();

    /** For each folder that waits for an operator, whether it is gone. Asking blocks. */
    private final List<BooleanSupplier> kept = new ArrayList<>();

    /** By each shard that was sealed when this run last kept its own folder aside, the end of that. */
    private final Map<Shard, CompletableFuture<Void>> keptShards = new HashMap<>();

    private final List<ShardRecord> borrowed = new ArrayList<>();
    private boolean hasLooked;
    private boolean isReplaced;
    private boolean mustStayEmpty;

    private final class Folder {
        final RemainsSnapshot rows;
        final SparePieces spare;
        final Set<Shard> done = new HashSet<>();
        /** Sealed shards that have rows here, and wait for a mover. */
        final Set<Shard> unclaimed = new TreeSet<>();

        final Map<Shard, Carry> purges = new HashMap<>();
        final Map<Way, Key> reached = new HashMap<>();
        Outcome carried = Outcome.DONE;
        boolean hasFailed;
        boolean hasLeftADocument;
        int failedRounds;
        int roundsToRest;

        Folder(RemainsSnapshot rows) {
            this.rows = rows;
            this.spare = SparePieces.ofRemains(bench, rows, () -> priorityOf(this));
        }
    }

    Salvage(Workbench bench) {
        this.bench = bench;
        this.run = bench.run();
        this.rounds = new PeriodicTask(
                bench.ports().loop(), bench.ports().events(), bench.limits()::streamSilence, this::round);
    }

    void start() {
        rounds.start();
    }

    /** For a replica that knows no shard yet. It goes by those of a neighbour. */
    CompletableFuture<Void> once(Holder voter) {
        mustStayEmpty = true;
        return borrowShardsOf(voter).thenCompose(listed -> round()).thenCompose(looked -> round());
    }

    /** A replica whose disk is full hears of no shard, and cannot vote, until a folder has made room. */
    private CompletableFuture<Void> borrowShardsIfFull() {
        return folders.isEmpty()
                        || !borrowed.isEmpty()
                        || isReplaced
                        || run.voice().voting()
                        || run.hasRoom()
                        || Revival.in(run.self().id().group()) != Revival.ALL
                ? Async.done()
                : bench.quorums()
                        .askAll(
                                run.self().id().group(),
                                bench.site(),
                                ReplicaCalls.MARKS,
                                new ReplicaCalls.AskMarks(List.of()))
                        .thenCompose(quorum -> borrowShardsOf(quorum.get(0).from()));
    }

    private CompletableFuture<Void> borrowShardsOf(Holder voter) {
        List<ShardRecord> listed = new ArrayList<>();
        boolean[] hasMore = {true};
        return Async.repeatWhile(
                        () -> hasMore[0],
                        () -> bench.quorums()
                                .peers()
                                .call(
                                        voter,
                                        TransferCalls.INVENTORY,
                                        new TransferCalls.AskInventory(
                                                0,
                                                LogVector.EMPTY,
                                                listed.stream()
                                                        .map(ShardRecord::shard)
                                                        .reduce((earlier, later) -> later)),
                                        bench.limits().callTimeout())
                                .thenAccept(page -> {
                                    page.body().shards().forEach(it -> listed.add(ShardRecord.unknown(it.shard())));
                                    hasMore[0] = page.body().hasMore();
                                }))
                .thenRun(() -> borrowed.addAll(listed));
    }

    /** The replica will never vote, and so never knows more than it does now. */
    void replicaIsReplaced() {
        isReplaced = true;
    }

    boolean isDone() {
        return hasLooked && folders.isEmpty();
    }

    boolean hasLeftNothing() {
        return isDone() && kept.isEmpty();
    }

    /** Those that have yet to be carried from. */
    Stream<Shard> shards() {
        return folders.stream()
                .flatMap(folder -> folder.rows.shardsAmong(List.of()).stream().filter(it -> !folder.done.contains(it)));
    }

    /** The shards whose purge a mover has to order, even if the replica itself has purged them. */
    Set<Shard> unclaimed() {
        return folders.stream().flatMap(it -> it.unclaimed.stream()).collect(Collectors.toSet());
    }

    /** The purge does not wait for this carry. If it fails, the shard is unclaimed again. */
    void purgeIsOrdered(Carry purge) {
        for (Folder folder : folders) {
            if (folder.unclaimed.remove(purge.from())) {
                folder.purges.put(purge.from(), purge);
            }
        }
    }

    /**
     * Keeps the replica's own folder as it is now, before that sealed shard is purged from it. The replica serves on from the same files, so
     * its other tables notice nothing. A sealed shard takes no more rows, so one folder does for all that are sealed by now.
     */
    CompletableFuture<Void> keepAside(Shard shard) {
        CompletableFuture<Void> earlier = keptShards.get(shard);
        if (earlier != null && !earlier.isCompletedExceptionally()) {
            return earlier;
        }
        Errands.requireWanted(run::isOpen);
        if (!hasLooked) {
            throw new Unavailable("it has yet to look into aside/");
        }
        List<ShardRecord> sealed = run.shards(it -> it.state() == ShardState.SEALED);
        CompletableFuture<Void> keeping = bench.ports()
                .disks()
                .keepAside(run.self().id())
                .thenAccept(isGone -> {
                    kept.add(isGone);
                    rounds.start();
                    bench.ports()
                            .events()
                            .record(
                                    Event.OLD_FOLDER_KEPT,
                                    run.shard(shard).table(),
                                    run.self() + ": its folder " + KEPT_FOR_DOCUMENTS);
                });
        sealed.forEach(it -> keptShards.put(it.shard(), keeping));
        return keeping;
    }

    private CompletableFuture<Void> round() {
        if (!run.isOpen() || hasLeftNothing()) {
            rounds.stop();
            return Async.done();
        }
        return hasLooked
                ? borrowShardsIfFull()
                        .thenCompose(known -> Async.forEach(List.copyOf(folders), 1, this::carryOrRest))
                        .thenCompose(carried -> Async.forEach(List.copyOf(kept), 1, this::forgetIfGone))
                : run.remains().thenAccept(all -> {
                    all.forEach(it -> folders.add(new Folder(it)));
                    hasLooked = true;
                });
    }

    private CompletableFuture<?> forgetIfGone(BooleanSupplier folder) {
        return bench.ports().workers().now(folder::getAsBoolean).thenApply(isGone -> isGone && kept.remove(folder));
    }

    private CompletableFuture<Void> carryOrRest(Folder from) {
        if (from.roundsToRest > 0) {
            from.roundsToRest--;
            return Async.done();
        }
        from.hasFailed = false;
        return carryFrom(from).whenComplete((carried, failure) -> {
            from.failedRounds = from.hasFailed || failure != null ? Math.min(MOST_DOUBLINGS, from.failedRounds + 1) : 0;
            from.roundsToRest = ((1 << from.failedRounds) - 1) / 2;
        });
    }

    private CompletableFuture<Void> carryFrom(Folder from) {
        // The folder may have lost a shard's name and kept its rows. A replica that votes has its neighbours' records.
        boolean knowsAllShards = run.voice().voting() || isReplaced || !borrowed.isEmpty();
        return run.shardsEver(any -> true)
                .thenCompose(own -> carryFrom(
                        from,
                        from.rows.shardsAmong(
                                Stream.concat(own.stream(), borrowed.stream()).toList()),
                        knowsAllShards));
    }

    private CompletableFuture<Void> carryFrom(Folder from, List<Shard> known, boolean knowsAllShards) {
        return Async.forEach(
                        known.stream()
                                .filter(it -> !from.done.contains(it) && !from.unclaimed.contains(it))
                                .toList(),
                        1,
                        shard -> Async.call(() -> carry(from, shard)).handle((isDone, failure) -> {
                            if (failure != null) {
                                from.hasFailed = true;
                                report(failure);
                            }
                            return failure == null && isDone && from.done.add(shard);
                        }))
                .thenCompose(tried -> from.done.containsAll(known)
                                && (knowsAllShards
                                        || (!run.hasRoom()
                                                && Group.isCatalog(
                                                        run.self().id().group())))
                                && run.isOpen()
                        ? deleteOrKeep(from, known)
                        : Async.done());
    }

    private CompletableFuture<Boolean> carry(Folder from, Shard shard) {
        boolean hasNoJoinAhead = run.voice().voting() || isReplaced;
        return switch (Revival.in(shard.group())) {
            case ALL ->
                carryAll(from, shard)
                        .exceptionallyCompose(failure -> sealLikeTheQuorum(shard)
                                .thenCompose(looked -> isSpare(from, shard))
                                .thenCompose(isSpare -> isSpare
                                        ? CompletableFuture.completedFuture(true)
                                        : CompletableFuture.failedFuture(failure)));
            case UNHEARD -> hasNoJoinAhead ? carryUnheard(from, shard) : CompletableFuture.completedFuture(false);
            case FOR_A_JOIN -> CompletableFuture.completedFuture(hasNoJoinAhead);
            case NONE -> CompletableFuture.completedFuture(true);
        };
    }

    /**
     * A shard takes no carry before its fill, and a collection's fill waits for this folder. What the other sites have logged for that
     * shard by then has reached the quorum too.
     */
    private CompletableFuture<Boolean> isSpare(Folder from, Shard shard) {
        return run.voice().voting() && run.shard(shard).state() == ShardState.UNFILLED
                ? from.spare.areAllIn(shard)
                : CompletableFuture.completedFuture(false);
    }

    /** The seal would come by the log, but only after rows for which there is no room. */
    private CompletableFuture<Void> sealLikeTheQuorum(Shard shard) {
        return mustStayEmpty || run.hasRoom() || run.shard(shard).state().isSealed()
                ? Async.done()
                : bench.quorums()
                        .askAll(shard.group(), bench.site(), it -> bench.marks().of(it, shard))
                        .thenCompose(quorum -> quorum.stream()
                                        .anyMatch(
                                                it -> it.body().shard().state().isSealed())
                                ? run.seal(shard)
                                : Async.done());
    }

    private CompletableFuture<Boolean> carryAll(Folder from, Shard shard) {
        boolean isSealed = run.shard(shard).state().isSealed();
        Optional<Carry> purge = isSealed ? Optional.ofNullable(from.purges.remove(shard)) : Optional.empty();
        Optional<List<Shard>> keepers = isSealed ? purge.map(Carry::keepers) : Optional.of(List.of(shard));
        return carryAll(from, shard, purge, keepers).exceptionallyCompose(failure -> {
            if (Unavailable.Reason.of(failure) != Unavailable.Reason.BAD_OBJECT
                    || purge.filter(Carry::isOfAStray).isPresent()) {
                return CompletableFuture.failedFuture(failure);
            }
            if (keepers.isEmpty()) {
                from.unclaimed.add(shard);
                return CompletableFuture.completedFuture(false);
            }
            return passOverKeptFill(from, shard, keepers.get())
                    .thenCompose(looked -> CompletableFuture.failedFuture(failure));
        });
    }

    /** Nothing mends a folder's bad object. The next try does without its blocks, if the keepers' lineages account for those. */
    private CompletableFuture<Void> passOverKeptFill(Folder from, Shard shard, List<Shard> keepers) {
        return bench.work(Optional.of(priorityOf(from)), () -> from.rows.recordsOfFill(shard))
                .thenCompose(records -> Async.map(
                        keepers,
                        keeper -> bench.marks()
                                .ofFilled(bench.site(), keeper)
                                .thenApply(quorum -> !records.isEmpty()
                                        && quorum.stream()
                                                .allMatch(answer -> records.stream()
                                                        .allMatch(it -> ObjectMender.accountsFor(
                                                                answer.body().whole(),
                                                                it,
                                                                it.lineage(),
                                                                shard.range().within(keeper.range())))))))
                .thenAccept(areKept -> {
                    if (!areKept.contains(false)) {
                        from.rows.passOverBlocksOf(shard);
                    }
                });
    }

    private CompletableFuture<Boolean> carryAll(
            Folder from, Shard shard, Optional<Carry> purge, Optional<List<Shard>> keepers) {
        return bench.work(
                        Optional.of(priorityOf(from)), () -> Pages.page(from.rows, shard, KeySpan.of(shard.range()), 1))
                .thenCompose(first -> {
                    if (first.rows().isEmpty()) {
                        return CompletableFuture.completedFuture(true);
                    }
                    if (keepers.isEmpty()) {
                        from.unclaimed.add(shard);
                        return CompletableFuture.completedFuture(false);
                    }
                    if (purge.filter(Carry::isOfAStray).isPresent()) {
                        return bench.hasDocuments(from.rows, purge.get(), run::isOpen)
                                .thenApply(has -> {
                                    from.hasLeftADocument |= has;
                                    return true;
                                });
                    }

                    return Async.forEach(keepers.get(), 1, keeper -> {
                                Handover handover = handover(from, shard, keeper, purge.flatMap(Carry::sieve));
                                Way way = new Way(shard, keeper);
                                return handover.whatIsLacking(
                                                Optional.ofNullable(from.reached.get(way)),
                                                key -> from.reached.put(way, key))
                                        .whenComplete((carried, failure) -> count(from, handover));
                            })
                            .thenApply(carried -> true);
                });
    }

    private CompletableFuture<Boolean> carryUnheard(Folder from, Shard shard) {
        Handover handover = handover(from, shard, shard, Optional.empty());
        return handover.loggedBeyond(run.vector()).thenApply(carried -> {
            count(from, handover);
            return true;
        });
    }

    private Handover handover(Folder from, Shard shard, Shard keeper, Optional<Sieve> sieve) {
        Carry carry = new Carry(shard, List.of(keeper), false, priorityOf(from), 0).through(sieve);
        return new Handover(bench, from.rows, carry, keeper, run::isOpen);
    }

    /** No hold stops it while the replica's catching up may need the folder's room. */
    private WorkPriority priorityOf(Folder from) {
        return !isReplaced && (!run.voice().voting() || from.rows.remains().crowdsDisk())
                ? WorkPriority.HANDOVER
                : WorkPriority.REPAIR;
    }

    private static void count(Folder from, Handover handover) {
        from.carried = from.carried.then(handover.outcome());
        from.hasLeftADocument |= handover.hasWithheldADocument();
    }

    /**
     * What damage hides is on a neighbour too, provided that they had heard of it, and that both have voted ever since. One that had
     * to join meanwhile has made the folder needed, unless this replica was replaced.
     */
    private CompletableFuture<Void> deleteOrKeep(Folder from, List<Shard> known) {
        if (from.hasLeftADocument) {
            return keep(from, Event.OLD_FOLDER_KEPT, KEPT_FOR_DOCUMENTS);
        }
        Remains remains = from.rows.remains();
        if (remains.leftOut() == Remains.LeftOut.NOTHING
                || Revival.in(run.self().id().group()) == Revival.NONE) {
            return delete(from);
        }
        List<ShardRecord> filled = run.shards(it -> it.state() == ShardState.FILLED);
        return heardByVoters(known)
                .thenCompose(heard ->
                        bench.work(Optional.of(priorityOf(from)), () -> from.rows.mayHideMoreThan(heard, filled)))
                .thenCompose(mayHide -> mayHide || from.rows.showsItsEnd() || known.isEmpty()
                        ? CompletableFuture.completedFuture(mayHide)
                        : mayOtherSitesHaveLost(known.get(0)))
                .thenCompose(
                        mayHide -> !mayHide
                                        && remains.leftOut() == Remains.LeftOut.DAMAGE
                                        && remains.isSpare()
                                        && !isReplaced
                                ? delete(from)
                                : keep(
                                        from,
                                        Event.REMAINS_KEPT,
                                        "is kept in aside/, as what cannot be read of it may be the last copy of a write"));
    }

    /** It fails while one of them is silent, which may yet turn out to be lost. */
    private CompletableFuture<Boolean> mayOtherSitesHaveLost(Shard any) {
        List<String> left = run.roster().otherSites();
        int others = run.roster().group().sites().size() - 1;
        if (left.size() < others || others == 0) {
            return CompletableFuture.completedFuture(others > 0);
        }
        return Async.map(
                        left,
                        site -> bench.quorums()
                                .askAll(any.group(), site, it -> bench.marks().of(it, any)))
                .thenCompose(vote -> new LostWrites(bench.catalog()).areRecordedIn(Group.nameOf(any.group())));
    }

    private CompletableFuture<LogVector> heardByVoters(List<Shard> known) {
        return run.voice().voting() || known.isEmpty()
                ? CompletableFuture.completedFuture(run.vector())
                : bench.quorums()
                        .askAll(
                                known.get(0).group(),
                                bench.site(),
                                it -> bench.marks().of(it, known.get(0)))
                        .thenApply(quorum -> quorum.stream()
                                .map(it -> it.body().vector())
                                .reduce(LogVector.EMPTY, LogVector::raise));
    }

    /** For good. A later run could not tell why, and the operator may be copying it by then. */
    private CompletableFuture<Void> keep(Folder from, Event event, String fate) {
        return from.rows.remains().markNeeded().thenRun(() -> {
            kept.add(from.rows.remains()::isGone);
            close(from, event, fate);
        });
    }

    private CompletableFuture<Void> delete(Folder from) {
        // The next run may be relying on it already.
        Errands.requireWanted(run::isOpen);
        return from.rows.remains().delete().thenRun(() -> close(from, Event.REMAINS_CARRIED, "is deleted"));
    }

    private void close(Folder from, Event event, String fate) {
        folders.remove(from);
        bench.ports()
                .events()
                .record(
                        event,
                        "",
                        "%s: the folder that it set aside gave %d rows to other replicas, and %s"
                                .formatted(run.self(), from.carried.rows(), fate));
    }

    private void report(Throwable failure) {
        PeriodicTask.reportIfBug(bench.ports().events(), "", failure);
    }
}
