package dev.decant.mover.catalog;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Fills end one by one, each when the nodes' budgets have let it. The moves whose fills end at about the same time wait for each other
 * here, before clients need their targets. They then take all later steps together, and share those steps' calls, syncs and handshakes.
 * Nothing else binds them: one that fails, or is paused or cancelled, just drops out.
 */
public final class Cohorts {

    private final ProtocolLoop loop;
    private final Supplier<Duration> gathering;
    private CompletableFuture<Void> next = Async.done();

    /** @param gathering how long the first of a cohort waits for others */
    public Cohorts(ProtocolLoop loop, Supplier<Duration> gathering) {
        this.loop = loop;
        this.gathering = gathering;
    }

    /** Done when the next cohort sets off. */
    public CompletableFuture<Void> next() {
        if (next.isDone() && !gathering.get().isZero()) {
            next = Async.sleep(loop, gathering.get());
        }
        return next;
    }
}
