package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.LogVector;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Those who wait for the replica's vector to cover theirs. While there are any, its streams do without their delays. */
final class Coverage {
    private record Waiter(LogVector wanted, CompletableFuture<Void> covered) {}

    private final Core core;
    private final Runnable onWait;
    private final Set<Waiter> waiting = new LinkedHashSet<>();

    /** @param onWait runs whenever somebody has to wait */
    Coverage(Core core, Runnable onWait) {
        this.core = core;
        this.onWait = onWait;
    }

    boolean isAwaited() {
        return !waiting.isEmpty();
    }

    CompletableFuture<Void> await(LogVector wanted, Duration patience) {
        core.disk().requireOpen();
        if (core.state().vector().covers(wanted)) {
            return Async.done();
        }
        if (waiting.size() >= core.limits().coversAtOnce()) {
            throw new Unavailable("too many callers wait for it to catch up");
        }
        CompletableFuture<Void> covered = new CompletableFuture<>();
        Waiter waiter = new Waiter(wanted, covered);
        waiting.add(waiter);
        core.after(patience, () -> {
            if (waiting.remove(waiter)) {
                covered.completeExceptionally(new Unavailable("it has not yet received all that other replicas have"));
            }
        });
        core.queue().hurry();
        onWait.run();
        return covered;
    }

    void vectorHasGrown() {
        if (isAwaited()) {
            take(core.state().vector()::covers).forEach(it -> it.covered.complete(null));
        }
    }

    void close() {
        take(wanted -> true).forEach(it -> it.covered.completeExceptionally(GuardedDisk.closed()));
    }

    private List<Waiter> take(Predicate<LogVector> isOver) {
        List<Waiter> over =
                waiting.stream().filter(it -> isOver.test(it.wanted)).toList();
        over.forEach(waiting::remove);
        return over;
    }
}
