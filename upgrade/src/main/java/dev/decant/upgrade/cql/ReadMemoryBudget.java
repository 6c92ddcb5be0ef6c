package dev.decant.upgrade.cql;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Paces point reads of large documents, so that nodes seldom have to refuse them, and sends again those that they do.
 *
 * <p>The storage's recent rows stand in for a row's size. Reads of small rows
 * never wait, and storages take turns, so one that is read heavily holds up no other.
 */
final class ReadMemoryBudget {
    private static final int ROOM_BYTES = 8 << 20;
    private static final int SMALL_BYTES = 4 << 10;
    private static final int UNKNOWN_BYTES = 512 << 10;
    private static final int LARGEST_BYTES = 1 << 20;
    private static final int STORAGES_REMEMBERED = 100_000;

    /** While other reads are being answered. Otherwise a read waits no longer than it would for a node. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

    private record Waiting(
            Storage storage,
            Supplier<CompletableFuture<Optional<Row>>> read,
            long since,
            int bytes,
            CompletableFuture<Optional<Row>> result) {}

    private final ProtocolLoop loop;
    private final Map<String, Integer> rowBytes = new LinkedHashMap<>(16, 0.75f, true);

    /** By storage, in the order of their turns. None is empty. */
    private final Map<String, Queue<Waiting>> waiting = new LinkedHashMap<>();

    private long answeredAt;
    private long asked;

    ReadMemoryBudget(ProtocolLoop loop) {
        this.loop = loop;
        this.answeredAt = loop.nanos();
    }

    /** The callers bound how many wait. */
    CompletableFuture<Optional<Row>> admit(Storage storage, Supplier<CompletableFuture<Optional<Row>>> read) {
        Waiting call = new Waiting(storage, read, loop.nanos(), 0, new CompletableFuture<>());
        if (expected(call) <= SMALL_BYTES) {
            send(call, 0);
        } else {
            enqueue(call);
        }
        return call.result();
    }

    private void enqueue(Waiting call) {
        waiting.computeIfAbsent(call.storage().id(), first -> new ArrayDeque<>())
                .add(call);
        sendWhatFits();
    }

    /** Rises at once and falls slowly, as a table may mix large rows with small ones. */
    void record(Storage storage, int bytes) {
        rowBytes.merge(storage.id(), bytes, (before, now) -> Math.max(now, before - before / 64));
        if (rowBytes.size() > STORAGES_REMEMBERED) {
            rowBytes.remove(rowBytes.keySet().iterator().next());
        }
    }

    private int expected(Waiting call) {
        return call.bytes() > 0
                ? call.bytes()
                : rowBytes.getOrDefault(call.storage().id(), UNKNOWN_BYTES);
    }

    private void sendWhatFits() {
        while (asked < ROOM_BYTES && !waiting.isEmpty()) {
            Waiting next = nextInTurn();
            if (hasWaitedTooLong(next)) {
                next.result().completeExceptionally(new Unavailable("too many reads of large documents are waiting"));
            } else {
                send(next, expected(next));
            }
        }
    }

    private Waiting nextInTurn() {
        String storage = waiting.keySet().iterator().next();
        Queue<Waiting> line = waiting.remove(storage);
        Waiting next = line.remove();
        if (!line.isEmpty()) {
            waiting.put(storage, line);
        }
        return next;
    }

    private boolean hasWaitedTooLong(Waiting call) {
        long waited = loop.nanos() - call.since();
        return waited > LONGEST_WAIT.toNanos()
                || Math.min(waited, loop.nanos() - answeredAt) > StatementProfile.QUICK.timeout.toNanos();
    }

    private void send(Waiting call, int bytes) {
        asked += bytes;
        Async.whenEnded(call.read().get(), (found, failure) -> {
            asked -= bytes;
            if (failure == null) {
                answeredAt = loop.nanos();
                record(call.storage(), found.map(Row::bytes).orElse(0));
                call.result().complete(found);
            } else if (ReadRefusals.isRefusal(failure)) {
                record(call.storage(), LARGEST_BYTES);
                Async.detach(ReadRefusals.pause(loop)
                        .thenRun(() -> enqueue(
                                new Waiting(call.storage(), call.read(), call.since(), LARGEST_BYTES, call.result()))));
            } else {
                call.result().completeExceptionally(failure);
            }
            sendWhatFits();
        });
    }
}
