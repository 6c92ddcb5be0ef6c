package dev.decant.server.monitoring;

import static java.util.function.BinaryOperator.minBy;
import static java.util.stream.Collectors.toMap;

import dev.decant.mover.agreement.RepairWatermark;
import dev.decant.mover.schedule.StepAge;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.row.PlacementName;
import dev.decant.server.monitoring.SiteReports.Disk;
import dev.decant.server.monitoring.SiteReports.Report;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The metrics that are about a site and not a process. Movers export them, as there are few of those. */
public final class SiteGauges {
    private final ProtocolLoop loop;
    private final String site;
    private final MultiGauge used;
    private final MultiGauge free;
    private final MultiGauge reportAge;
    private final MultiGauge agreementAge;
    private final MultiGauge stepAge;

    public SiteGauges(ProtocolLoop loop, String site, MeterRegistry meters) {
        this.loop = loop;
        this.site = site;
        used = gauge(meters, "disk.used.bytes", "What a placement takes on this site's nodes");
        free = gauge(meters, "disk.free.bytes", "What is left on the disks of a placement's nodes in this site");
        reportAge = gauge(meters, "site.report.age.seconds", "How old this site's latest report from a site is");
        stepAge =
                gauge(meters, "move.step.age.seconds", "How long the slowest of this mover's moves has been at a step");
        agreementAge = gauge(meters, "agreement.age.seconds", "All sites have every write older than this");
    }

    static MultiGauge gauge(MeterRegistry meters, String name, String description) {
        return MultiGauge.builder("decant." + name).description(description).register(meters);
    }

    public void show(Map<String, Report> reports, Map<String, RepairWatermark> agreement) {
        List<Disk> disks = reports.containsKey(site) ? reports.get(site).disks() : List.of();
        showBytes(used, disks, Disk::usedBytes);
        showBytes(free, disks, Disk::freeBytes);
        showAges(reportAge, "of", reports, Report::atMillis);
        Map<String, Instant> byShortName = agreement.entrySet().stream()
                .filter(it -> it.getValue().upTo().isPresent())
                .collect(toMap(
                        it -> PlacementName.shorten(it.getKey()),
                        it -> it.getValue().upTo().orElseThrow(),
                        minBy(Instant::compareTo)));
        showAges(agreementAge, "placement", byShortName, Instant::toEpochMilli);
    }

    public void showMoves(Map<String, Double> secondsByStep) {
        stepAge.register(
                StepAge.STEPS.stream()
                        .map(step -> MultiGauge.Row.of(Tags.of("step", step), secondsByStep.getOrDefault(step, 0.0)))
                        .toList(),
                true);
    }

    private static void showBytes(MultiGauge gauge, List<Disk> disks, ToLongFunction<Disk> bytes) {
        gauge.register(
                disks.stream()
                        .map(disk -> MultiGauge.Row.of(Tags.of("placement", disk.placement()), bytes.applyAsLong(disk)))
                        .toList(),
                true);
    }

    /** Reckoned at each scrape, so that an age grows on while this mover hears nothing. */
    private <T> void showAges(MultiGauge gauge, String label, Map<String, T> things, ToLongFunction<T> millis) {
        gauge.register(
                things.entrySet().stream()
                        .map(it -> MultiGauge.Row.of(
                                Tags.of(label, it.getKey()),
                                () -> (loop.wallMicros() / 1000 - millis.applyAsLong(it.getValue())) / 1000.0))
                        .toList(),
                true);
    }
}
