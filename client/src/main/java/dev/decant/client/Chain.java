package dev.decant.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Composes futures so that ending the last, by a cancel or a timeout, cancels the step under way and starts no other.
 * The JDK's own methods would go on unseen, and a write that began then could undo the caller's next.
 */
final class Chain<V> extends CompletableFuture<V> {
    private volatile CompletableFuture<?> step;
    private volatile boolean isEnding;

    private Chain(CompletableFuture<?> first) {
        step = first;
    }

    static <T, R> CompletableFuture<R> then(CompletableFuture<T> first, Function<T, CompletableFuture<R>> next) {
        return after(first, (answer, failure) -> failure == null ? next.apply(answer) : failedFuture(failure));
    }

    static <T> CompletableFuture<T> recover(
            CompletableFuture<T> first, Function<Throwable, CompletableFuture<T>> next) {
        return after(first, (answer, failure) -> failure == null ? completedFuture(answer) : next.apply(failure));
    }

    static <T, R> CompletableFuture<R> after(
            CompletableFuture<T> first, BiFunction<T, Throwable, CompletableFuture<R>> next) {
        var last = new Chain<R>(first);
        // Whatever fails here ends the last step.
        var unused = first.handle(
                        (answer, failure) -> last.isEnding ? last : last.goOnWith(next.apply(answer, failure)))
                .thenCompose(Function.identity())
                .whenComplete(last::finish);
        return last;
    }

    private CompletableFuture<V> goOnWith(CompletableFuture<V> next) {
        step = next;
        if (isEnding) {
            next.cancel(true);
        }
        return next;
    }

    private void finish(V answer, @Nullable Throwable failure) {
        if (failure == null) {
            super.complete(answer);
        } else if (!isEnding) {
            super.completeExceptionally(failure);
        }
    }

    /** Before this future completes: a callback of it would run only after the caller's own, which may take long. */
    private void stop() {
        isEnding = true;
        step.cancel(true);
    }

    @Override
    public boolean cancel(boolean interrupt) {
        stop();
        return super.cancel(interrupt);
    }

    @Override
    public boolean complete(V answer) {
        stop();
        return super.complete(answer);
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
        stop();
        return super.completeExceptionally(failure);
    }
}
