package dev.decant.server.http;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The work that one token has begun just now. Another token's request queues behind all of that, on this server's loop and
 * on the storage nodes, so a token that shares the server waits here before it begins more.
 *
 * <p>Work stops counting after two ticks. So requests that wait for a dead node, another site or a slow client hold up
 * the token's others only for so long.
 */
final class WorkWindow {
    /** In the units of a rate: so many small requests, or one full page of a scan. */
    static final int SIZE = 256;

    static final Duration TICK = Duration.ofMillis(50);

    /** One request's place. */
    final class Turn {
        private final long weight;
        private final CompletableFuture<Void> due = new CompletableFuture<>();
        private long beganInTick;

        private Turn(long weight) {
            this.weight = weight;
        }

        CompletableFuture<Void> due() {
            return due;
        }

        /** Only once it was due. */
        void end() {
            advance();
            thisTick -= beganInTick == tick ? weight : 0;
            lastTick -= beganInTick == tick - 1 ? weight : 0;
            serve();
        }
    }

    private final ProtocolLoop loop;

    /** Bounded by the room that its requests hold in their lanes. */
    private final Queue<Turn> line = new ArrayDeque<>();

    private long tick;
    private long thisTick;
    private long lastTick;
    private boolean watching;

    WorkWindow(ProtocolLoop loop) {
        this.loop = loop;
    }

    Turn enter(long weight, boolean isShared) {
        Turn turn = new Turn(weight);
        advance();
        if (line.isEmpty() && (!isShared || fits(turn))) {
            begin(turn);
            turn.due.complete(null);
        } else {
            line.add(turn);
            serveWhile(isShared ? this::fits : any -> true);
        }
        return turn;
    }

    private boolean fits(Turn turn) {
        return thisTick + lastTick == 0 || thisTick + lastTick + turn.weight <= SIZE;
    }

    private void begin(Turn turn) {
        turn.beganInTick = tick;
        thisTick += turn.weight;
    }

    private void advance() {
        long now = Math.floorDiv(loop.nanos(), TICK.toNanos());
        if (now != tick) {
            lastTick = now == tick + 1 ? thisTick : 0;
            thisTick = 0;
            tick = now;
        }
    }

    private void serve() {
        if (!line.isEmpty()) {
            serveWhile(this::fits);
        }
    }

    private void serveWhile(Predicate<Turn> mayBegin) {
        while (!line.isEmpty() && mayBegin.test(line.element())) {
            Turn next = line.remove();
            begin(next);
            // Not on this stack: a request that fails at once would nest one call for each that waits.
            loop.execute(() -> next.due.complete(null));
        }
        if (!line.isEmpty() && !watching) {
            watching = true;
            loop.after(TICK, () -> {
                watching = false;
                advance();
                serve();
            });
        }
    }
}
