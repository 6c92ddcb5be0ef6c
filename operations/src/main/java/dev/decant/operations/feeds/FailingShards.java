package dev.decant.operations.feeds;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Shard;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The shards whose rows a feed has failed to read, so that not every call waits out a timeout before its detour. */
final class FailingShards {
    private static final int MOST = 4096;
    private static final Duration PATIENCE = Duration.ofMillis(250);
    private static final int PROBES_AT_ONCE = 16;

    private record Failure(Throwable cause, Supplier<CompletableFuture<?>> probe) {}

    private final ProtocolLoop loop;

    /** Those that were probed last come last. */
    private final Map<Shard, Failure> failures = new LinkedHashMap<>(16, 0.75f, true);

    private final Map<Shard, CompletableFuture<Void>> probes = new HashMap<>();

    FailingShards(ProtocolLoop loop) {
        this.loop = loop;
    }

    void note(Shard shard, Throwable failure, Supplier<CompletableFuture<?>> probe) {
        if (failures.size() >= MOST) {
            failures.remove(failures.keySet().iterator().next());
        }
        failures.put(shard, new Failure(failure, probe));
    }

    /** Those of a group's storages that are not worth reading yet, and why. After a few probes that fail, the rest wait for a later call. */
    CompletableFuture<Map<String, Throwable>> among(long group, Set<String> storages) {
        Map<String, Throwable> failing = new TreeMap<>();
        if (storages.isEmpty()) {
            return CompletableFuture.completedFuture(failing);
        }
        return Async.forEach(
                        failures.entrySet().stream()
                                .filter(it -> it.getKey().group() == group
                                        && storages.contains(it.getKey().storage()))
                                .map(Map.Entry::copyOf)
                                .toList(),
                        PROBES_AT_ONCE,
                        it -> (failing.size() < PROBES_AT_ONCE
                                                && !failing.containsKey(
                                                        it.getKey().storage())
                                        ? requireMended(it.getKey(), it.getValue().probe)
                                        : CompletableFuture.failedFuture(it.getValue().cause))
                                .handle((mended, failure) -> failure == null
                                        ? null
                                        : failing.put(it.getKey().storage(), Async.cause(failure))))
                .thenApply(probed -> failing);
    }

    /** It fails as the shard last did, unless a probe soon succeeds. All callers share one. */
    CompletableFuture<Void> requireMended(Shard shard, Supplier<CompletableFuture<?>> probe) {
        Failure last = failures.get(shard);
        if (last == null) {
            return Async.done();
        }
        CompletableFuture<Void> verdict = new CompletableFuture<>();
        CompletableFuture<Void> underWay = probes.putIfAbsent(shard, verdict);
        if (underWay != null) {
            return underWay;
        }
        loop.after(PATIENCE, () -> verdict.completeExceptionally(last.cause));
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
