package dev.decant.protocol.port;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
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

    /** The same for a round's row. A replica refuses it once a loss of ballots has ended that epoch. */
    CompletableFuture<Void> writeOfRound(Storage storage, Row row, BallotStore.Grant grant);

    /** A client waits for another site's write to this key, so the store should not put off bringing such writes. */
    default void expect(Storage storage, Key key) {}

    /** The same store, whose reads fail at a quorum that cannot show that it has this. */
    default RowStore owing(Owed owed) {
        return this;
    }

    /**
     * The start of a span that is not empty, deletion markers included. The page is no snapshot. It always ends beyond
     * the span's start, and may be short or empty. A page that is too large for the store fails, and the caller asks for less.
     */
    CompletableFuture<KeyPage> scan(Storage storage, KeySpan span, int limit);

    /** Like a read of each of the keys, which ascend. It may give nothing at all if several rows together have more bytes than that. */
    default CompletableFuture<Optional<List<Row>>> readAll(Storage storage, List<Key> keys, long mostBytes) {
        List<CompletableFuture<Optional<Row>>> reads =
                keys.stream().map(key -> read(storage, key)).toList();
        return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
                .thenApply(all -> Optional.of(
                        reads.stream().flatMap(it -> it.join().stream()).toList()));
    }
}
