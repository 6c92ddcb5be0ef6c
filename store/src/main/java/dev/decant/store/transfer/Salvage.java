package dev.decant.store.transfer;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Carries from the folders that a replica has set aside, shard by shard, and only then deletes them. Such a folder may have the last
 * copy of a write, if the other disk that had it is lost too.
 *
 * <p>A shard's rows go to this site's quorum of the same shard. If that has been sealed meanwhile, only a mover knows which storage
 * stays, and it says so by ordering the shard's purge again.
 */
final class Salvage {
    private final Workbench bench;
    private final LocalReplica run;
    private final PeriodicTask rounds;

    /** Those that have yet to be carried from. A new run begins them again. */
    private final List<Folder> folders = new ArrayList<>();

    private final List<ShardRecord> borrowed = new ArrayList<>();
    private boolean hasLooked;
    private boolean isReplaced;
    private boolean hasKeptAFolder;

    private static final class Folder {
        final RemainsSnapshot rows;
        final Set<Shard> done = new HashSet<>();
        /** Sealed shards that have rows here, and wait for a mover. */
        final Set<Shard> unclaimed = new TreeSet<>();

        final Map<Shard, Carry> purges = new HashMap<>();
        Outcome carried = Outcome.DONE;

        Folder(RemainsSnapshot rows) {
            this.rows = rows;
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
                                                borrowed.stream()
                                                        .map(ShardRecord::shard)
                                                        .reduce((earlier, later) -> later)),
                                        bench.limits().callTimeout())
                                .thenAccept(page -> {
                                    page.body().shards().forEach(it -> borrowed.add(ShardRecord.unknown(it.shard())));
                                    hasMore[0] = page.body().hasMore();
                                }))
                .thenCompose(listed -> round())
                .thenCompose(looked -> round());
    }

    /** The replica will never vote, and so never knows more than it does now. */
    void replicaIsReplaced() {
        isReplaced = true;
    }

    boolean isDone() {
        return hasLooked && folders.isEmpty();
    }

    boolean hasLeftNothing() {
        return isDone() && !hasKeptAFolder;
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

    private CompletableFuture<Void> round() {
        if (!run.isOpen() || (hasLooked && folders.isEmpty())) {
            rounds.stop();
            return Async.done();
        }
        return hasLooked
                ? Async.forEach(List.copyOf(folders), 1, this::carryFrom)
                : run.remains().thenAccept(all -> {
                    all.forEach(it -> folders.add(new Folder(it)));
                    hasLooked = true;
                });
    }

    private CompletableFuture<Void> carryFrom(Folder from) {
        // The folder may have lost a shard's name and kept its rows. A replica that votes has its neighbours' records.
        // One whose disk is full cannot vote until the folder has made room, so the folder's own list then has to do.
        boolean knowsAllShards = run.voice().voting() || isReplaced || !borrowed.isEmpty();
        List<Shard> known = from.rows.shardsAmong(borrowed.isEmpty() ? run.shards(any -> true) : borrowed);
        return Async.forEach(
                        known.stream()
                                .filter(it -> !from.done.contains(it) && !from.unclaimed.contains(it))
                                .toList(),
                        1,
                        shard -> Async.call(() -> carry(from, shard)).handle((isDone, failure) -> {
                            if (failure != null) {
                                report(failure);
                            }
                            return failure == null && isDone && from.done.add(shard);
                        }))
                .thenCompose(tried -> from.done.containsAll(known)
                                && (knowsAllShards || (!run.hasRoom() && !known.isEmpty()))
                                && run.isOpen()
                        ? delete(from)
                        : Async.done());
    }

    private CompletableFuture<Boolean> carry(Folder from, Shard shard) {
        if (Group.isCatalog(shard.group())) {
            return carryCatalog(from, shard);
        }
        boolean isSealed = run.shard(shard).state().isSealed();
        Optional<Carry> purge = isSealed ? Optional.ofNullable(from.purges.remove(shard)) : Optional.empty();
        Optional<List<Shard>> keepers = isSealed ? purge.map(Carry::keepers) : Optional.of(List.of(shard));
        return bench.work(
                        Optional.of(WorkPriority.REPAIR),
                        () -> Pages.page(from.rows, shard, KeySpan.of(shard.range()), 1))
                .thenCompose(first -> {
                    if (first.rows().isEmpty()) {
                        return CompletableFuture.completedFuture(true);
                    }
                    if (keepers.isEmpty()) {
                        from.unclaimed.add(shard);
                        return CompletableFuture.completedFuture(false);
                    }
                    return Async.forEach(keepers.get(), 1, keeper -> {
                                Handover handover = handover(from, shard, keeper, purge.flatMap(Carry::sieve));
                                return handover.whatIsLacking().thenRun(() -> count(from, handover));
                            })
                            .thenApply(carried -> true);
                });
    }

    /**
     * The catalog forgets its erasures, so rows that the others once had must not come back. Only what was logged beyond the vector
     * of a replica that votes is carried, as an old disk would bring it. A site's own catalog has waited out all that it has lost,
     * and a ballot group has taken back what its join needed.
     */
    private CompletableFuture<Boolean> carryCatalog(Folder from, Shard shard) {
        boolean hasNoJoinAhead = run.voice().voting() || isReplaced;
        if (shard.group() != Group.CATALOG || !hasNoJoinAhead) {
            return CompletableFuture.completedFuture(
                    Group.isOfBallots(shard.group()) ? hasNoJoinAhead : shard.group() != Group.CATALOG);
        }
        Handover handover = handover(from, shard, shard, Optional.empty());
        return handover.loggedBeyond(run.vector()).thenApply(carried -> {
            count(from, handover);
            return true;
        });
    }

    private Handover handover(Folder from, Shard shard, Shard keeper, Optional<Sieve> sieve) {
        Carry carry = new Carry(shard, List.of(keeper), false, WorkPriority.REPAIR, 0).through(sieve);
        return new Handover(bench, from.rows, carry, keeper, run::isOpen);
    }

    private static void count(Folder from, Handover handover) {
        from.carried = from.carried.then(handover.outcome());
    }

    /** A folder with a part that the disk would not give is left for the next run, or for an operator. */
    private CompletableFuture<Void> delete(Folder from) {
        if (from.rows.remains().mayHaveMore()) {
            hasKeptAFolder = true;
            record(from, "is kept, as the disk cannot read all of it");
            folders.remove(from);
            return Async.done();
        }
        return from.rows.remains().delete().thenRun(() -> {
            record(from, "is deleted");
            folders.remove(from);
        });
    }

    private void record(Folder from, String fate) {
        bench.ports()
                .events()
                .record(
                        Event.REMAINS_CARRIED,
                        "",
                        "%s: the folder that it set aside gave %d rows to other replicas, and %s"
                                .formatted(run.self(), from.carried.rows(), fate));
    }

    private void report(Throwable failure) {
        PeriodicTask.reportIfBug(bench.ports().events(), "", failure);
    }
}
