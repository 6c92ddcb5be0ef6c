package dev.decant.protocol.documents;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The groups that have ever lost more disks than they survive. It is kept for good, as nobody knows which writes went with those. */
public record LostWrites(MetadataStore metadata) {
    private static final MetadataPartition GROUPS = MetadataPartition.everywhere("lost-writes");

    public CompletableFuture<Void> recordIn(String group) {
        return metadata.write(GROUPS, List.of(new MetadataRow(group, 1, new byte[0])));
    }

    CompletableFuture<Boolean> arePossible() {
        return metadata.read(GROUPS, "", 1).thenApply(rows -> !rows.isEmpty());
    }
}
