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
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.Barriers;
import dev.decant.store.transfer.CollectionNotes;
import dev.decant.store.transfer.ErasureCalls;
import dev.decant.store.transfer.HeardCopies;
import dev.decant.store.transfer.MarkReader;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * After lost disks or a retirement, an old write may survive only on a replica that is away. Once the markers are gone, nothing on
 * that replica can tell it from a document that was deleted meanwhile. So before its fill, a site either takes what every one of
 * its replicas has of the table, or leaves a list of the markers for those that are away.
 */
final class AbsentReplicas {
    /** About 35 MB of the catalog. A move with more waits until the nodes answer or are removed. */
    private static final long MOST_LISTED = 1_000_000;

    private final Settings settings;
    private final Barriers barriers;
    private final Copies copies;
    private final Replicas replicas;
    private final StoreClient store;

    /** The targets of the moves that wait, so that they do not count again at each try. */
    private final Set<String> withTooMany = new HashSet<>();

    AbsentReplicas(Settings settings, Copies copies, Barriers barriers) {
        this.settings = settings;
        this.barriers = barriers;
        this.copies = copies;
        this.replicas = copies.replicas();
        this.store = replicas.store();
    }

    /** Every site must have taken its baseline, or a fill could leave out a marker that has come since the list. */
    CompletableFuture<Void> provideFor(
            MoveTask task, TableIncarnation incarnation, Erasures.Job job, Optional<Storage> source) {
        CollectionNotes notes = job.notesIn(store.metadata());
        CollectionNotes.Note note = new CollectionNotes.Note(job.target(), job.floor(), incarnation.markerFloor(), 0);
        task.mayWaitFor(() -> Optional.of("the table's replicas to be heard, or its markers to be listed"));
        return source.map(it -> hearAll(task, incarnation, job, it)
                        .thenApply(heard -> note)
                        .exceptionallyCompose(failure -> Async.cause(failure) instanceof Unavailable absence
                                ? listOnce(task, job, note, it, absence)
                                : CompletableFuture.failedFuture(failure)))
                .orElseGet(() -> CompletableFuture.completedFuture(note))
                .thenCompose(notes::record)
                .thenRun(() -> withTooMany.remove(job.target()));
    }

    private CompletableFuture<Void> hearAll(
            MoveTask task, TableIncarnation incarnation, Erasures.Job job, Storage source) {
        EarlierCopies earlier = new EarlierCopies(
                copies, job, List.of(source, task.order().target().orElseThrow()));
        return earlier.forEachGroup(known -> !known.isIn(replicas.site())
                ? Async.done()
                : earlier.ownedIn(known)
                        .thenCompose(found -> found.shards().isEmpty()
                                ? Async.done()
                                : earlier.askEveryReplica(
                                        known,
                                        holder -> hear(earlier, task, incarnation, holder, found.shards(), source))));
    }

    /** Done once the source's quorum has all that the replica has of these shards. */
    private CompletableFuture<Void> hear(
            EarlierCopies earlier,
            MoveTask task,
            TableIncarnation incarnation,
            Holder holder,
            List<Shard> shards,
            Storage source) {
        return earlier.unpurged(holder, shards)
                .thenCompose(held -> Async.forEach(
                        held,
                        Copies.SHARDS_AT_ONCE,
                        shard -> replicas.marks()
                                .of(holder, shard)
                                .thenCompose(mark -> shard.storage().equals(source.id())
                                        ? replicas.marks()
                                                .covering(
                                                        shard,
                                                        mark.body().vector(),
                                                        store.limits().callTimeout())
                                                .thenAccept(covered -> {})
                                        : (getsMarkers(incarnation, shard) ? Async.done() : requireCaughtUp(holder))
                                                .thenCompose(caughtUp -> copies.hear(
                                                        holder,
                                                        shard,
                                                        task.table(),
                                                        source,
                                                        Copies.sieveOf(task.table(), incarnation)))
                                                .thenCompose(heard -> requireVoucher(mark.body())))));
    }

    private boolean getsMarkers(TableIncarnation incarnation, Shard shard) {
        return incarnation.everLive(settings.sites()).stream()
                .anyMatch(it -> it.id().equals(shard.storage()) && !incarnation.hasExpired(it));
    }

    /** A document that reached the replica after its hearing would have no voucher, and no marker either. */
    private CompletableFuture<Void> requireCaughtUp(Holder holder) {
        Duration timeout = store.limits().callTimeout();
        return replicas.group(holder.id().group())
                .thenCompose(group -> Async.map(
                        settings.sites().stream().filter(group::isIn).toList(),
                        site -> barriers.vectorOf(group.id(), site)))
                .thenApply(vectors -> vectors.stream().reduce(LogVector.EMPTY, LogVector::raise))
                .thenCompose(all -> store.quorums()
                        .patient()
                        .call(
                                holder,
                                ReplicaCalls.COVER,
                                new ReplicaCalls.Cover(all, List.of(), timeout.dividedBy(2)),
                                timeout))
                .thenAccept(covered -> {});
    }

    /** Without that or a list, its purge would take the deleted documents for last copies. */
    private CompletableFuture<Void> requireVoucher(MarkReader.Mark heard) {
        return new HeardCopies(store.metadata()).vouchFor(heard).thenAccept(isVouched -> {
            if (!isVouched) {
                throw new Unavailable(
                        "it has yet to purge storage " + heard.shard().shard().storage());
            }
        });
    }

    private CompletableFuture<CollectionNotes.Note> listOnce(
            MoveTask task, Erasures.Job job, CollectionNotes.Note note, Storage source, Unavailable absence) {
        return job.notesIn(store.metadata())
                .read()
                .thenCompose(all -> !Safeguard.LIST_FOR_THE_ABSENT.holds()
                                || all.stream().anyMatch(it -> it.target().equals(note.target()) && it.hasList())
                        ? CompletableFuture.completedFuture(note)
                        : requireFewMarkers(task, job, source, absence)
                                .thenCompose(few -> list(
                                        task,
                                        note.withList(store.loop().random().nextLong() | 1),
                                        source)));
    }

    private CompletableFuture<Void> requireFewMarkers(
            MoveTask task, Erasures.Job job, Storage source, Unavailable absence) {
        return (withTooMany.contains(job.target())
                        ? CompletableFuture.completedFuture(Long.MAX_VALUE)
                        : SiteErasure.countMarkers(replicas, job, source, task::isWanted))
                .thenAccept(count -> {
                    if (count > MOST_LISTED) {
                        withTooMany.add(job.target());
                        throw new Unavailable(
                                "every node that has had the table to answer or be removed, as there are over a million markers to drop (%s)"
                                        .formatted(absence.getMessage()));
                    }
                });
    }

    private CompletableFuture<CollectionNotes.Note> list(MoveTask task, CollectionNotes.Note note, Storage source) {
        return Copies.forEachShard(
                        source,
                        shard -> replicas.atReader(
                                shard,
                                shard.hashCode(),
                                List.of(),
                                ErasureCalls.LIST_MARKERS,
                                new ErasureCalls.ListMarkers(note, shard),
                                task::isWanted))
                .thenApply(listed -> note);
    }
}
