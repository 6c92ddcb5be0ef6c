package dev.decant.store.replica;

import dev.decant.protocol.support.Async;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/** Two joints that {@link CompletableFuture} lacks. */
final class Futures {
    private Futures() {}

    static CompletableFuture<Void> all(Collection<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new));
    }

    /** Ends the second as the first ends, unless something else has ended it by then. */
    static <T> void relay(CompletableFuture<T> from, CompletableFuture<T> to) {
        Async.whenEnded(from, (result, failure) -> {
            if (failure == null) {
                to.complete(result);
            } else {
                to.completeExceptionally(Async.cause(failure));
            }
        });
    }
}
