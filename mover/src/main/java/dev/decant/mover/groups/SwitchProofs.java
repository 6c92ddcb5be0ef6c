package dev.decant.mover.groups;

import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Owed;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.TakenBaseline;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Where a site keeps the {@link ShardProof}s that a storage has all that the copies from before its switch had. */
record SwitchProofs(MetadataStore metadata, String site) {
    private static final long OPEN = 1;

    ShardProof open(OrderRank rank, Shard shard, List<Long> terms) {
        return new ShardProof(
                prefixOf(rank.key()) + shard.range().from(),
                OPEN,
                new TakenBaseline(shard, LogVector.EMPTY, terms),
                true);
    }

    CompletableFuture<List<ShardProof>> read(Owed owed) {
        return owed.switchRank().isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : ShardProof.rowsUnder(prefixOf(owed.switchRank()), metadata, partitionOf(owed.storage()))
                        .thenApply(rows -> rows.stream()
                                .map(it -> ShardProof.of(it, it.stamp() == OPEN))
                                .toList());
    }

    CompletableFuture<Void> write(Storage storage, List<ShardProof> proofs) {
        List<MetadataRow> rest =
                new ArrayList<>(proofs.stream().map(ShardProof::toRow).toList());
        return Async.repeatWhile(() -> !rest.isEmpty(), () -> {
            List<MetadataRow> first = rest.subList(0, Math.min(rest.size(), TakenBaseline.LINES_AT_ONCE));
            List<MetadataRow> page = List.copyOf(first);
            first.clear();
            return metadata.write(partitionOf(storage.id()), page);
        });
    }

    /** Of the switches up to that order's. */
    CompletableFuture<Void> erase(Storage storage, OrderRank upTo) {
        return metadata.erase(partitionOf(storage.id()), site + " ", prefixOf(upTo.key()) + "~", Integer.MAX_VALUE);
    }

    private String prefixOf(String rank) {
        return site + " " + rank + " ";
    }

    private static MetadataPartition partitionOf(String storage) {
        return MetadataPartition.inGroup("switched", storage);
    }
}
