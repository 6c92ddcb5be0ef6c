package dev.decant.server.api;

import dev.decant.protocol.port.ProtocolLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Parses a large body on another thread: a row of them on the loop would delay every small call, and the lease. */
public record BodyParser(ProtocolLoop loop, Executor aside) {
    private static final int ON_THE_LOOP_BYTES = 32 << 10;

    <T> CompletableFuture<T> parse(byte[] body, Function<byte[], T> parse) {
        if (body.length <= ON_THE_LOOP_BYTES) {
            return CompletableFuture.completedFuture(parse.apply(body));
        }
        return CompletableFuture.supplyAsync(() -> parse.apply(body), aside)
                .whenCompleteAsync((parsed, failure) -> {}, loop);
    }
}
