package dev.decant.server.monitoring;

import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.support.Async;
import dev.decant.server.json.Json;
import dev.decant.server.monitoring.SiteReports.Process;
import dev.decant.store.catalog.StoreClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out which releases another site's processes run, while its report does not say. Release 0.6.0 could not read a report that
 * did, and it is during a rolling restart that an operator most wants to know.
 */
public record FarReleases(StoreClient store) {
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** The processes stay as they are if their site does not answer soon. */
    public CompletableFuture<List<Process>> addTo(String site, List<Process> processes) {
        if (processes.stream().allMatch(it -> it.release() != null)) {
            return CompletableFuture.completedFuture(processes);
        }
        CompletableFuture<Map<String, String>> found = new CompletableFuture<>();
        store.loop().after(PATIENCE, () -> found.complete(Map.of()));
        Async.whenEnded(
                store.catalogOf(site).read(ProcessHealth.PARTITION, "", SiteReports.MOST_HEALTH_ROWS),
                (rows, failure) -> found.complete(rows == null ? Map.of() : byName(rows)));
        return found.thenApply(releases -> processes.stream()
                .map(it -> it.withRelease(releases.get(it.name())))
                .toList());
    }

    /** Of a process that was restarted, the run that wrote last. */
    private static Map<String, String> byName(List<MetadataRow> rows) {
        Map<String, Long> latest = new HashMap<>();
        Map<String, String> releases = new HashMap<>();
        for (MetadataRow row : rows) {
            Json.readStored(row.value(), ProcessHealth.Beat.class).ifPresent(beat -> {
                if (latest.merge(beat.who().name(), beat.atMillis(), Math::max) == beat.atMillis()) {
                    releases.put(beat.who().name(), ProcessHealth.releaseOf(row.key()));
                }
            });
        }
        return releases;
    }
}
