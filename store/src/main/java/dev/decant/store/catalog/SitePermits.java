package dev.decant.store.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.lease.HeartbeatTable;
import dev.decant.protocol.lease.ServerRegistry;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.call.PermitCalls;
import dev.decant.store.call.PermitCalls.Draw;
import dev.decant.store.call.PermitCalls.Drawn;
import dev.decant.store.format.Holder;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Draws from the one counter that a token has in this site. That is at the first replica of a ballot group, or at the next while that does
 * not answer. If none can be asked, or the format level has no counters yet, each of the site's servers allows an even share.
 */
public final class SitePermits {
    private static final Duration PATIENCE = Duration.ofMillis(250);
    private static final Duration AVOIDED_FOR = Duration.ofSeconds(10);

    private static final Duration COUNT_EVERY = Duration.ofSeconds(15);
    private static final int PAGE_LINES = 1000;

    private final StoreClient store;
    private final PermitCounters own;

    /** The nodes that have been late, and since when. */
    private final Map<String, Long> avoided = new HashMap<>();

    private int servers = 1;
    private long countAgainAt;

    public SitePermits(StoreClient store) {
        this.store = store;
        this.countAgainAt = store.loop().nanos();
        this.own = new PermitCounters(store.loop());
    }

    /** It neither fails, nor takes long. */
    public CompletableFuture<Drawn> draw(Draw draw) {
        countServersIfDue();
        if (!store.level().hasReached(FormatLevel.V6)) {
            return own.draw(draw, servers);
        }
        return patiently(keepersOf(draw.token()), () -> {})
                .thenCompose(keepers -> askInTurn(keepers.orElse(List.of()), draw));
    }

    /** While tokens with a rate are in use, so that the number is known when the counter is away. */
    private void countServersIfDue() {
        if (store.loop().nanos() - countAgainAt >= 0) {
            countAgainAt = store.loop().nanos() + COUNT_EVERY.toNanos();
            Async.detach(MetadataReads.all(store.metadata()::read, ServerRegistry.PARTITION, PAGE_LINES)
                    .thenAccept(runs -> servers = (int) Math.max(
                            1,
                            runs.stream()
                                    .map(it -> HeartbeatTable.nameOf(it.key()))
                                    .distinct()
                                    .count())));
        }
    }

    /** A node that fails at once is asked again each time, so that all servers return to it together. */
    private CompletableFuture<Drawn> askInTurn(List<Holder> keepers, Draw draw) {
        if (keepers.isEmpty()) {
            return own.draw(draw, servers);
        }
        Holder first = keepers.get(0);
        return patiently(
                        store.quorums()
                                .peers()
                                .call(
                                        first,
                                        PermitCalls.DRAW,
                                        draw,
                                        store.limits().callTimeout()),
                        () -> avoided.put(first.node().name(), store.loop().nanos()))
                .thenCompose(answer -> answer.map(it -> completedFuture(it.body()))
                        .orElseGet(() -> askInTurn(keepers.subList(1, keepers.size()), draw)));
    }

    /** Empty if the call fails or is late. */
    private <T> CompletableFuture<Optional<T>> patiently(CompletableFuture<T> call, Runnable ifLate) {
        CompletableFuture<Optional<T>> answer = call.thenApply(Optional::of).exceptionally(failed -> Optional.empty());
        if (!answer.isDone()) {
            store.loop().after(PATIENCE, () -> {
                if (!answer.isDone()) {
                    ifLate.run();
                    answer.complete(Optional.empty());
                }
            });
        }
        return answer;
    }

    private CompletableFuture<List<Holder>> keepersOf(String token) {
        String site = store.access().site();
        avoided.values().removeIf(since -> store.loop().nanos() - since > AVOIDED_FOR.toNanos());
        return store.charters()
                .get()
                .thenCompose(charter -> {
                    List<Long> groups = charter.ballotGroupsOf(site);
                    return store.quorums()
                            .groups()
                            .group(groups.get(Math.floorMod(Key.of(token).hash(), groups.size())));
                })
                .thenApply(group -> group.candidatesIn(site).stream()
                        .filter(it -> !avoided.containsKey(it.node().name()))
                        .toList());
    }
}
