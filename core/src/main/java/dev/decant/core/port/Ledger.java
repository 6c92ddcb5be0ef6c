package dev.decant.core.port;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The catalog's store: sheets of sorted lines, at this site's quorum. Facts, roster and bulletin are all sheets.
 *
 * <p>A read returns all that was written or read at this site's quorum before it was called. It may return more, such
 * as a write that failed or came from another site, and then it has put that on a quorum before it answers.
 */
public interface Ledger {
    /** Done when a quorum of this site has the lines on disk. A failed write may land in part. */
    CompletableFuture<Void> write(Sheet sheet, List<Line> lines);

    /**
     * Hides the lines from {@code first} to {@code last}, both included, whose stamp is at most {@code stamp}, also
     * those written later. The store forgets an erasure after some minutes, so an erased line may come back.
     */
    CompletableFuture<Void> erase(Sheet sheet, String first, String last, long stamp);

    /** The first {@code limit} lines whose key is at least {@code from}. Fewer means that there are no more. */
    CompletableFuture<List<Line>> read(Sheet sheet, String from, int limit);

    /** Like {@link #read}, at a quorum of every site: what one site's quorum had, all have when it returns. */
    CompletableFuture<List<Line>> settle(Sheet sheet, String from, int limit);
}
