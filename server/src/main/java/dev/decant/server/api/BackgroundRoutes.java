package dev.decant.server.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.decant.mover.pacing.BackgroundControl;
import dev.decant.mover.pacing.BackgroundLimits;
import dev.decant.operations.batch.BatchCommands;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Reply;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Holding and limiting all that is not a client's request. */
public record BackgroundRoutes(BackgroundControl control, BatchCommands batches) implements RouteGroup {
    private static final Duration LONGEST_HOLD = Duration.ofMinutes(10);

    record HoldBody(@JsonProperty("for") Duration length) {
        HoldBody {
            require(length != null && length.compareTo(LONGEST_HOLD) <= 0, "\"for\" must be a duration of at most 10m");
        }
    }

    record LimitsBody(
            @Nullable Long minBytesPerSecond,
            @Nullable Long maxBytesPerSecond,
            @Nullable Long nodeSharePercent,
            @Nullable Duration finishWithin) {
        LimitsBody {
            long least = minBytesPerSecond == null ? 1 : minBytesPerSecond;
            require(
                    least >= 1 && (maxBytesPerSecond == null || maxBytesPerSecond >= least),
                    "rates must be at least 1, and the least no more than the greatest");
            require(
                    nodeSharePercent == null || (nodeSharePercent >= 1 && nodeSharePercent <= 100),
                    "nodeSharePercent must be from 1 to 100");
            require(
                    finishWithin == null || (minBytesPerSecond == null && finishWithin.toSeconds() > 0),
                    "finishWithin must be at least 1s, and takes the place of minBytesPerSecond");
        }
    }

    record BackgroundJson(
            @Nullable Long minBytesPerSecond,
            @Nullable Long maxBytesPerSecond,
            @Nullable Long nodeSharePercent,
            long heldForMillis) {}

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/background", Role.READER, call -> control.read().thenApply(read -> state()));
        routes.put("/v1/background", Role.OPERATOR, this::set).actingOnEveryRepeat();
        routes.post("/v1/background/hold", Role.OPERATOR, this::hold).actingOnEveryRepeat();
    }

    private CompletableFuture<Reply> hold(ApiCall call) {
        return control.hold(call.body(HoldBody.class).length()).thenApply(held -> state());
    }

    private CompletableFuture<Reply> set(ApiCall call) {
        LimitsBody body = call.body(LimitsBody.class);
        Optional<Long> most = Optional.ofNullable(body.maxBytesPerSecond());
        Optional<Long> share = Optional.ofNullable(body.nodeSharePercent());
        CompletableFuture<?> set = body.finishWithin() == null
                ? control.set(new BackgroundLimits(Optional.ofNullable(body.minBytesPerSecond()), most, share))
                : batches.rateToFinishWithin(body.finishWithin(), most)
                        .thenCompose(least -> control.set(
                                new BackgroundLimits(Optional.of(least.bytesPerSecond()), most, share),
                                least.batches()));
        return set.thenApply(written -> state());
    }

    private Reply state() {
        BackgroundLimits limits = control.limits();
        return Reply.json(
                200,
                new BackgroundJson(
                        limits.minBytesPerSecond().orElse(null),
                        limits.maxBytesPerSecond().orElse(null),
                        limits.nodeSharePercent().orElse(null),
                        control.heldFor().toMillis()));
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new IllegalArgumentException(rule);
        }
    }
}
