package dev.decant.mover.repair;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.changes.PassedTime;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * "Sites agree up to", for one placement. Each site publishes how far its own writes have reached all the others.
 *
 * @param micros every site has every write that was acknowledged before this time. Zero if no such time is known
 * @param waitingFor what holds it back, beyond the time between two rounds
 * @param age how long ago that time was, by monotonic clocks. Only Decant's own store measures it
 */
public record RepairWatermark(long micros, Optional<String> waitingFor, Optional<Duration> age) {
    public static final MetadataPartition PARTITION = MetadataPartition.everywhere("site-agreement");
    public static final RepairWatermark UNKNOWN = new RepairWatermark(0, Optional.empty());

    /** Servers slow imports while their site's reason has these words, so they are part of the format. */
    static final String BACKLOG = "a backlog of writes";

    public RepairWatermark(long micros, Optional<String> waitingFor) {
        this(micros, waitingFor, Optional.empty());
    }

    public Optional<Instant> upTo() {
        return micros == 0 ? Optional.empty() : Optional.of(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
    }

    /**
     * As a clock would show it that is so far behind. A time that no repair could give now was given by clocks that have been
     * set back since, and says nothing.
     */
    RepairWatermark shown(long latestMicros, long behindMicros) {
        return earlierBy(micros > latestMicros ? micros : behindMicros);
    }

    private RepairWatermark earlierBy(long lessMicros) {
        return new RepairWatermark(Math.max(0, micros - lessMicros), waitingFor);
    }

    /** What a retired site last waited for is of no use to anybody. */
    private RepairWatermark asPartOf(String site, Settings settings) {
        return settings.retiredSites().contains(site)
                ? new RepairWatermark(
                        micros, Optional.of("a repair at every replica, to spread the last writes of " + site))
                : this;
    }

    /** The earliest time, and the reason of the earliest part that gives one. */
    public static RepairWatermark ofAll(Stream<RepairWatermark> parts) {
        List<RepairWatermark> sorted =
                parts.sorted(Comparator.comparingLong(RepairWatermark::micros)).toList();
        return new RepairWatermark(
                sorted.isEmpty() ? 0 : sorted.get(0).micros,
                sorted.stream().flatMap(it -> it.waitingFor.stream()).findFirst(),
                sorted.stream().findFirst().flatMap(RepairWatermark::age));
    }

    /**
     * By placement, the parts of these sites, as far as this site has heard from the others.
     *
     * @param setbackMicros how far this site's clocks have been set back in all
     */
    static CompletableFuture<Map<String, List<RepairWatermark>>> load(
            Ports ports, Settings settings, List<String> sites, long setbackMicros) {
        return read(ports, settings).thenApply(rows -> {
            Map<String, RepairWatermark> byKey = new HashMap<>();
            rows.forEach(row -> byKey.put(row.key(), of(row)));
            Function<String, RepairWatermark> partAt = key -> byKey.getOrDefault(key, UNKNOWN)
                    .setBack(setbackMicros, byKey.getOrDefault(steadyKeyOf(key, settings.site()), UNKNOWN));
            Map<String, List<RepairWatermark>> all = new TreeMap<>();
            for (String placement : settings.placements().names()) {
                all.put(
                        placement,
                        sites.stream()
                                .map(site ->
                                        partAt.apply(keyOf(placement, site)).asPartOf(site, settings))
                                .toList());
            }
            return all;
        });
    }

    /** The retired sites whose last writes no {@link RetirementRepair} has spread yet. */
    static CompletableFuture<List<String>> unspread(Ports ports, List<String> retired) {
        return Async.map(
                        retired,
                        site -> MetadataReads.line(ports, PARTITION, spreadKeyOf(site))
                                .thenApply(line -> line.isEmpty() ? List.of(site) : List.<String>of()))
                .thenApply(sites -> sites.stream().flatMap(List::stream).toList());
    }

    /** Lines with no time, so they show no placement. */
    static CompletableFuture<Void> noteSpread(Ports ports, List<String> retired) {
        return ports.metadata()
                .write(
                        PARTITION,
                        retired.stream()
                                .map(site -> new MetadataRow(spreadKeyOf(site), 1, UNKNOWN.toBytes()))
                                .toList());
    }

    private static String spreadKeyOf(String site) {
        return site + " is retired and spread";
    }

    /** Keeps a process aware of every placement that some site has repaired, whatever its own configuration names. */
    public static PeriodicTask noticingPlacements(Ports ports, Settings settings) {
        return new PeriodicTask(ports, settings.limits()::placementPoll, () -> read(ports, settings));
    }

    private static CompletableFuture<List<MetadataRow>> read(Ports ports, Settings settings) {
        return MetadataReads.all(ports, PARTITION, settings.limits().partitionPageLines())
                .thenApply(rows -> {
                    placementsIn(rows).forEach(settings.placements()::notice);
                    return rows;
                });
    }

    /** A placement whose keyspace was never made has parts too, but no time, and would hold the agreement back for good. */
    public static Stream<String> placementsIn(List<MetadataRow> rows) {
        return rows.stream().filter(row -> of(row).micros > 0).map(row -> placementOf(row.key()));
    }

    /** For before a storage there takes writes: no repair of it need have ended when the files cease to name it. */
    public static CompletableFuture<Void> putOnRecord(Ports ports, Settings settings, String placement) {
        return settings.placements().isNoticed(placement)
                ? Async.done()
                : noteMade(ports, placement).thenRun(() -> settings.placements().notice(placement));
    }

    /** A line that is no site's part, and only has a time so that the placement is noticed. */
    static CompletableFuture<Void> noteMade(Ports ports, String placement) {
        byte[] anyTime = new RepairWatermark(1, Optional.empty()).toBytes();
        return ports.metadata().write(PARTITION, List.of(new MetadataRow(placement + " is made", 1, anyTime)));
    }

    private static String placementOf(String key) {
        return key.substring(0, key.indexOf(' '));
    }

    /** Each of the two rows is true by itself, so they need not be of one write. */
    private RepairWatermark setBack(long setbackMicros, RepairWatermark steady) {
        long followedMicros = Math.max(0, steady.micros - micros);
        return earlierBy(Math.max(0, setbackMicros - followedMicros));
    }

    /** As this site's part. The setbacks that it follows are in further rows. */
    static CompletableFuture<Void> publish(
            Ports ports, Settings settings, String placement, PassedTime time, Optional<String> waitingFor) {
        String key = keyOf(placement, settings.site());
        return MetadataReads.line(ports, PARTITION, key).thenCompose(stored -> {
            long stamp = stored.map(MetadataRow::stamp).orElse(0L) + 1;
            List<MetadataRow> rows = new ArrayList<>();
            rows.add(new MetadataRow(key, stamp, new RepairWatermark(time.micros(), waitingFor).toBytes()));
            for (String site : time.setbacks().keySet()) {
                RepairWatermark steady = new RepairWatermark(time.steadyMicros(site), Optional.empty());
                rows.add(new MetadataRow(steadyKeyOf(key, site), stamp, steady.toBytes()));
            }
            return ports.metadata().write(PARTITION, rows);
        });
    }

    private static String steadyKeyOf(String key, String site) {
        return key + " for " + site;
    }

    byte[] toBytes() {
        return RecordCodec.out()
                .number(micros)
                .optional(waitingFor, RecordCodec.Out::text)
                .seal();
    }

    public static RepairWatermark of(MetadataRow row) {
        return RecordCodec.read(row.value(), in -> new RepairWatermark(in.number(), in.optional(RecordCodec.In::text)));
    }

    public static String keyOf(String placement, String site) {
        return placement + " " + site;
    }
}
