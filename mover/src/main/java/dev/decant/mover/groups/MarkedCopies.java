package dev.decant.mover.groups;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.documents.LostWrites;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.TakenBaseline;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * How far each copy from before a collection had come in this site, once it had the markers that were to go. If its disks are put back to
 * before that, it has documents whose deletions no other copy can tell it of.
 */
record MarkedCopies(Replicas replicas) {
    /**
     * @param collection the id of the collecting move's target
     * @param spread comes between the taking of a shard's proof and its writing
     */
    CompletableFuture<Void> record(Storage copy, String collection, Function<Shard, CompletableFuture<Void>> spread) {
        return Copies.forEachShard(
                copy,
                shard -> ShardProof.take(replicas, shard)
                        .thenCompose(had -> spread.apply(shard).thenApply(done -> had))
                        .thenCompose(had -> write(new ShardProof(
                                replicas.site() + " " + collection + " "
                                        + shard.range().from(),
                                1,
                                had,
                                false))));
    }

    /** A site that was added since has taken no part in a collection, so it goes by the proof of one that has. */
    CompletableFuture<Void> adopt(Storage copy, List<String> remaining) {
        return ShardProof.rowsUnder("", replicas.store().metadata(), partitionOf(copy.id()))
                .thenCompose(rows -> {
                    Map<String, MetadataRow> lacking = new TreeMap<>();
                    rows.stream()
                            .sorted(Comparator.comparing(it -> remaining.contains(siteOf(it))))
                            .forEach(it -> lacking.put(
                                    replicas.site()
                                            + it.key().substring(siteOf(it).length()),
                                    it));
                    rows.forEach(it -> lacking.remove(it.key()));
                    return Async.forEach(
                            List.copyOf(lacking.entrySet()),
                            Copies.SHARDS_AT_ONCE,
                            it -> write(new ShardProof(
                                    it.getKey(),
                                    1,
                                    ShardProof.of(it.getValue(), false).had(),
                                    false)));
                });
    }

    private static String siteOf(MetadataRow row) {
        return row.key().substring(0, row.key().indexOf(' '));
    }

    /** @param copy its id */
    CompletableFuture<List<ShardProof>> proofsOf(String copy, String site) {
        return ShardProof.rowsUnder(site + " ", replicas.store().metadata(), partitionOf(copy))
                .thenApply(rows -> rows.stream()
                        .filter(it -> Safeguard.ROLLBACK_NEEDS_MARKERS.holds())
                        .map(it -> ShardProof.of(it, false))
                        .toList());
    }

    CompletableFuture<Boolean> hasLostMarkers(Storage copy) {
        boolean[] hasLost = {false};
        return replicas.isGone(copy)
                .thenCompose(isGone -> isGone
                        ? CompletableFuture.completedFuture(List.<ShardProof>of())
                        : proofsOf(copy.id(), replicas.site()))
                .thenCompose(all -> Async.forEach(
                        all, Copies.SHARDS_AT_ONCE, it -> it.isMet(replicas).thenAccept(isMet -> hasLost[0] |= !isMet)))
                .thenApply(asked -> hasLost[0]);
    }

    /** For the copy that clients depend on. Only an operator can accept that its deleted documents return. */
    CompletableFuture<Void> requireMarkers(String table, TableIncarnation incarnation) {
        return incarnation
                .lastSwitchIn(replicas.site())
                .filter(it -> incarnation.markerFloor() != 0
                        && incarnation.owedIn(replicas.site()).isPresent())
                .map(copy -> hasLostMarkers(copy).thenAccept(hasLost -> {
                    if (hasLost) {
                        replicas.store()
                                .events()
                                .record(Event.SHARD_LOST, table, "collected deletions of storage " + copy);
                        throw new Unavailable("disks on which storage " + copy
                                + " has the deletions that were collected since, or else a"
                                + " rollback to a later copy, or `decant repair reopen " + table
                                + "`, by which those documents return");
                    }
                }))
                .orElseGet(Async::done);
    }

    /** An operator's word that the copy is to serve that site without them. Gives the share of the table that it was needed for. */
    CompletableFuture<Double> giveUp(Storage copy, String site) {
        Set<Shard> lost = new TreeSet<>();
        return proofsOf(copy.id(), site)
                .thenCompose(all -> Async.forEach(
                        all,
                        Copies.SHARDS_AT_ONCE,
                        proof -> replicas.marks()
                                .ofUnsealed(site, proof.shard())
                                .thenCompose(quorum -> {
                                    if (proof.isMetBy(quorum)
                                            || !quorum.stream()
                                                    .allMatch(it -> it.body().isFilled())) {
                                        return Async.done();
                                    }
                                    lost.add(proof.shard());
                                    return new LostWrites(replicas.store().metadata())
                                            .recordIn(Group.nameOf(proof.shard().group()), replicas.site())
                                            .thenCompose(recorded -> write(proof.replacedBy(
                                                    new TakenBaseline(proof.shard(), LogVector.EMPTY, List.of()))));
                                })))
                .thenApply(all ->
                        lost.stream().mapToDouble(it -> it.range().fraction()).sum());
    }

    /** Of the collections up to that order. */
    CompletableFuture<Void> erase(Storage copy, OrderRank upTo) {
        String prefix = replicas.site() + " ";
        String last = upTo.newStorage(copy.placement(), 1).id();
        return replicas.store()
                .metadata()
                .erase(partitionOf(copy.id()), prefix, prefix + last + "~", Integer.MAX_VALUE);
    }

    /** Of one collection, which has dropped no marker of a live copy. */
    CompletableFuture<Void> callOff(Storage copy, Storage collection) {
        String prefix = replicas.site() + " " + collection.id() + " ";
        return replicas.store().metadata().erase(partitionOf(copy.id()), prefix, prefix + "~", Integer.MAX_VALUE);
    }

    private CompletableFuture<Void> write(ShardProof proof) {
        return replicas.store().metadata().write(partitionOf(proof.shard().storage()), List.of(proof.toRow()));
    }

    private static MetadataPartition partitionOf(String copy) {
        return MetadataPartition.inGroup("marked", copy);
    }
}
