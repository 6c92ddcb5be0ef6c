package dev.decant.server.api;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.server.http.Problem;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Slows imports while this site's writes are far ahead of their replication. It never stops them, since the movers that
 * said so may have died. Large batches share one pace, at which tokens take turns. Small ones have a pace for each token, with a
 * second's writes to spare, so only a token that writes much is slowed. Single writes are left alone.
 */
public final class ImportThrottle {
    /** A batch with so many writes is part of an import. */
    private static final int IMPORT_WRITES = 100;

    private static final int WRITES_A_SECOND = 1_000;

    /** A batch counts as at least one write for so many of its bytes. */
    private static final int BYTES_A_WRITE = 4 << 10;

    /** Of one token. Each keeps its place among the server's batches and scans. */
    private static final int MOST_WAITING = 8;

    private static final Duration LONGEST_WAIT = Duration.ofSeconds(8);
    private static final Duration TO_SPARE = Duration.ofSeconds(1);
    private static final Duration ASK_EVERY = Duration.ofSeconds(2);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    /** A token that was refused, and comes back within this time, has kept its place among the others. */
    private static final Duration PLACE_KEPT = Duration.ofMinutes(1);

    private record Waiter(long cost, long since, CompletableFuture<Void> turn) {}

    private static final class Line {
        final Queue<Waiter> waiters = new ArrayDeque<>();
        long place;
        long usedAt;

        Line(long place) {
            this.place = place;
        }
    }

    /** Lets batches through one by one, each from the token whose last turn is longest ago. */
    private final class Pace {
        final Map<String, Line> lines = new HashMap<>();
        final long spareNanos;
        long paidUntil = loop.nanos();
        long places;
        boolean hasTimer;

        Pace(Duration toSpare) {
            spareNanos = toSpare.toNanos();
        }

        CompletableFuture<Void> enter(String token, long cost, long now) {
            Line line = lines.computeIfAbsent(token, first -> new Line(++places));
            line.usedAt = now;
            long ahead = paidUntil
                    - spareNanos
                    - now
                    + line.waiters.stream().mapToLong(Waiter::cost).sum();
            if (line.waiters.size() == MOST_WAITING || (!line.waiters.isEmpty() && ahead > LONGEST_WAIT.toNanos())) {
                throw refusal();
            }
            Waiter waiter = new Waiter(cost, now, new CompletableFuture<>());
            line.waiters.add(waiter);
            serve();
            return waiter.turn;
        }

        void serve() {
            long now = loop.nanos();
            while (hasWaiters() && paidUntil - spareNanos - now <= 0) {
                Line line = lines.values().stream()
                        .filter(it -> !it.waiters.isEmpty())
                        .min(Comparator.comparingLong(it -> it.place))
                        .orElseThrow();
                Waiter next = line.waiters.remove();
                paidUntil = now + Math.max(0, paidUntil - now) + next.cost;
                line.place = ++places;
                loop.execute(() -> next.turn.complete(null));
            }
            for (Line line : lines.values()) {
                while (!line.waiters.isEmpty() && now - line.waiters.element().since > LONGEST_WAIT.toNanos()) {
                    Waiter late = line.waiters.remove();
                    loop.execute(() -> late.turn.completeExceptionally(refusal()));
                }
            }
            if (hasWaiters() && !hasTimer) {
                hasTimer = true;
                loop.after(Duration.ofNanos(Math.min(LOOK_EVERY.toNanos(), paidUntil - spareNanos - now)), () -> {
                    hasTimer = false;
                    serve();
                });
            }
        }

        boolean hasWaiters() {
            return lines.values().stream().anyMatch(it -> !it.waiters.isEmpty());
        }

        /** Says whether nothing is left of it. */
        boolean forgetTheUnused(long now) {
            lines.values().removeIf(it -> it.waiters.isEmpty() && now - it.usedAt > PLACE_KEPT.toNanos());
            return lines.isEmpty();
        }
    }

    private final ProtocolLoop loop;
    private final Supplier<CompletableFuture<Boolean>> backlog;
    private final Pace large;
    private final Map<String, Pace> smallByToken = new HashMap<>();

    private boolean hasBacklog;
    private long askAt;

    public ImportThrottle(ProtocolLoop loop, Supplier<CompletableFuture<Boolean>> backlog) {
        this.loop = loop;
        this.backlog = backlog;
        this.askAt = loop.nanos();
        this.large = new Pace(Duration.ZERO);
    }

    /** Done when a batch with so many writes and bytes may run. */
    CompletableFuture<Void> admit(String token, long writes, long bytes) {
        long now = loop.nanos();
        if (writes > 0 && now - askAt >= 0) {
            askAt = now + ASK_EVERY.toNanos();
            large.forgetTheUnused(now);
            smallByToken.values().removeIf(it -> it.forgetTheUnused(now));
            Async.detach(backlog.get().thenAccept(answer -> hasBacklog = answer));
        }
        if (writes == 0 || !hasBacklog) {
            return Async.done();
        }
        Pace pace = writes < IMPORT_WRITES ? smallByToken.computeIfAbsent(token, first -> new Pace(TO_SPARE)) : large;
        long cost = Duration.ofSeconds(Math.max(writes, bytes / BYTES_A_WRITE)).toNanos() / WRITES_A_SECOND;
        return pace.enter(token, cost, now);
    }

    private static Problem refusal() {
        return Problem.overloaded("imported documents that the other sites have yet to get");
    }
}
