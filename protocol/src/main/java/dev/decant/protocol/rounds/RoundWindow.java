package dev.decant.protocol.rounds;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the rounds that a process begins. Ballots lie on the ring that keeps the leases and facts, and one busy table could else bring
 * that down for all. A round has its place until it has its promise, and the places halve whenever promises come slowly. So the queues
 * form here, and not on the nodes. Tables take turns, and a round that gets no place in time is refused.
 */
final class RoundWindow {
    static final int FEWEST = 8;
    static final int MOST = 512;

    /** A lease is renewed four times in ten seconds, by calls that wait in the same queues. */
    static final Duration SLOW = Duration.ofMillis(250);

    static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final int FIRST = 64;
    private static final int QUICK_PROMISES_FOR_A_PLACE = 8;

    private record Waiter(long sinceNanos, CompletableFuture<Optional<Place>> turn) {}

    private final ProtocolLoop loop;

    /** By table, the one that is next first. */
    private final Map<String, Queue<Waiter>> waiting = new LinkedHashMap<>();

    private double size = FIRST;
    private int taken;
    private long halvedNanos;
    private boolean isWatching;

    RoundWindow(ProtocolLoop loop) {
        this.loop = loop;
        this.halvedNanos = loop.nanos();
    }

    /** Empty if no place came in time. */
    CompletableFuture<Optional<Place>> enter(String table) {
        if (waiting.isEmpty() && taken < (int) size) {
            return CompletableFuture.completedFuture(Optional.of(new Place()));
        }
        Waiter waiter = new Waiter(loop.nanos(), new CompletableFuture<>());
        waiting.computeIfAbsent(table, first -> new ArrayDeque<>()).add(waiter);
        if (!isWatching) {
            isWatching = true;
            Async.detach(Async.repeatWhile(
                    this::hasWaiters, () -> Async.sleep(loop, SLOW).thenRun(this::refuseTheOverdue)));
        }
        return waiter.turn;
    }

    private boolean hasWaiters() {
        isWatching = !waiting.isEmpty();
        return isWatching;
    }

    private void refuseTheOverdue() {
        for (Queue<Waiter> line : waiting.values()) {
            while (!line.isEmpty() && loop.nanos() - line.element().sinceNanos > PATIENCE.toNanos()) {
                tell(line.remove(), Optional.empty());
            }
        }
        waiting.values().removeIf(Queue::isEmpty);
    }

    private void admit() {
        while (!waiting.isEmpty() && taken < (int) size) {
            String table = waiting.keySet().iterator().next();
            Queue<Waiter> line = waiting.remove(table);
            tell(line.remove(), Optional.of(new Place()));
            if (!line.isEmpty()) {
                waiting.put(table, line);
            }
        }
    }

    private void tell(Waiter waiter, Optional<Place> place) {
        loop.execute(() -> waiter.turn.complete(place));
    }

    /** Promises that were asked for before the last halving say nothing of the size since. */
    private void note(long askedNanos) {
        if (loop.nanos() - askedNanos <= SLOW.toNanos()) {
            size = waiting.isEmpty() && size >= FIRST ? size : Math.min(MOST, size + 1.0 / QUICK_PROMISES_FOR_A_PLACE);
        } else if (askedNanos - halvedNanos >= 0) {
            size = Math.max(FEWEST, size / 2);
            halvedNanos = loop.nanos();
        }
    }

    /** One round's. */
    final class Place {
        private boolean isLeft;

        private Place() {
            taken++;
        }

        /** It is left once that call has ended. */
        <T> CompletableFuture<T> timing(CompletableFuture<T> promise) {
            long asked = loop.nanos();
            return promise.whenComplete((answer, failure) -> {
                note(asked);
                leave();
            });
        }

        void leave() {
            if (!isLeft) {
                isLeft = true;
                taken--;
                admit();
            }
        }
    }
}
