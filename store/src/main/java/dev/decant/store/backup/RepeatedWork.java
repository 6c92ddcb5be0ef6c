package dev.decant.store.backup;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * The work behind {@link BackupCalls}. A request with a new id begins it, and its repeats wait for it. So after a restart the next repeat
 * just begins it again, and work that nobody asks about any more is given up.
 */
final class RepeatedWork<T> {
    private static final int MOST_OPEN = 4096;

    private final class Open {
        CompletableFuture<T> result = new CompletableFuture<>();
        CompletableFuture<Void> waiter = Async.done();
        long askedAt = loop.nanos();

        boolean isWanted() {
            return loop.nanos() - askedAt < patience.toNanos();
        }
    }

    private final ProtocolLoop loop;
    private final Duration answerWithin;
    private final Duration patience;
    private final Map<Long, Open> open = new HashMap<>();

    RepeatedWork(ProtocolLoop loop, StoreLimits limits) {
        this.loop = loop;
        this.answerWithin = limits.callTimeout().dividedBy(5);
        this.patience = limits.callTimeout().multipliedBy(4);
    }

    /** @param work is told whether anybody still asks about it */
    CompletableFuture<Optional<T>> ask(long id, Function<BooleanSupplier, CompletableFuture<T>> work) {
        Open asked = open.containsKey(id) ? open.get(id) : begin(id, work);
        asked.askedAt = loop.nanos();
        asked.waiter = asked.result.isDone() ? Async.done() : Async.sleep(loop, answerWithin);
        return asked.waiter.thenCompose(woken -> {
            if (!asked.result.isDone()) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            open.remove(id, asked);
            return asked.result.thenApply(Optional::of);
        });
    }

    private Open begin(long id, Function<BooleanSupplier, CompletableFuture<T>> work) {
        if (open.size() >= MOST_OPEN) {
            throw new Unavailable("it has too much work for backups under way");
        }
        Open begun = new Open();
        open.put(id, begun);
        begun.result = Async.call(() -> work.apply(begun::isWanted));
        Async.whenEnded(begun.result, (result, failure) -> {
            begun.waiter.complete(null);
            loop.after(patience, () -> open.remove(id, begun));
        });
        return begun;
    }
}
