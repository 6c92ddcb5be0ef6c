package dev.decant.protocol.port;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/** Ends the store's replication between this site and others, for good. */
public interface SiteFence {

    /**
     * When it is done, no node of this site, on any ring, takes a read or a write from those sites or replicates a write
     * to them, and {@code settle} leaves them out. Writes that had left before may still reach them. It may be repeated.
     * Done or failed, it may also take effect in the sites that are not named.
     */
    CompletableFuture<Void> fence(Collection<String> sites);

    /** Writes to another site's own partition, which works through this site's fence, but not through that site's. */
    CompletableFuture<Void> writeTo(String site, MetadataPartition partition, MetadataRow row);
}
