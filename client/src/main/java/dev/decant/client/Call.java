package dev.decant.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/** A request that has not been sent yet. Either way of sending it fails with a {@link DecantException}. */
@FunctionalInterface
public interface Call<T> {
    /** Sends the request and returns at once. */
    CompletableFuture<T> async();

    /** Sends the request and waits for the answer. */
    default T execute() {
        try {
            return async().get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new DecantException.Unanswered("interrupted while waiting for an answer", true, e);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }

    /** This call, and then the one that its answer leads to. */
    default <R> Call<R> flatMap(Function<? super T, Call<R>> next) {
        return () -> async().thenCompose(answer -> next.apply(answer).async());
    }

    default <R> Call<R> map(Function<? super T, ? extends R> mapper) {
        return () -> async().thenApply(mapper);
    }
}
