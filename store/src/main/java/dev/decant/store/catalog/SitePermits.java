package dev.decant.store.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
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
 * not answer. If none can be asked, the process goes by a counter of its own, as it is worse to refuse a client within its rate than to
 * serve one beyond it.
 */
public final class SitePermits {
    private static final Duration PATIENCE = Duration.ofMillis(250);
    private static final Duration AVOIDED_FOR = Duration.ofSeconds(10);

    private final StoreClient store;
    private final PermitCounters own;

    /** By node, since when. */
    private final Map<String, Long> avoided = new HashMap<>();

    public SitePermits(StoreClient store) {
        this.store = store;
        this.own = new PermitCounters(store.loop());
    }

    /** It neither fails, nor takes long. */
    public CompletableFuture<Drawn> draw(Draw draw) {
        if (!store.level().hasReached(FormatLevel.V6)) {
            return own.draw(draw);
        }
        CompletableFuture<Optional<Holder>> keeper = keeperOf(draw.token()).exceptionally(unknown -> Optional.empty());
        return keeper.thenCompose(
                        found -> found.map(it -> ask(it, draw)).orElseGet(() -> completedFuture(Optional.empty())))
                .applyToEither(Async.sleep(store.loop(), PATIENCE).thenApply(late -> Optional.empty()), first -> first)
                .thenCompose(answer -> answer.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> {
                            keeper.getNow(Optional.empty())
                                    .ifPresent(it -> avoided.put(
                                            it.node().name(), store.loop().nanos()));
                            return own.draw(draw);
                        }));
    }

    private CompletableFuture<Optional<Drawn>> ask(Holder keeper, Draw draw) {
        return store.quorums()
                .peers()
                .call(keeper, PermitCalls.DRAW, draw, store.limits().callTimeout())
                .handle((answer, failure) -> failure == null ? Optional.of(answer.body()) : Optional.empty());
    }

    private CompletableFuture<Optional<Holder>> keeperOf(String token) {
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
                        .findFirst());
    }
}
