package dev.decant.mover.groups;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardState;
import dev.decant.store.transfer.Barriers;
import dev.decant.store.transfer.ErasureCalls;
import dev.decant.store.transfer.TakenBaseline;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Has a collection wait until each of the table's replicas has answered or been replaced. After lost disks or a retirement, an old write
 * may survive only on a replica that is away. Once the markers are gone, nothing can tell that write from a document which was
 * deleted meanwhile, and the replica's folder would have to be kept for an operator.
 */
final class AbsentReplicas {
    /** What is done with a replica that has answered. */
    private interface Visit {
        /** @param unpurged the shards of the table's copies from before the collection that the replica may still have */
        CompletableFuture<Void> to(Holder holder, LogVector vector, List<Shard> unpurged);
    }

    private final Settings settings;
    private final Barriers barriers;
    private final Copies copies;
    private final Replicas replicas;
    private final StoreClient store;

    AbsentReplicas(Settings settings, Copies copies, Barriers barriers) {
        this.settings = settings;
        this.barriers = barriers;
        this.copies = copies;
        this.replicas = copies.replicas();
        this.store = replicas.store();
    }

    /** For a collection that is to leave the queue. It asks every site, also one that is being added. */
    CompletableFuture<Void> requireNone(MoveTask task) {
        task.mayWaitFor(() -> Optional.of("every replica of the table to answer or be replaced"));
        return store.sites()
                .thenCompose(
                        sites -> visitAll(task, sites, (holder, vector, unpurged) -> requireNoOrphan(task, unpurged)));
    }

    /** The table's facts do not show such a copy. {@link GroupTidier} purges it once it sees the queued collection. */
    private CompletableFuture<Void> requireNoOrphan(MoveTask task, List<Shard> unpurged) {
        List<String> ordered = task.incarnation().storages(settings.sites()).stream()
                .map(Storage::id)
                .toList();
        return Async.forEach(
                unpurged.stream()
                        .map(Shard::storage)
                        .distinct()
                        .filter(it -> !ordered.contains(it))
                        .toList(),
                1,
                storage -> copies.owners().orphans().sourceOf(storage).thenAccept(source -> {
                    if (source.isPresent()) {
                        throw new Unavailable("it has yet to purge storage " + storage);
                    }
                }));
    }

    /**
     * Once every site has taken its baseline, since a node may have died after the collection left the queue. Each replica must have
     * the markers, and the source's quorum all that the replica has. A site that is being added takes no step, so the others ask its replicas.
     */
    CompletableFuture<Void> exchangeWithAll(MoveTask task, TableIncarnation incarnation, Storage source) {
        task.mayWaitFor(() -> Optional.of("every replica of the table to have its deletions"));
        return store.sites()
                .thenApply(all -> all.stream()
                        .filter(it ->
                                it.equals(settings.site()) || !settings.sites().contains(it))
                        .toList())
                .thenCompose(sites -> TakenBaseline.read(
                                store.metadata(), Erasures.Job.of(task).target())
                        .thenCompose(baselines -> visitAll(
                                task,
                                sites,
                                (holder, vector, unpurged) -> Async.forEach(
                                        unpurged,
                                        Copies.SHARDS_AT_ONCE,
                                        shard -> shard.storage().equals(source.id())
                                                ? exchange(holder, vector, shard, baselines)
                                                : carry(task, incarnation, holder, shard, source)))));
    }

    private CompletableFuture<Void> exchange(
            Holder holder, LogVector vector, Shard shard, Map<Shard, TakenBaseline> baselines) {
        Duration timeout = store.limits().callTimeout();
        LogVector baseline = Optional.ofNullable(baselines.get(shard))
                .map(TakenBaseline::vector)
                .orElse(LogVector.EMPTY);
        // A part of the baseline may have been lost with its disks since, and no replica would ever come to have that.
        return barriers.vectorOf(shard.group(), settings.site())
                .thenCompose(left -> store.quorums()
                        .patient()
                        .call(
                                holder,
                                ReplicaCalls.COVER,
                                new ReplicaCalls.Cover(baseline.lower(left), List.of(), timeout.dividedBy(2)),
                                timeout))
                .thenCompose(covered -> holder.site().equals(settings.site())
                        ? replicas.marks().covering(shard, vector, timeout).thenAccept(quorum -> {})
                        : Async.done());
    }

    /** Another copy is left only if its order has surfaced late, or if a mover of 0.6.0 has let the collection begin. */
    private CompletableFuture<Void> carry(
            MoveTask task, TableIncarnation incarnation, Holder holder, Shard shard, Storage source) {
        return holder.site().equals(settings.site())
                ? copies.carryLate(holder, shard, task.table(), source, Copies.sieveOf(task.table(), incarnation))
                : Async.done();
    }

    private CompletableFuture<Void> visitAll(MoveTask task, List<String> sites, Visit visit) {
        if (!Safeguard.COLLECT_WITH_EVERY_REPLICA.holds()) {
            return Async.done();
        }
        EarlierCopies earlier = new EarlierCopies(
                copies,
                Erasures.Job.of(task),
                Stream.concat(task.incarnation().primary().stream(), task.order().target().stream())
                        .toList());
        return earlier.forEachGroup(known -> sites.stream().noneMatch(known::isIn)
                        ? Async.done()
                        : earlier.ownedIn(known)
                                .thenCompose(found -> found.shards().isEmpty()
                                        ? Async.done()
                                        : earlier.reread(known)
                                                .thenCompose(group -> Async.forEach(
                                                        sites,
                                                        sites.size(),
                                                        site -> visitAll(task, earlier, group, site, found, visit)))))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Async.cause(failure) instanceof Unavailable cause
                                ? new Unavailable(
                                        "every replica of the table to answer or be replaced (%s)"
                                                .formatted(cause.getMessage()),
                                        cause)
                                : failure));
    }

    private CompletableFuture<Void> visitAll(
            MoveTask task, EarlierCopies earlier, Group group, String site, EarlierCopies.Found found, Visit visit) {
        return earlier.remaining(group.candidatesIn(site))
                .thenCompose(holders -> Async.map(
                        holders,
                        holder -> EarlierCopies.naming(
                                holder,
                                store.quorums()
                                        .patient()
                                        .call(
                                                holder,
                                                ErasureCalls.COPIES,
                                                new ErasureCalls.AskCopies(task.table()),
                                                store.limits().callTimeout())
                                        .thenCompose(held ->
                                                visit.to(holder, held.body().vector(), unpurged(held.body(), found))))))
                .thenCompose(visited -> earlier.requireReplacedSilentOrGone(group, site));
    }

    /** Fails if the replica has missed the purge of a copy, which it makes up for within seconds. */
    private static List<Shard> unpurged(TransferCalls.Inventory held, EarlierCopies.Found found) {
        for (TransferCalls.Held it : held.shards()) {
            if (it.state() != ShardState.PURGED && found.sealed().contains(it.shard())) {
                throw new Unavailable(
                        "it has yet to purge storage " + it.shard().storage());
            }
        }
        return found.shards().stream()
                .filter(it -> !found.sealed().contains(it))
                .toList();
    }
}
