package dev.decant.server.monitoring;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.support.Async;
import dev.decant.server.json.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One mover of each site sums up the site's health reports and disks in one line, and only that line crosses to the others.
 * It stays when the site is cut off, and its age shows it.
 */
public final class SiteReports {
    public static final Duration EVERY = Duration.ofSeconds(3);

    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("site-reports");
    private static final Duration RECENT = Duration.ofSeconds(30);
    private static final Duration LONGEST_WATCH = EVERY.multipliedBy(3);
    private static final Duration WATCH_POLL = Duration.ofMillis(500);
    static final int MOST_HEALTH_ROWS = 4096;
    private static final Duration SILENT_AFTER =
            ProcessHealth.EVERY.multipliedBy(2).plusSeconds(1);

    public record Disk(String placement, long usedBytes, long freeBytes) {}

    /** One that has gone silent is not ready, and has no traffic. */
    @SuppressWarnings("JavaLangClash") // nothing here starts a process
    public record Process(
            String name,
            String role,
            String url,
            boolean ready,
            double ageSeconds,
            double requestsPerSecond,
            double readP99Millis,
            double writeP99Millis,
            double moveMbPerSecond,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String release) {
        Process withRelease(@Nullable String other) {
            return new Process(
                    name,
                    role,
                    url,
                    ready,
                    ageSeconds,
                    requestsPerSecond,
                    readP99Millis,
                    writeP99Millis,
                    moveMbPerSecond,
                    other);
        }

        public Process withoutAge() {
            return new Process(
                    name,
                    role,
                    url,
                    ready,
                    0,
                    requestsPerSecond,
                    readP99Millis,
                    writeP99Millis,
                    moveMbPerSecond,
                    release);
        }
    }

    public record Report(long atMillis, List<Process> processes, List<Disk> disks) {
        public Report {
            processes = List.copyOf(processes);
            disks = List.copyOf(disks);
        }
    }

    /** When this process first saw a health report's counter, by its own steady clock. */
    private record Sighting(long counter, long nanos) {}

    private final Ports ports;
    private final Settings settings;
    private final Supplier<Collection<String>> placements;
    private Map<String, Sighting> sightings = Map.of();
    private long lookedAt;

    public SiteReports(Ports ports, Settings settings, Supplier<Collection<String>> placements) {
        this.ports = ports;
        this.settings = settings;
        this.placements = placements;
    }

    public Collection<String> placements() {
        return placements.get();
    }

    public TrafficHistory history() {
        return new TrafficHistory(ports);
    }

    /** The latest report of each site that has ever been heard from, and is not retired. */
    public CompletableFuture<Map<String, Report>> read() {
        return ports.metadata().read(PARTITION, "", MOST_HEALTH_ROWS).thenApply(lines -> {
            Map<String, Report> reports = new TreeMap<>();
            lines.forEach(
                    line -> Json.readStored(line.value(), Report.class).ifPresent(it -> reports.put(line.key(), it)));
            reports.keySet().retainAll(settings.sites());
            return reports;
        });
    }

    /**
     * Those that send no news. A report whose time is not recent may come from a clock that is off, so its site is watched for a
     * while: a new report is news, whatever time it gives.
     */
    public CompletableFuture<List<String>> silentAmong(List<String> sites) {
        long began = ports.loop().nanos();
        return read().thenCompose(first -> {
            long now = ports.loop().wallMicros() / 1000;
            List<String> silent = new ArrayList<>(sites);
            silent.removeIf(site -> Optional.ofNullable(first.get(site))
                    .filter(report -> Math.abs(now - report.atMillis()) <= RECENT.toMillis())
                    .isPresent());
            return Async.repeatWhile(
                            () -> !silent.isEmpty() && ports.loop().nanos() - began < LONGEST_WATCH.toNanos(),
                            () -> Async.sleep(ports.loop(), WATCH_POLL)
                                    .thenCompose(slept -> read())
                                    .thenAccept(later ->
                                            silent.removeIf(site -> !Objects.equals(first.get(site), later.get(site)))))
                    .thenApply(watched -> silent);
        });
    }

