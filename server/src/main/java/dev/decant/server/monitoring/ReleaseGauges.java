package dev.decant.server.monitoring;

import dev.decant.protocol.level.ClusterLevel;
import dev.decant.protocol.level.Release;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;

/** What every kind of process shows of its release, so that a rolling restart can be watched. */
public final class ReleaseGauges {
    private ReleaseGauges() {}

    public static void register(MeterRegistry meters, ClusterLevel level) {
        Gauge.builder("decant.release", () -> 1)
                .description("Always 1. Its label names the release that this process runs")
                .tag("release", Release.THIS.name())
                .register(meters);
        Gauge.builder("decant.format.level", () -> level.heard().code())
                .description("The cluster's format level, as this process has heard it")
                .register(meters);
    }
}
