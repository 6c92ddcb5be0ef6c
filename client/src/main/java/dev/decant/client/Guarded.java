package dev.decant.client;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Calls that replace a setting. Every try carries the generation that was read before the first, so a late one undoes no later call. */
final class Guarded {
    private record Seen(long generation) {}

    private Guarded() {}

    static <T> Call<T> call(Transport transport, Request generation, Request change, Class<T> answer) {
        return after(transport, generation, guard -> transport.call(guard.apply(change), answer));
    }

    /** For a change that rests on further reads. Release 0.7.0 has no generations, and answers 404. */
    static <T> Call<T> after(
            Transport transport, Request generation, Function<UnaryOperator<Request>, Call<T>> change) {
        return unlessUnknown(transport.call(generation, Seen.class))
                .flatMap(seen -> change.apply(request -> seen.map(
                                it -> request.header("Decant-Generation", Long.toString(it.generation())))
                        .orElse(request)));
    }

    static <T> Call<Optional<T>> unlessUnknown(Call<T> read) {
        return () -> Chain.recover(
                read.map(Optional::of).async(),
                failure -> (failure instanceof CompletionException ? failure.getCause() : failure)
                                        instanceof DecantException.Refused refused
                                && refused.status() == 404
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }
}
