package dev.decant.protocol.port;

import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The sizes, disks and budgets of this site's storage nodes. */
public interface Capacity {

    /** A placement's disks in this site, summed over its nodes, which hold so many copies of each row. */
    record Disk(long usedBytes, long freeBytes, int copies) {}

    /** The bytes of one copy, before compression. It costs the same for a storage of any size. */
    CompletableFuture<Long> size(Storage storage);

    /** The same for many, each by one of its groups, whose shards stand for all. For a table of a few rows that is only right on average. */
    CompletableFuture<long[]> roughSizes(List<Storage> storages);

    /** Tells every storage node of this site that can be reached. */
    CompletableFuture<List<NodeLoad>> follow(BackgroundPolicy policy);

    CompletableFuture<Disk> disk(String placement);

    /** As of a few seconds ago. It does not wait long for a node or a site that is silent. */
    CompletableFuture<Seating> seating(String placement);
}
