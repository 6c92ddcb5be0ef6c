package dev.decant.mover.groups;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Tagged;
import dev.decant.store.transfer.TakenBaseline;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * How far each copy from before a collection had come in this site, once it had the markers that were to go. If its disks are put back to
 * before that, it has documents whose deletions no other copy can tell it of.
 */
record MarkedCopies(Replicas replicas) {
    private static final int PAGE_LINES = 128;

    /** @param collection the id of the collecting move's target */
    CompletableFuture<Void> record(Storage copy, String collection) {
        StoreClient store = replicas.store();
        return Copies.forEachShard(
                copy,
                shard -> replicas.marks().ofFilled(replicas.site(), shard).thenCompose(quorum -> {
                    LogVector had =
                            quorum.stream().map(it -> it.body().vector()).reduce(LogVector.EMPTY, LogVector::raise);
                    MetadataRow row = new MetadataRow(
                            replicas.site() + " " + collection + " "
                                    + shard.range().from(),
                            1,
                            Tagged.encode(new TakenBaseline(shard, had, List.of())));
                    // What only one replica has may be lost with a single disk.
                    return replicas.marks()
                            .covering(shard, had, store.limits().callTimeout())
                            .thenCompose(covered -> store.metadata().write(partitionOf(copy), List.of(row)));
                }));
    }

    CompletableFuture<Boolean> hasLostMarkers(Storage copy) {
        boolean[] hasLost = {false};
        return MetadataReads.all(replicas.store().metadata()::read, partitionOf(copy), PAGE_LINES)
                .thenApply(rows -> rows.stream()
                        .filter(it ->
                                it.key().startsWith(replicas.site() + " ") && Safeguard.ROLLBACK_NEEDS_MARKERS.holds())
                        .map(it -> Tagged.decode(TakenBaseline.class, it.value()))
                        .toList())
                .thenCompose(all -> Async.forEach(
                        all,
                        Copies.SHARDS_AT_ONCE,
                        had -> replicas.marks()
                                .ofFilled(replicas.site(), had.shard())
                                .thenAccept(quorum -> hasLost[0] |= quorum.stream()
                                        .noneMatch(it -> it.body()
                                                .whole()
                                                .of(copy.id(), had.shard().range())
                                                .covers(had.vector())))))
                .thenApply(asked -> hasLost[0]);
    }

    private static MetadataPartition partitionOf(Storage copy) {
        return MetadataPartition.inGroup("marked", copy.id());
    }
}
