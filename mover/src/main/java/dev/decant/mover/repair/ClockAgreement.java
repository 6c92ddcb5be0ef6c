package dev.decant.mover.repair;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.port.Ports;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** On Cassandra: the times that the sites' repairs have published, by their clocks. */
record ClockAgreement(Ports ports, Settings settings, SiteClock clock) implements Agreement {
    @Override
    public CompletableFuture<Map<String, RepairWatermark>> ofAllSites(Optional<Instant> askedAt) {
        List<String> remaining = settings.sites();
        return RepairWatermark.unspread(ports, settings.retiredSites())
                .thenCompose(unspread -> watermarks(
                        Stream.concat(remaining.stream(), unspread.stream()).toList(), askedAt));
    }

    @Override
    public CompletableFuture<Map<String, RepairWatermark>> ofSite(String site, Optional<Instant> askedAt) {
        return watermarks(List.of(site), askedAt);
    }

    private CompletableFuture<Map<String, RepairWatermark>> watermarks(List<String> sites, Optional<Instant> askedAt) {
        long began = ports.loop().nanos();
        // One row has both the site's time and its setbacks, so neither shows before the other.
        return clock.latest()
                .thenCompose(latest -> RepairWatermark.load(ports, settings, sites, latest.setbackOf(settings.site()))
                        .thenApply(all -> {
                            long latestByNow = latest.micros() + (ports.loop().nanos() - began) / 1000;
                            long behind = askedAt.map(it -> Math.max(0, latest.micros() - 1000 * it.toEpochMilli()))
                                    .orElse(0L);
                            Map<String, RepairWatermark> shown = new TreeMap<>();
                            all.forEach((placement, parts) -> shown.put(
                                    placement,
                                    RepairWatermark.ofAll(parts.stream().map(it -> it.shown(latestByNow, behind)))));
                            return shown;
                        }));
    }

    @Override
    public CompletableFuture<Boolean> hasBacklog() {
        return RepairWatermark.load(ports, settings, List.of(settings.site()), 0)
                .thenApply(parts -> parts.values().stream()
                        .flatMap(List::stream)
                        .flatMap(part -> part.waitingFor().stream())
                        .anyMatch(reason -> reason.contains(RepairWatermark.BACKLOG)));
    }
}
