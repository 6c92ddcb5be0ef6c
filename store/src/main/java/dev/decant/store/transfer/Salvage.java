package dev.decant.store.transfer;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Remains;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.replica.RemainsSnapshot;
import dev.decant.store.transfer.TransferCalls.Carry;
import dev.decant.store.transfer.TransferCalls.Outcome;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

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

    /** The folder that is being carried from. A new run begins it again. */
    private Optional<Folder> folder = Optional.empty();

    private final class Folder {
        final Remains remains;
        final RemainsSnapshot rows;
        final Set<Shard> known = new TreeSet<>();
        final Set<Shard> done = new HashSet<>();
        /** Sealed shards that have rows here, and wait for a mover. */
        final Set<Shard> unclaimed = new TreeSet<>();

        final Map<Shard, List<Shard>> keepers = new HashMap<>();
        Outcome carried = Outcome.DONE;

        Folder(Remains remains) {
            this.remains = remains;
            this.rows = new RemainsSnapshot(remains);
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

    /** The shards whose purge a mover has to order, even if the replica itself has purged them. */
    Set<Shard> unclaimed() {
        return folder.map(it -> it.unclaimed).orElse(Set.of());
    }

    /** The purge does not wait for this carry. If it fails, the shard is unclaimed again. */
    void purgeIsOrdered(Carry purge) {
        folder.filter(it -> it.unclaimed.remove(purge.from())).ifPresent(it -> {
            it.keepers.put(purge.from(), purge.keepers());
            rounds.hurry();
        });
    }

    private CompletableFuture<Void> round() {
        if (!run.isOpen()) {
            rounds.stop();
            return Async.done();
        }
        return folder.map(this::carryFrom).orElseGet(this::findFolder);
    }

    /** A folder is set aside only as a run ends, so once there is none, this run has nothing more to do. */
    private CompletableFuture<Void> findFolder() {
        return bench.ports().disks().remainsOf(run.cluster(), run.self().id()).thenCompose(found -> {
            if (found.isEmpty()) {
                rounds.stop();
                return Async.done();
            }
            Folder next = new Folder(found.get());
            return bench.work(Optional.empty(), next.rows::purgedByShard).thenAccept(purged -> {
                purged.forEach((shard, isPurged) -> (isPurged ? next.done : next.known).add(shard));
                folder = Optional.of(next);
                rounds.hurry();
            });
        });
    }

    private CompletableFuture<Void> carryFrom(Folder from) {
        // The folder may have lost a shard's record and kept its rows. A replica that votes has its neighbours'
        // records.
        boolean knowsAllShards = run.voice().voting();
        run.allShards().forEach(it -> from.known.add(it.shard()));
        List<Shard> due = from.known.stream()
                .filter(it -> !from.done.contains(it) && !from.unclaimed.contains(it))
                .toList();
        return Async.forEach(
                        due,
                        1,
                        shard -> Async.call(() -> carry(from, shard)).handle((isDone, failure) -> {
                            if (failure != null) {
                                report(failure);
                            }
                            return failure == null && isDone && from.done.add(shard);
                        }))
                .thenCompose(tried ->
                        from.done.containsAll(from.known) && (knowsAllShards || isInTheWay(from)) && run.isOpen()
                                ? delete(from)
                                : Async.done());
    }

    /** The replica cannot vote until the folder has made room. Its own records then have to do. */
    private boolean isInTheWay(Folder from) {
        return !from.known.isEmpty()
                && bench.ports().disks().space().freeBytes()
                        < 2 * bench.limits().leastFreeBytes();
    }

    private CompletableFuture<Boolean> carry(Folder from, Shard shard) {
        if (Group.isCatalog(shard.group())) {
            return carryCatalog(from, shard);
        }
        Optional<List<Shard>> keepers = run.shard(shard).state().isSealed()
                ? Optional.ofNullable(from.keepers.remove(shard))
                : Optional.of(List.of(shard));
        return bench.work(Optional.of(WorkPriority.REPAIR), () -> Pages.page(from.rows, shard, shard.range(), 1))
                .thenCompose(first -> {
                    if (first.rows().isEmpty()) {
                        return CompletableFuture.completedFuture(true);
                    }
                    if (keepers.isEmpty()) {
                        from.unclaimed.add(shard);
                        return CompletableFuture.completedFuture(false);
                    }
                    return Async.forEach(keepers.get(), 1, keeper -> {
                                Handover handover = handover(from, shard, keeper);
                                return handover.whatIsLacking().thenRun(() -> count(from, handover));
                            })
                            .thenApply(carried -> true);
                });
    }

    /**
     * The catalog forgets its erasures, so rows that the others once had must not come back. Only what was logged beyond the vector
     * of a replica that votes is carried, as an old disk would bring it. A site's own catalog has waited out all that it has lost.
     */
    private CompletableFuture<Boolean> carryCatalog(Folder from, Shard shard) {
        if (shard.group() != Group.CATALOG || !run.voice().voting()) {
            return CompletableFuture.completedFuture(shard.group() != Group.CATALOG);
        }
        Handover handover = handover(from, shard, shard);
        return handover.loggedBeyond(run.vector()).thenApply(carried -> {
            count(from, handover);
            return true;
        });
    }

    private Handover handover(Folder from, Shard shard, Shard keeper) {
        Carry carry = new Carry(shard, List.of(keeper), false, WorkPriority.REPAIR, 0);
        return new Handover(bench, from.rows, carry, keeper, run::isOpen);
    }

    private static void count(Folder from, Handover handover) {
        from.carried = from.carried.then(handover.outcome());
    }

    /** A folder with a part that the disk would not give is left for the next run, or for an operator. */
    private CompletableFuture<Void> delete(Folder from) {
        if (from.remains.mayHaveMore()) {
            record(from, "is kept, as the disk cannot read all of it");
            rounds.stop();
            return Async.done();
        }
        return from.remains.delete().thenRun(() -> {
            record(from, "is deleted");
            folder = Optional.empty();
            rounds.hurry();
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
