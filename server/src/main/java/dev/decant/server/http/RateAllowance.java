package dev.decant.server.http;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.PermitCalls.Draw;
import dev.decant.store.call.PermitCalls.Drawn;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The permits of one token that this server has drawn from its site's counter. A request is let in while the site has any left, and its
 * whole cost is taken once that is known, so a large one leaves a debt.
 *
 * <p>A server draws ahead only an eighth of what it has lately spent in a second, and returns that when the token rests. So all servers
 * together hold little, however many they are, and a client that goes to another finds its permits there.
 */
final class RateAllowance {
    private static final CompletableFuture<Long> LET_IN = CompletableFuture.completedFuture(0L);
    private static final int BLOCKS_A_SECOND = 8;
    private static final double NANOS = 1e9;

    /** After a refusal, or a flood would ask the counter once for each request. */
    private static final Duration PAUSE = Duration.ofMillis(100);

    private static final Duration KEPT_UNUSED = Duration.ofMillis(250);

    private record Waiter(long cost, CompletableFuture<Long> answer) {}

    private final ProtocolLoop loop;
    private final Function<Draw, CompletableFuture<Drawn>> counter;
    private final String token;
    private final int rate;

    /** A connection has one request at a time, so these are bounded. */
    private final Queue<Waiter> waiters = new ArrayDeque<>();

    /** Below zero while a debt has yet to be told. */
    private long balance;

    /** What was spent, each permit counting less with its age. At a steady pace that is a second's worth. */
    private double lately;

    private long spentAt;
    private long foundEmptyAt;
    private long refusedAt;
    private long dueAt;
    private boolean isDrawing;
    private boolean isWatched;

    RateAllowance(ProtocolLoop loop, Function<Draw, CompletableFuture<Drawn>> counter, String token, int rate) {
        this.loop = loop;
        this.counter = counter;
        this.token = token;
        this.rate = rate;
        this.spentAt = loop.nanos();
        this.foundEmptyAt = spentAt - PAUSE.toNanos();
        this.refusedAt = foundEmptyAt;
        this.dueAt = spentAt;
    }

    /** Gives 0, or takes nothing and gives the whole seconds until a request may come in. */
    CompletableFuture<Long> take(long cost) {
        if (tryTake(cost)) {
            return LET_IN;
        }
        return isRecent(refusedAt) ? CompletableFuture.completedFuture(secondsToWait()) : await(cost);
    }

    /**
     * Like {@link #take}, in place of what was taken earlier. That does not let it in if others have left a debt since. It asks the counter
     * even in a pause: the debt may be its own, and in a flood of batches each would else be refused for having been let in.
     */
    CompletableFuture<Long> retake(long earlier, long cost) {
        count(-earlier);
        return !isSiteInDebt() && tryTake(cost) ? LET_IN : await(cost);
    }

    private boolean tryTake(long cost) {
        boolean isCovered = waiters.isEmpty() && balance >= cost;
        if (isCovered) {
            spend(cost);
        }
        return isCovered;
    }

    private CompletableFuture<Long> await(long cost) {
        Waiter waiter = new Waiter(cost, new CompletableFuture<>());
        waiters.add(waiter);
        drawIfShort();
        return waiter.answer;
    }

    /** @param cost below zero if a request has cost less than was taken for it */
    void spend(long cost) {
        count(cost);
        drawIfShort();
    }

    private void count(long cost) {
        long now = loop.nanos();
        lately = Math.max(0, lately * Math.exp((spentAt - now) / NANOS) + cost);
        spentAt = now;
        balance -= cost;
    }

    private long block() {
        return (long) Math.min(rate, lately * Math.exp((spentAt - loop.nanos()) / NANOS)) / BLOCKS_A_SECOND;
    }

    /** It draws before the balance is spent, so that steady requests never wait for the counter. */
    private void drawIfShort() {
        if (isDrawing) {
            return;
        }
        if (!waiters.isEmpty()) {
            long needed = waiters.element().cost;
            draw(balance, needed, waiters.stream().mapToLong(Waiter::cost).sum() - needed + block());
        } else if (balance > 0 && isSiteInDebt()) {
            draw(balance, 0, 0);
        } else if (balance < 0 || (balance < block() / 2 && !isRecent(foundEmptyAt))) {
            draw(Math.min(0, balance), 0, block());
        } else if (balance > 0 && !isWatched) {
            isWatched = true;
            loop.after(KEPT_UNUSED, this::returnIfUnused);
        }
    }

    /** Also what a falling demand has left over, or a trickle of requests would keep a large block here. */
    private void returnIfUnused() {
        isWatched = false;
        boolean rests = loop.nanos() - spentAt >= KEPT_UNUSED.toNanos();
        lately = rests ? 0 : lately;
        long spare = balance - 2 * block();
        if (spare > 0 && !isDrawing) {
            draw(spare, 0, 0);
        } else {
            drawIfShort();
        }
    }

    /** @param handedOver a part of the balance, which is a debt if it is below zero */
    private void draw(long handedOver, long needed, long wanted) {
        isDrawing = true;
        balance -= handedOver;
        Async.detach(
                counter.apply(new Draw(token, rate, Math.max(0, handedOver), Math.max(0, -handedOver), needed, wanted))
                        .thenAccept(this::share));
    }

    private void share(Drawn drawn) {
        balance += drawn.permits();
        boolean isEmpty = drawn.emptyForNanos() > 0;
        foundEmptyAt = isEmpty ? loop.nanos() : foundEmptyAt;
        dueAt = loop.nanos() + drawn.emptyForNanos();
        while (!waiters.isEmpty() && (balance >= waiters.element().cost || (isEmpty && balance < 1))) {
            Waiter next = waiters.remove();
            if (balance >= next.cost) {
                count(next.cost);
                next.answer.complete(0L);
            } else {
                refusedAt = loop.nanos();
                next.answer.complete(secondsToWait());
            }
        }
        isDrawing = false;
        drawIfShort();
    }

    private boolean isSiteInDebt() {
        return dueAt - loop.nanos() > Math.ceil(NANOS / rate);
    }

    private boolean isRecent(long nanos) {
        return loop.nanos() - nanos < PAUSE.toNanos();
    }

    private long secondsToWait() {
        return Math.max(1, (long) Math.ceil((dueAt - loop.nanos()) / NANOS));
    }
}
