package dev.decant.client;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** All that is not a client's request: moves,  compaction and reclaiming. */
public final class Background {
    /**
     * For every site. Null leaves one unset.
     *
     * @param finishWithin sets the least rate to what the running batches need
     */
    public record Wanted(
            @Nullable Long minBytesPerSecond,
            @Nullable Long maxBytesPerSecond,
            @Nullable Long nodeSharePercent,
            @Nullable Duration finishWithin) {}

    /** @param heldForMillis what is left of the answering site's hold */
    public record State(
            @Nullable Long minBytesPerSecond,
            @Nullable Long maxBytesPerSecond,
            @Nullable Long nodeSharePercent,
            long heldForMillis) {}

    private final Transport transport;

    Background(Transport transport) {
        this.transport = transport;
    }

    public Call<State> get() {
        return transport.call(Request.get("background"), State.class);
    }

    /** Replaces all the limits. */
    public Call<State> set(Wanted limits) {
        record Body(
                @Nullable Long minBytesPerSecond,
                @Nullable Long maxBytesPerSecond,
                @Nullable Long nodeSharePercent,
                @Nullable String finishWithin) {}
        Body body = new Body(
                limits.minBytesPerSecond(),
                limits.maxBytesPerSecond(),
                limits.nodeSharePercent(),
                Request.spell(limits.finishWithin()));
        return transport.call(Request.put("background").body(body), State.class);
    }

    /** Stops the answering server's site's background work for at most 10 minutes. Zero ends a hold. */
    public Call<State> hold(Duration length) {
        return transport.call(
                Request.post("background", "hold").body(Map.of("for", requireNonNull(Request.spell(length)))),
                State.class);
    }
}
