package dev.decant.store.transfer;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Voucher;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The vouchers of the replicas that a collection has heard before they were purged: see {@link DoubtedRows}. */
record HeardCopies(Workbench bench) {
    CompletableFuture<Void> record(Shard shard, Voucher voucher) {
        byte[] value = Tagged.encode(voucher);
        return bench.catalog()
                .write(
                        partitionOf(shard),
                        List.of(new MetadataRow(HexFormat.of().toHexDigits(Key.digest(value)), 1, value)));
    }

    CompletableFuture<List<Voucher>> of(Shard shard) {
        return MetadataReads.all(bench.catalog()::read, partitionOf(shard), TakenBaseline.LINES_AT_ONCE)
                .thenApply(rows -> rows.stream()
                        .map(it -> Tagged.decode(Voucher.class, it.value()))
                        .toList());
    }

    private static MetadataPartition partitionOf(Shard shard) {
        return MetadataPartition.inGroup(
                "vouchers", shard.storage() + "/" + shard.range().from());
    }
}
