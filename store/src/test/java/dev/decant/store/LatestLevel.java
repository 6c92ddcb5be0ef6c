package dev.decant.store;

import dev.decant.protocol.level.ClusterLevel;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.support.Async;
import java.util.concurrent.CompletableFuture;

/** The level of a cluster that this release has founded, for tests that have no catalog. */
public final class LatestLevel implements ClusterLevel {
    @Override
    public FormatLevel heard() {
        return FormatLevel.LATEST;
    }

    @Override
    public CompletableFuture<FormatLevel> read() {
        return CompletableFuture.completedFuture(heard());
    }

    @Override
    public CompletableFuture<Void> require(FormatLevel level, String what) {
        return Async.done();
    }
}
