package dev.decant.store.quorum;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.port.StoreLimits;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the bytes that one process's reads of large rows have asked for. They share a connection with its small reads and with its
 * lease, which would else wait behind hundreds of megabytes. Storages take turns, so one that is read heavily holds up no other.
 */
final class LargeReads {
    private record Waiting(int bytes, long since, CompletableFuture<Void> turn) {}

    private final ProtocolLoop loop;
    private final StoreLimits limits;

    /** By storage, in the order of their turns. None is empty, and the callers bound how many wait. */
    private final Map<String, Queue<Waiting>> waiting = new LinkedHashMap<>();

    private long asked;
    private long answeredAt;
    private boolean isSending;

    LargeReads(ProtocolLoop loop, StoreLimits limits) {
        this.loop = loop;
        this.limits = limits;
        this.answeredAt = loop.nanos();
    }

    <T> CompletableFuture<T> inTurn(String storage, int bytes, Supplier<CompletableFuture<T>> read) {
        Waiting call = new Waiting(bytes, loop.nanos(), new CompletableFuture<>());
        CompletableFuture<T> result =
                call.turn.thenCompose(turn -> Async.call(read).whenComplete((found, failure) -> {
                    asked -= bytes;
                    answeredAt = failure == null ? loop.nanos() : answeredAt;
                    sendWhatFits();
                }));
        waiting.computeIfAbsent(storage, first -> new ArrayDeque<>()).add(call);
        sendWhatFits();
        return result;
    }

    private void sendWhatFits() {
        if (isSending) {
            return;
        }
        isSending = true;
        while (asked < limits.largeReadBytesAtOnce() && !waiting.isEmpty()) {
            Waiting next = nextInTurn();
            if (hasWaitedTooLong(next)) {
                next.turn.completeExceptionally(new Unavailable("too many reads of large documents are waiting"));
            } else {
                asked += next.bytes;
                next.turn.complete(null);
            }
        }
        isSending = false;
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

    /** While no read is answered, one waits no longer than it would for a node. */
    private boolean hasWaitedTooLong(Waiting call) {
        long waited = loop.nanos() - call.since;
        return waited > limits.largeReadWait().toNanos()
                || Math.min(waited, loop.nanos() - answeredAt)
                        > limits.callTimeout().toNanos();
    }
}