    /** For a mover to call regularly. It writes only if no mover that is heard from comes before it by name. */
    public CompletableFuture<Void> publish(List<Process> processes) {
        boolean anotherDoes = processes.stream()
                .anyMatch(it ->
                        it.ready() && "mover".equals(it.role()) && it.name().compareTo(settings.name()) < 0);
        return anotherDoes
                ? Async.done()
                : disks().thenCompose(disks -> write(processes, disks))
                        .thenCompose(written -> read())
                        .thenCompose(all -> history().add(all.values()));
    }

    /** Above the last report, so that one from a fast clock does not hide those after it. */
    private CompletableFuture<Void> write(List<Process> processes, List<Disk> disks) {
        return ports.metadata().read(PARTITION, settings.site(), 1).thenCompose(last -> {
            long stamp = 1 + last.stream().mapToLong(MetadataRow::stamp).max().orElse(0);
            Report report = new Report(ports.loop().wallMicros() / 1000, readableByAll(processes), disks);
            return ports.metadata().write(PARTITION, List.of(new MetadataRow(settings.site(), stamp, encode(report))));
        });
    }

    /** Release 0.6.0 refuses a report with a field that it does not know. */
    private List<Process> readableByAll(List<Process> processes) {
        return ports.level().hasReached(FormatLevel.V4)
                ? processes
                : processes.stream().map(it -> it.withRelease(null)).toList();
    }

    /** This site's, by name. Of a process that was restarted, the run that was heard last. */
    public CompletableFuture<List<Process>> processes() {
        return ports.metadata()
                .read(ProcessHealth.PARTITION, "", MOST_HEALTH_ROWS)
                .thenApply(lines -> {
                    Map<String, Sighting> seen = new HashMap<>();
                    Map<String, Process> byName = new TreeMap<>();
                    for (MetadataRow line : lines) {
                        Json.readStored(line.value(), ProcessHealth.Beat.class).ifPresent(beat -> {
                            Sighting sighting = sight(line, beat);
                            seen.put(line.key(), sighting);
                            byName.merge(
                                    beat.who().name(),
                                    describe(
                                            beat,
                                            ProcessHealth.releaseOf(line.key()),
                                            Duration.ofNanos(ports.loop().nanos() - sighting.nanos())),
                                    (one, other) -> one.ageSeconds() <= other.ageSeconds() ? one : other);
                        });
                    }
                    sightings = seen;
                    lookedAt = ports.loop().nanos();
                    return List.copyOf(byName.values());
                });
    }

    /** Trusts the other process's clock only as far as its counter leaves room for doubt. */
    private Sighting sight(MetadataRow line, ProcessHealth.Beat beat) {
        Sighting before = sightings.get(line.key());
        if (before != null && before.counter() == line.stamp()) {
            return before;
        }
        long claimedAge = Math.max(0, ports.loop().wallMicros() / 1000 - beat.atMillis());
        long at = ports.loop().nanos()
                - Duration.ofMillis(Math.min(claimedAge, Integer.MAX_VALUE)).toNanos();
        return new Sighting(line.stamp(), before == null ? at : Math.max(at, lookedAt));
    }

    private static Process describe(ProcessHealth.Beat beat, String release, Duration age) {
        boolean heard = age.compareTo(SILENT_AFTER) < 0;
        double weight = heard ? 1 : 0;
        return new Process(
                beat.who().name(),
                beat.who().role(),
                beat.who().url(),
                heard && beat.ready(),
                age.toMillis() / 1000.0,
                weight * beat.requestsPerSecond(),
                weight * beat.readP99Millis(),
                weight * beat.writeP99Millis(),
                weight * beat.moveMbPerSecond(),
                release);
    }

    private CompletableFuture<List<Disk>> disks() {
        List<String> served = placements.get().stream().sorted().toList();
        return Async.map(
                        served,
                        placement -> ports.capacity()
                                .disk(placement)
                                .handle((disk, failure) -> Optional.ofNullable(disk)
                                        .map(it -> new Disk(
                                                PlacementName.shorten(placement), it.usedBytes(), it.freeBytes()))))
                .thenApply(disks -> disks.stream().flatMap(Optional::stream).toList());
    }

    private static byte[] encode(Report report) {
        return Json.writeStored(report);
    }
}
