package dev.decant.protocol.port;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The documents' store, at this site's quorum. It keeps the greater version of a row, so any write may be repeated,
 * late or out of order. It does not look at checksums.
 *
 * <p>A read or scan returns all that was written or read at this site's quorum before it was called. It may return
 * more, and then it has put that on a quorum before it answers. Other sites get a write eventually.
 */
public interface RowStore {
    CompletableFuture<Optional<Row>> read(Storage storage, Key key);

    /** No less than what was written, claimed or read at this site's quorum before the call, with the clocks of those who answered. */
    CompletableFuture<LatestVersion> latest(Storage storage, Key key);

    /** Done when a quorum of this site has every row on disk. The rows may lie in any shards. Not atomic. */
    CompletableFuture<Void> write(Storage storage, List<Row> rows);

    /**
     * The start of a range that is not empty, deletion markers included. The page is no snapshot. It always ends beyond
     * the range's start, may be short or empty, and exceeds {@code limit} only to keep rows of one hash together. A page
     * that is too large for the store fails, and the caller asks for less.
     */
    CompletableFuture<RowPage> scan(Storage storage, HashRange range, int limit);
}
