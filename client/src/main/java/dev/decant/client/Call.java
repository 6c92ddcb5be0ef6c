package dev.decant.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;

/** A request that has not been sent yet. Either way of sending it fails with a {@link DecantException}. */
@FunctionalInterface
public interface Call<T> {
    /** Sends the request and returns at once. Once this very future is cancelled or timed out, nothing more is sent. */
    CompletableFuture<T> async();

    /** Sends the request and waits for the answer. After an interrupt nothing more is sent. */
    default T execute() {
        CompletableFuture<T> answer = async();
        try {
            return answer.get();
        } catch (InterruptedException e) {
            answer.cancel(true);
            Thread.currentThread().interrupt();
            throw new DecantException.Unanswered("interrupted while waiting for an answer", true, e);
        } catch (RejectedExecutionException e) {
            answer.cancel(true);
            throw new DecantException.Unanswered("too many callbacks of the JDK's common pool are waiting", true, e);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        }
    }

    /** This call, and then the one that its answer leads to. */
    default <R> Call<R> flatMap(Function<? super T, Call<R>> next) {
        return () -> Chain.then(async(), answer -> next.apply(answer).async());
    }

    default <R> Call<R> map(Function<? super T, ? extends R> mapper) {
        return () -> Chain.then(async(), answer -> CompletableFuture.completedFuture(mapper.apply(answer)));
    }
}
