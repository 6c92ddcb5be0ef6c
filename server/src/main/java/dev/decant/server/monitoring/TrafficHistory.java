package dev.decant.server.monitoring;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.server.json.Json;
import dev.decant.server.monitoring.SiteReports.Report;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The last ten minutes' traffic, in a ring of rows that are overwritten. More history is Prometheus's job. */
public record TrafficHistory(Ports ports) {
    private static final MetadataPartition PARTITION = MetadataPartition.ofSite("traffic");
    private static final long KEPT_MILLIS = Duration.ofMinutes(10).toMillis();
    private static final long SLOT_MILLIS = SiteReports.EVERY.toMillis();

    public record Sample(double ageSeconds, SystemTraffic traffic) {}

    record Stored(long atMillis, SystemTraffic traffic) {}

    public CompletableFuture<Void> add(Collection<Report> reports) {
        long now = ports.loop().wallMicros() / 1000;
        SystemTraffic traffic = SystemTraffic.of(reports.stream()
                .filter(it -> now - it.atMillis() < SystemTraffic.RECENT.toMillis())
                .map(Report::processes)
                .toList());
        String slot = Long.toString(now % KEPT_MILLIS / SLOT_MILLIS);
        return ports.metadata().write(PARTITION, List.of(new MetadataRow(slot, now, encode(new Stored(now, traffic)))));
    }

    /** The oldest first. */
    public CompletableFuture<List<Sample>> read() {
        return ports.metadata()
                .read(PARTITION, "", (int) (KEPT_MILLIS / SLOT_MILLIS))
                .thenApply(rows -> {
                    long now = ports.loop().wallMicros() / 1000;
                    return rows.stream()
                            .flatMap(row -> Json.readStored(row.value(), Stored.class).stream())
                            .filter(it -> it.atMillis() <= now && now - it.atMillis() < KEPT_MILLIS)
                            .sorted(Comparator.comparingLong(Stored::atMillis))
                            .map(it -> new Sample((now - it.atMillis()) / 1000.0, it.traffic()))
                            .toList();
                });
    }

    private static byte[] encode(Stored sample) {
        return Json.writeStored(sample);
    }
}
