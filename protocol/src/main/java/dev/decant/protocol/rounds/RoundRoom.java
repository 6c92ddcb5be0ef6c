package dev.decant.protocol.rounds;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Bounds the bytes of the rows that a process's rounds hold. A request of a few bytes can be for a row of megabytes. */
final class RoundRoom {
    /** Rows this small are bounded by the number of requests. */
    private static final int SMALL_BYTES = 8 << 10;

    private record Waiter(Share share, CompletableFuture<Void> turn) {}

    private final ProtocolLoop loop;
    private final long size;
    private final Queue<Waiter> line = new ArrayDeque<>();
    private long taken;

    RoundRoom(ProtocolLoop loop, long size) {
        this.loop = loop;
        this.size = size;
    }

    /** What the rounds of one key hold, one after another. */
    final class Share {
        private long wanted;
        private long held;

        /** Before a round, waits for as much as the last one needed. So nothing is held while it waits. */
        CompletableFuture<Void> enter() {
            if (hold(wanted)) {
                return Async.done();
            }
            Waiter waiter = new Waiter(this, new CompletableFuture<>());
            line.add(waiter);
            return waiter.turn;
        }

        /** If not, the round must let go of its row, and begin again. */
        boolean hold(long bytes) {
            wanted = bytes;
            return bytes <= held + SMALL_BYTES || (line.isEmpty() && take());
        }

        private boolean take() {
            if (taken > held && taken - held + wanted > size) {
                return false;
            }
            taken += wanted - held;
            held = wanted;
            return true;
        }

        void leave() {
            taken -= held;
            held = 0;
            while (!line.isEmpty() && line.element().share.take()) {
                Waiter next = line.remove();
                loop.execute(() -> next.turn.complete(null));
            }
        }
    }
}
