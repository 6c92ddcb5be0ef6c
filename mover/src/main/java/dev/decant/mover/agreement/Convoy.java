package dev.decant.mover.agreement;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps rounds in step, so that they share their calls. Each waits at a stop for the others that are under way, but only for
 * a moment, so one that is stuck holds up none for long.
 */
final class Convoy {
    private static final class Stop {
        final CompletableFuture<Void> left = new CompletableFuture<>();
        final Map<Object, CompletableFuture<Void>> steps = new HashMap<>();
        int waiting;
    }

    private final ProtocolLoop loop;
    private final Duration patience;
    private Stop stop = new Stop();
    private int underWay;

    Convoy(ProtocolLoop loop, Duration patience) {
        this.loop = loop;
        this.patience = patience;
    }

    boolean isAtRest() {
        return underWay == 0;
    }

    <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> round) {
        underWay++;
        return Async.call(round).whenComplete((result, failure) -> underWay--);
    }

    /** The step begins after this call, once for all who wait with an equal key. */
    CompletableFuture<Void> share(Object key, Supplier<CompletableFuture<Void>> step) {
        Stop at = stop;
        CompletableFuture<Void> done = at.steps.computeIfAbsent(key, first -> at.left.thenCompose(now -> step.get()));
        if (++at.waiting >= underWay) {
            leave(at);
        } else if (at.waiting == 1) {
            loop.after(patience, () -> leave(at));
        }
        return done;
    }

    private void leave(Stop at) {
        if (at.equals(stop)) {
            stop = new Stop();
            at.left.complete(null);
        }
    }
}
