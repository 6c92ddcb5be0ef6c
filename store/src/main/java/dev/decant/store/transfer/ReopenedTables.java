package dev.decant.store.transfer;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.MetadataReads;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The names of the tables of which an operator has ever given up a shard. */
public record ReopenedTables(MetadataStore metadata) {
    public static final MetadataPartition PARTITION = MetadataPartition.everywhere("reopened-tables");

    CompletableFuture<Boolean> has(String table) {
        return MetadataReads.line((from, limit) -> metadata.read(PARTITION, from, limit), table)
                .thenApply(Optional::isPresent);
    }
}
