package dev.decant.operations.feeds;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Shard;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The shards whose rows a feed has failed to read, so that not every call waits out a timeout before its detour. */
final class FailingShards {
    private static final int MOST = 4096;
    private static final Duration PATIENCE = Duration.ofMillis(250);

    private final ProtocolLoop loop;
    private final Map<Shard, Throwable> failures = new HashMap<>();
    private final Map<Shard, CompletableFuture<Void>> probes = new HashMap<>();

    FailingShards(ProtocolLoop loop) {
        this.loop = loop;
    }

    void note(Shard shard, Throwable failure) {
        if (failures.size() >= MOST) {
            failures.clear();
        }
        failures.put(shard, failure);
    }

    /** It fails as the shard last did, unless a probe soon succeeds. All callers share one. */
    CompletableFuture<Void> requireMended(Shard shard, Supplier<CompletableFuture<?>> probe) {
        Throwable last = failures.get(shard);
        if (last == null) {
            return Async.done();
        }
        CompletableFuture<Void> verdict = new CompletableFuture<>();
        CompletableFuture<Void> underWay = probes.putIfAbsent(shard, verdict);
        if (underWay != null) {
            return underWay;
        }
        loop.after(PATIENCE, () -> verdict.completeExceptionally(last));
        Async.whenEnded(Async.call(() -> probe.get().thenRun(() -> failures.remove(shard))), (read, failure) -> {
            probes.remove(shard);
            if (failure == null) {
                verdict.complete(null);
            } else {
                verdict.completeExceptionally(failure);
            }
        });
        return verdict;
    }
}
