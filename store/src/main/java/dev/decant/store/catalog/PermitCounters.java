package dev.decant.store.catalog;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.store.call.Handlers;
import dev.decant.store.call.PermitCalls;
import dev.decant.store.call.PermitCalls.Draw;
import dev.decant.store.call.PermitCalls.Drawn;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What is left of each token's rate. It is only in memory: a counter that is forgotten gives its token one more second's worth. */
public final class PermitCounters {
    private static final int MOST = 8192;
    private static final double NANOS = 1e9;

    /** @param permits below zero after a large request */
    private record Left(double permits, long nanos) {}

    private final ProtocolLoop loop;

    /** The least recently used first. */
    private final Map<String, Left> byToken = new LinkedHashMap<>(16, 0.75f, true);

    public PermitCounters(ProtocolLoop loop) {
        this.loop = loop;
    }

    public void serve(Handlers handlers) {
        handlers.on(PermitCalls.DRAW, (site, draw) -> draw(draw));
    }

    public CompletableFuture<Drawn> draw(Draw draw) {
        return draw(draw, 1);
    }

    /** For one of so many counters that share the rate evenly. */
    CompletableFuture<Drawn> draw(Draw draw, int counters) {
        long now = loop.nanos();
        double rate = (double) draw.rate() / counters;
        double most = Math.max(1, rate);
        Left last = byToken.getOrDefault(draw.token(), new Left(most, now));
        double earned = rate * (now - last.nanos) / NANOS;
        double left = Math.min(most, last.permits + earned + draw.returned()) - draw.owed();
        long given = left < 1 ? 0 : Math.max(draw.needed(), Math.min((long) left, draw.needed() + draw.wanted()));
        left -= given;
        byToken.put(draw.token(), new Left(left, now));
        if (byToken.size() > MOST) {
            byToken.remove(byToken.keySet().iterator().next());
        }
        return CompletableFuture.completedFuture(
                new Drawn(given, left < 1 ? (long) Math.ceil((1 - left) * NANOS / rate) : 0));
    }
}
