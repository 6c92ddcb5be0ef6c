package dev.decant.protocol.port;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The documents' store, at this site's quorum. It keeps the greater version of a row, so any write may be repeated,
 * late or out of order. It does not look at checksums.
 *
 * <p>A read or scan returns all that was written or read at this site's quorum before it was called. It may return
 * more, and then it has put that on a quorum before it answers. Other sites get a write eventually, or only by {@link
 * #settle}.
 */
public interface RowStore {
    CompletableFuture<Optional<Row>> read(Storage storage, Key key);

    /** No less than what was written, claimed or read at this site's quorum before the call. A store that tells clocks keeps claims. */
    default CompletableFuture<LatestVersion> latest(Storage storage, Key key) {
        return read(storage, key)
                .thenApply(row -> new LatestVersion(row.map(Row::micros).orElse(0L), List.of()));
    }

    /** Done when a quorum of this site has every row on disk. The rows may lie in any shards. Not atomic. */
    CompletableFuture<Void> write(Storage storage, List<Row> rows);

    /**
     * The start of a range that is not empty, deletion markers included. The page is no snapshot. It always ends beyond
     * the range's start, may be short or empty, and exceeds {@code limit} only to keep rows of one hash together. A page
     * that is too large for the store fails, and the caller asks for less.
     */
    CompletableFuture<RowPage> scan(Storage storage, HashRange range, int limit);

    /** Like {@link #scan}, at a quorum of every site: what one site's quorum had, all have when it returns. */
    CompletableFuture<RowPage> settle(Storage storage, HashRange range, int limit);

    /**
     * Like {@link #scan}, at a majority of all sites' replicas, the nearest first. It needs no particular site, and promises
     * nothing of any: it only mends those that it asks.
     */
    CompletableFuture<RowPage> settleAmongMost(Storage storage, HashRange range, int limit);

    /** Like {@link #scan}, at every replica of every site that is not fenced: what any had, all have when it returns. */
    CompletableFuture<RowPage> gather(Storage storage, HashRange range, int limit);

    /** Gives the page that {@link #gather} would. On a ring with the bulk port it writes nothing, and so needs no room. */
    CompletableFuture<RowPage> peek(Storage storage, HashRange range, int limit);

    /** The rows of a shard that have one of these hashes, in key order. If they are too large, the call fails. */
    CompletableFuture<List<Row>> lookUp(ShardId shard, List<Long> hashes);

    /** Like {@link #lookUp}, at a quorum of every site: what one site's quorum had, all have when it returns. */
    CompletableFuture<List<Row>> settle(ShardId shard, List<Long> hashes);

    /** Hides every row whose timestamp is at most {@code micros}, also those written later. Reaches other sites too. */
    CompletableFuture<Void> purge(Storage storage, long micros);
}
