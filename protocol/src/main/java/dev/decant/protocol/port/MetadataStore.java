package dev.decant.protocol.port;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The catalog's store: partitions of sorted rows, at this site's quorum. Facts, server registry and invalidation log
 * are all partitions.
 *
 * <p>A read returns all that was written or read at this site's quorum before it was called. It may return more, such
 * as a write that failed or came from another site, and then it has put that on a quorum before it answers.
 */
public interface MetadataStore {
    /** Done when a quorum of this site has the rows on disk. A failed write may land in part. */
    CompletableFuture<Void> write(MetadataPartition partition, List<MetadataRow> rows);

    /**
     * Hides the rows from {@code first} to {@code last}, both included, whose stamp is at most {@code stamp}, also
     * those written later. The erasure of a range in a partition that all sites share stays for good. The store forgets
     * any other after some minutes, and a replica that was away may then bring the rows back: whoever acts on such a
     * row must first ask a lasting one whether it is over.
     */
    CompletableFuture<Void> erase(MetadataPartition partition, String first, String last, long stamp);

    /** The first {@code limit} rows whose key is at least {@code from}. Fewer means that there are no more. */
    CompletableFuture<List<MetadataRow>> read(MetadataPartition partition, String from, int limit);

    /**
     * For one who reads the same page again and again, and on whose answer no promise rests. It gives what the last poll gave until
     * it hears of a change. That usually takes a moment, but may take some seconds.
     */
    default CompletableFuture<List<MetadataRow>> poll(MetadataPartition partition, String from, int limit) {
        return read(partition, from, limit);
    }

    /**
     * While this stays the same, this process's reads of the site's own partitions have met no replica that may have forgotten a
     * row. Empty if the store cannot tell.
     */
    default OptionalLong siteEpoch() {
        return OptionalLong.empty();
    }

    /** How much time this process's monotonic clock has missed so far, by the clocks of the replicas that have answered any call. */
    default long missedNanos() {
        return 0;
    }

    /**
     * By table, the {@linkplain dev.decant.protocol.catalog.CompactView compact views} in this site of one slice of all tables. Each is
     * what a {@link #read} of that table's facts could have led to. It may leave out any table.
     */
    default CompletableFuture<Map<String, byte[]>> readViews(int slice, int of) {
        return CompletableFuture.completedFuture(Map.of());
    }

    /** The calls that this makes may share requests, at the price of a turn of the loop. */
    default void together(Runnable calls) {
        calls.run();
    }

    /** Like {@link #read}, at a quorum of every site: what one site's quorum had, all have when it returns. */
    CompletableFuture<List<MetadataRow>> settle(MetadataPartition partition, String from, int limit);
}
