package dev.decant.protocol.support;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Lets so many calls run at once, and the others in the order they came. Its callers bound how many may wait. */
public final class ConcurrencyLimiter {
    private final IntSupplier width;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int running;
    private boolean opening;

    public ConcurrencyLimiter(IntSupplier width) {
        this.width = width;
    }

    public <T> CompletableFuture<T> pass(Supplier<CompletableFuture<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        waiting.add(() -> Async.whenEnded(Async.call(call), (value, failure) -> {
            running--;
            open();
            if (failure == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(failure);
            }
        }));
        open();
        return result;
    }

    private void open() {
        if (opening) {
            return;
        }
        opening = true;
        while (running < width.getAsInt() && !waiting.isEmpty()) {
            running++;
            waiting.remove().run();
        }
        opening = false;
    }
}
