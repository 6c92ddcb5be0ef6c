package dev.decant.storage;

import dev.decant.server.access.Grant;
import dev.decant.server.access.Tokens;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Says whether a token's secret may read a node's metrics: as on a server, any valid one without a prefix. */
interface MetricsGate {
    CompletableFuture<Boolean> admits(String secret);

    /** @param loop the one that the tokens belong to */
    static MetricsGate of(Tokens tokens, Executor loop) {
        return secret -> CompletableFuture.supplyAsync(() -> tokens.check(secret), loop)
                .thenCompose(checked -> checked)
                .thenApply(grant -> grant.filter(Grant::coversAllTables).isPresent());
    }
}
