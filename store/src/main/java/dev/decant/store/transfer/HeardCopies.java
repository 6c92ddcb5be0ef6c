package dev.decant.store.transfer;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Tagged;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** How far collections have heard the replicas of an old copy. What was logged within that has been in the table: see {@link DoubtedRows}. */
public record HeardCopies(MetadataStore metadata) {
    /** @param mark from before a late carry of the replica, which has ended */
    public CompletableFuture<Void> record(Holder holder, MarkReader.Mark mark, long wallMicros) {
        ShardRecord held = mark.shard();
        if (held.state() == ShardState.PURGED) {
            return Async.done();
        }
        Shard shard = held.shard();
        TakenBaseline heard = new TakenBaseline(shard, held.sealedAt().orElse(mark.vector()), List.of());
        return metadata.write(
                partitionOf(shard),
                List.of(new MetadataRow(shard.range().from() + " " + holder.id(), wallMicros, Tagged.encode(heard))));
    }

    CompletableFuture<LogVector> of(Shard shard) {
        return TakenBaseline.read(metadata, partitionOf(shard))
                .thenApply(all -> Optional.ofNullable(all.get(shard))
                        .map(TakenBaseline::vector)
                        .orElse(LogVector.EMPTY));
    }

    private static MetadataPartition partitionOf(Shard shard) {
        return MetadataPartition.inGroup("heard", shard.storage());
    }
}
