package dev.decant.server.http;

import dev.decant.core.port.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** A bounded amount of something, with a short line in front: a burst waits, and an overload is refused. */
final class Budget {
    static final CompletableFuture<Void> GRANTED = CompletableFuture.completedFuture(null);

    private static final int LONGEST_LINE = 1024;
    private static final Duration LOOK_EVERY = Duration.ofMillis(100);

    private record Waiter(long amount, long since, CompletableFuture<Void> turn) {}

    private final Loop loop;
    private final String what;
    private final Duration patience;
    private final Queue<Waiter> line = new ArrayDeque<>();
    private long size;
    private long taken;
    private boolean watching;

    Budget(Loop loop, String what, long size, Duration patience) {
        this.loop = loop;
        this.what = what;
        this.size = size;
        this.patience = patience;
    }

    /** Fails with a 429 if its turn does not come in time. */
    CompletableFuture<Void> take(long amount) {
        if (line.isEmpty() && tryTake(amount)) {
            return GRANTED;
        }
        if (line.size() >= LONGEST_LINE) {
            return CompletableFuture.failedFuture(refusal());
        }
        Waiter waiter = new Waiter(amount, loop.nanos(), new CompletableFuture<>());
        line.add(waiter);
        watchLine();
        return waiter.turn();
    }

    /** One taker alone always fits, however large. */
    boolean tryTake(long amount) {
        boolean fits = taken == 0 || taken + amount <= size;
        if (fits) {
            taken += amount;
        }
        return fits;
    }

    void giveBack(long amount) {
        taken -= amount;
        serveLine();
    }

    void resize(long newSize) {
        size = newSize;
        serveLine();
    }

    long size() {
        return size;
    }

    Problem refusal() {
        return Problem.overloaded(what);
    }

    private void serveLine() {
        while (!line.isEmpty() && tryTake(line.element().amount())) {
            CompletableFuture<Void> turn = line.remove().turn();
            // Not on this stack: a waiter that fails at once gives back, and so would nest one call for each waiter.
            loop.execute(() -> turn.complete(null));
        }
    }

    private void watchLine() {
        if (watching || line.isEmpty()) {
            return;
        }
        watching = true;
        loop.after(LOOK_EVERY, () -> {
            watching = false;
            while (!line.isEmpty() && loop.nanos() - line.element().since() > patience.toNanos()) {
                line.remove().turn().completeExceptionally(refusal());
            }
            serveLine();
            watchLine();
        });
    }
}
