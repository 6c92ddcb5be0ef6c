package dev.decant.protocol.documents;

import dev.decant.protocol.port.Overloaded;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Bounds the rows that one storage has given, and that wait for another's answer. A silent mirror keeps them for seconds. */
public final class WaitingRows {
    private static final long MOST_BYTES = 16 << 20;

    /** Rows this small are bounded by the number of requests. */
    private static final int SMALL_BYTES = 8 << 10;

    private long bytes;

    CompletableFuture<List<List<Row>>> readEach(
            List<Storage> storages, Function<Storage, CompletableFuture<Optional<Row>>> read) {
        int[] unanswered = {storages.size()};
        long[] held = {0};
        return Async.map(
                storages,
                storage -> Async.call(() -> read.apply(storage))
                        .whenComplete((found, failure) -> bytes -= --unanswered[0] == 0 ? held[0] : 0)
                        .thenApply(found -> {
                            int size = found.map(Row::bytes).orElse(0);
                            if (unanswered[0] > 0 && size > SMALL_BYTES) {
                                if (bytes >= MOST_BYTES) {
                                    throw new Overloaded("reads of large documents in moving tables");
                                }
                                bytes += size;
                                held[0] += size;
                            }
                            return found.stream().toList();
                        }));
    }
}
