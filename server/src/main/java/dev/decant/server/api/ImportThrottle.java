package dev.decant.server.api;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.server.http.Problem;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Slows imports while this site's writes are far ahead of their replication. It never stops them, since the movers that
 * said so may have died. Large batches share one line. Small ones have a line for each token, with a second's writes to
 * spare, so only a token that writes much is slowed. Single writes are left alone.
 */
public final class ImportThrottle {
    /** A batch with so many writes is part of an import. */
    private static final int IMPORT_WRITES = 100;

    private static final int WRITES_A_SECOND = 1_000;

    /** A batch counts as at least one write for so many of its bytes. */
    private static final int BYTES_A_WRITE = 4 << 10;

    /** Each keeps its place among the server's batches and scans. */
    private static final int MOST_WAITING = 8;

    private static final Duration LONGEST_WAIT = Duration.ofSeconds(8);
    private static final Duration TO_SPARE = Duration.ofSeconds(1);
    private static final Duration ASK_EVERY = Duration.ofSeconds(2);

    private static final class Line {
        long nextTurn;
        int waiting;

        Line(long now) {
            nextTurn = now;
        }
    }

    private final ProtocolLoop loop;
    private final Supplier<CompletableFuture<Boolean>> backlog;
    private final Line large;
    private final Map<String, Line> smallByToken = new HashMap<>();

    private boolean hasBacklog;
    private long askAt;

    public ImportThrottle(ProtocolLoop loop, Supplier<CompletableFuture<Boolean>> backlog) {
        this.loop = loop;
        this.backlog = backlog;
        this.askAt = loop.nanos();
        this.large = new Line(askAt);
    }

    /** Done when a batch with so many writes and bytes may run. */
    CompletableFuture<Void> admit(String token, long writes, long bytes) {
        long now = loop.nanos();
        if (writes > 0 && now - askAt >= 0) {
            askAt = now + ASK_EVERY.toNanos();
            smallByToken.values().removeIf(it -> it.waiting == 0 && now - it.nextTurn > 0);
            Async.detach(backlog.get().thenAccept(answer -> hasBacklog = answer));
        }
        if (writes == 0 || !hasBacklog) {
            return Async.done();
        }
        boolean isSmall = writes < IMPORT_WRITES;
        Line line = isSmall ? smallByToken.computeIfAbsent(token, first -> new Line(now)) : large;
        long ahead = Math.max(0, line.nextTurn - now);
        long wait = isSmall ? Math.max(0, ahead - TO_SPARE.toNanos()) : ahead;
        if (line.waiting == MOST_WAITING || wait > LONGEST_WAIT.toNanos()) {
            throw Problem.overloaded("imported documents that the other sites have yet to get");
        }
        line.nextTurn = now
                + ahead
                + Duration.ofSeconds(Math.max(writes, bytes / BYTES_A_WRITE)).toNanos() / WRITES_A_SECOND;
        if (isSmall && wait == 0) {
            return Async.done();
        }
        line.waiting++;
        return Async.sleep(loop, Duration.ofNanos(wait)).thenRun(() -> line.waiting--);
    }
}
