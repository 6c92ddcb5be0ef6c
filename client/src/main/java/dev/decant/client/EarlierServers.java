package dev.decant.client;

import static java.util.Objects.requireNonNullElse;

import java.util.concurrent.CompletableFuture;

/** Servers of earlier releases refuse a query parameter that they do not know. */
final class EarlierServers {
    private EarlierServers() {}

    static <T> Call<T> orElse(Call<T> call, Call<T> without) {
        return () -> Chain.recover(
                call.async(),
                failure -> requireNonNullElse(failure.getCause(), failure) instanceof DecantException.Refused refused
                                && refused.code().equals("invalid-query")
                        ? without.async()
                        : CompletableFuture.failedFuture(failure));
    }
}
