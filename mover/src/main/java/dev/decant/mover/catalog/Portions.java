package dev.decant.mover.catalog;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Lets a batch of calls go in small portions, with a rest after each, since a node answers no client while it takes one in. The
 * callers bound how many may wait.
 */
final class Portions {
    /** Takes a node's loop about half a millisecond. */
    static final int WEIGHT = 32;

    static final Duration REST = Duration.ofMillis(2);

    /** Calls that have waited this long go however many they are, so that the rests never limit a process that is short of CPU. */
    static final Duration LONGEST_WAIT = Duration.ofMillis(50);

    /** @param turn is completed when the call may go */
    record Call(int weight, CompletableFuture<Void> turn) {}

    private record Waiting(Call call, long sinceNanos) {}

    private final ProtocolLoop loop;
    private final Consumer<Runnable> together;
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private boolean isResting;

    /** @param together runs the calls of one portion */
    Portions(ProtocolLoop loop, Consumer<Runnable> together) {
        this.loop = loop;
        this.together = together;
    }

    void add(List<Call> batch) {
        long now = loop.nanos();
        batch.forEach(call -> waiting.add(new Waiting(call, now)));
        if (!isResting) {
            letNextGo();
        }
    }

    private void letNextGo() {
        long overdue = loop.nanos() - LONGEST_WAIT.toNanos();
        List<Call> portion = new ArrayList<>();
        int weight = 0;
        while (!waiting.isEmpty() && (weight < WEIGHT || waiting.element().sinceNanos - overdue <= 0)) {
            Call next = waiting.remove().call;
            weight += next.weight;
            portion.add(next);
        }
        isResting = !waiting.isEmpty();
        if (isResting) {
            loop.after(REST, this::letNextGo);
        }
        together.accept(() -> portion.forEach(it -> it.turn.complete(null)));
    }
}
