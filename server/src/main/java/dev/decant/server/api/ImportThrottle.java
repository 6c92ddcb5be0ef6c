package dev.decant.server.api;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.server.http.Problem;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Slows imports while this site's writes are far ahead of their replication. It never stops them, since the movers that
 * said so may have died, and it leaves all other writes alone, since the site may be cut off.
 */
public final class ImportThrottle {
    /** A batch with so many writes is part of an import. */
    private static final int IMPORT_WRITES = 100;

    private static final int WRITES_A_SECOND = 1_000;

    /** Each keeps its place among the server's batches and scans. */
    private static final int MOST_WAITING = 8;

    private static final Duration ASK_EVERY = Duration.ofSeconds(2);

    private final ProtocolLoop loop;
    private final Supplier<CompletableFuture<Boolean>> backlog;

    private boolean hasBacklog;
    private long askAt;
    private long nextTurn;
    private int waiting;

    public ImportThrottle(ProtocolLoop loop, Supplier<CompletableFuture<Boolean>> backlog) {
        this.loop = loop;
        this.backlog = backlog;
        this.askAt = loop.nanos();
        this.nextTurn = askAt;
    }

    /** Done when a batch with so many writes may run. */
    CompletableFuture<Void> admit(long writes) {
        long now = loop.nanos();
        if (writes >= IMPORT_WRITES && now - askAt >= 0) {
            askAt = now + ASK_EVERY.toNanos();
            backlog.get().thenAccept(answer -> hasBacklog = answer);
        }
        if (writes < IMPORT_WRITES || !hasBacklog) {
            return Async.done();
        }
        if (waiting == MOST_WAITING) {
            throw Problem.overloaded("imported documents that the other sites have yet to get");
        }
        long wait = Math.max(0, nextTurn - now);
        nextTurn = now + wait + Duration.ofSeconds(writes).toNanos() / WRITES_A_SECOND;
        waiting++;
        return Async.sleep(loop, Duration.ofNanos(wait)).thenRun(() -> waiting--);
    }
}
