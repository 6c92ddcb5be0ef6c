package dev.decant.store.replica;

import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.support.Async;
import dev.decant.store.port.Workers;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Runs the work of a replica's loads at their pace, but at once while something urgent waits for them. */
final class LoadPace {
    private final Workers workers;
    private final Set<Runnable> overtakers = new LinkedHashSet<>();
    private int hurries;

    LoadPace(Workers workers) {
        this.workers = workers;
    }

    <T> CompletableFuture<T> at(Optional<WorkPriority> pace, Supplier<T> work) {
        if (pace.isEmpty() || hurries > 0) {
            return workers.now(work);
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        // Paced work cannot be taken back, so whichever comes first does it.
        AtomicBoolean isTaken = new AtomicBoolean();
        boolean[] isOvertaken = {false};
        Runnable overtaker = () -> {
            if (!isTaken.getAndSet(true)) {
                isOvertaken[0] = true;
                Futures.relay(Async.call(() -> workers.now(work)), result);
            }
        };
        CompletableFuture<Optional<T>> paced =
                workers.paced(pace.get(), () -> isTaken.getAndSet(true) ? Optional.empty() : Optional.of(work.get()));
        overtakers.add(overtaker);
        Async.whenEnded(paced, (done, failure) -> {
            overtakers.remove(overtaker);
            if (!isOvertaken[0]) {
                Futures.relay(paced.thenApply(Optional::orElseThrow), result);
            }
        });
        return result;
    }

    void hurryUntil(CompletableFuture<?> end) {
        if (!end.isDone()) {
            hurries++;
            Async.whenEnded(end, (ended, failure) -> hurries--);
            List.copyOf(overtakers).forEach(Runnable::run);
        }
    }
}
