package dev.decant.client;

import java.util.List;
import java.util.Locale;

/**
 * One of the busiest tables or tokens: an estimate over all sites, for about the last 15 seconds.
 *
 * @param requestsPerSecond each op of a batch counts
 * @param bytesPerSecond sent and received
 * @param refusedPerSecond a token's requests that got a 429
 */
public record Busiest(String name, double requestsPerSecond, double bytesPerSecond, double refusedPerSecond) {
    /** What to rank by. */
    public enum By {
        REQUESTS,
        BYTES
    }

    private record Top(List<Busiest> top) {}

    static Call<List<Busiest>> of(Transport transport, String kind, By by, int limit) {
        Request request = Request.get("top", kind)
                .query("by", by.name().toLowerCase(Locale.ROOT))
                .query("limit", limit);
        return transport.call(request, Top.class).map(Top::top);
    }
}
