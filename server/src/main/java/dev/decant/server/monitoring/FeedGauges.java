package dev.decant.server.monitoring;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.Map;

/** The metrics of a site's feeds, which each of its movers exports. */
public final class FeedGauges {
    private final MultiGauge lag;

    public FeedGauges(MeterRegistry meters) {
        lag = SiteGauges.gauge(meters, "feed.lag.seconds", "The age of the oldest write that a feed has not passed");
    }

    public void show(Map<String, Duration> lags) {
        lag.register(
                lags.entrySet().stream()
                        .map(it -> MultiGauge.Row.of(
                                Tags.of("feed", it.getKey()), it.getValue().toSeconds()))
                        .toList(),
                true);
    }
}
