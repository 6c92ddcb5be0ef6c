package dev.decant.cassandra;

import dev.decant.core.port.Loop;
import dev.decant.core.port.Unavailable;
import dev.decant.core.row.Row;
import dev.decant.core.row.Storage;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the bytes that point reads have asked for. Cassandra bounds only what it is sent, and a few hundred reads of
 * large documents at once fill a node's heap and end it.
 *
 * <p>Nobody knows a row's size before it is read, so each storage's recent rows stand in for it. Reads of small rows
 * never wait.
 */
final class ReadRoom {
    private static final int ROOM_BYTES = 8 << 20;
    private static final int SMALL_BYTES = 4 << 10;
    private static final int UNKNOWN_BYTES = 512 << 10;
    private static final int STORAGES_REMEMBERED = 100_000;

    private record Waiting(
            Storage storage,
            Supplier<CompletableFuture<Optional<Row>>> send,
            long since,
            CompletableFuture<Optional<Row>> result) {}

    private final Loop loop;
    private final Map<String, Integer> rowBytes = new LinkedHashMap<>(16, 0.75f, true);
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private long asked;

    ReadRoom(Loop loop) {
        this.loop = loop;
    }

    /** The callers bound how many wait. */
    CompletableFuture<Optional<Row>> admit(Storage storage, Supplier<CompletableFuture<Optional<Row>>> send) {
        if (expected(storage) <= SMALL_BYTES) {
            return send.get().thenApply(found -> learn(storage, found));
        }
        Waiting read = new Waiting(storage, send, loop.nanos(), new CompletableFuture<>());
        waiting.add(read);
        sendWhatFits();
        return read.result();
    }

    /** Rises at once and falls slowly, as a table may mix large rows with small ones. */
    void saw(Storage storage, int bytes) {
        rowBytes.merge(storage.id(), bytes, (before, now) -> Math.max(now, before - before / 64));
        if (rowBytes.size() > STORAGES_REMEMBERED) {
            rowBytes.remove(rowBytes.keySet().iterator().next());
        }
    }

    private Optional<Row> learn(Storage storage, Optional<Row> found) {
        saw(storage, found.isPresent() ? found.get().bytes() : 0);
        return found;
    }

    private int expected(Storage storage) {
        return rowBytes.getOrDefault(storage.id(), UNKNOWN_BYTES);
    }

    private void sendWhatFits() {
        while (asked < ROOM_BYTES && !waiting.isEmpty()) {
            Waiting next = waiting.remove();
            if (loop.nanos() - next.since() > Pace.QUICK.timeout.toNanos()) {
                next.result().completeExceptionally(new Unavailable("too many reads of large documents are waiting"));
            } else {
                send(next);
            }
        }
    }

    private void send(Waiting read) {
        int bytes = expected(read.storage());
        asked += bytes;
        read.send().get().whenComplete((found, failure) -> {
            asked -= bytes;
            if (failure == null) {
                read.result().complete(learn(read.storage(), found));
            } else {
                read.result().completeExceptionally(failure);
            }
            sendWhatFits();
        });
    }
}
