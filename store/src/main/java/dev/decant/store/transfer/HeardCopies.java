package dev.decant.store.transfer;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Voucher;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The vouchers of the replicas that a collection has heard before they were purged: see {@link DoubtedRows}. */
public record HeardCopies(MetadataStore metadata) {
    CompletableFuture<Void> record(Shard shard, Voucher voucher) {
        byte[] value = Tagged.encode(voucher);
        return metadata.write(
                partitionOf(shard), List.of(new MetadataRow(HexFormat.of().toHexDigits(Key.digest(value)), 1, value)));
    }

    CompletableFuture<List<Voucher>> of(Shard shard) {
        return MetadataReads.all(metadata::read, partitionOf(shard), TakenBaseline.LINES_AT_ONCE)
                .thenApply(rows -> rows.stream()
                        .map(it -> Tagged.decode(Voucher.class, it.value()))
                        .toList());
    }

    /** False if the replica's release leaves none, or its shard was sealed unfilled. */
    public CompletableFuture<Boolean> vouchFor(MarkReader.Mark heard) {
        LogVector logged = heard.shard().loggedUpTo(heard.vector());
        return heard.vector().isEmpty() || heard.shard().state() == ShardState.PURGED
                ? CompletableFuture.completedFuture(true)
                : of(heard.shard().shard())
                        .thenApply(all -> !logged.isEmpty()
                                && all.stream().anyMatch(it -> it.upTo().covers(logged)));
    }

    private static MetadataPartition partitionOf(Shard shard) {
        return MetadataPartition.inGroup(
                "vouchers", shard.storage() + "/" + shard.range().from());
    }
}
