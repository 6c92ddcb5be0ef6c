package dev.decant.mover.repair;

import dev.decant.mover.config.Settings;
import dev.decant.mover.repair.ClockSetbacks.Setback;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * "Sites agree up to", for one placement. Each site publishes how far its own writes have reached all the others.
 *
 * @param micros every site has every write that was acknowledged before this time. Zero if no such time is known
 * @param waitingFor what holds it back, beyond the time between two rounds
 */
public record RepairWatermark(long micros, Optional<String> waitingFor) {
    public static final MetadataPartition PARTITION = MetadataPartition.everywhere("site-agreement");
    public static final RepairWatermark UNKNOWN = new RepairWatermark(0, Optional.empty());

    /** Servers slow imports while their site's reason has these words, so they are part of the format. */
    static final String BACKLOG = "a backlog of writes";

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

    /** The earliest time, and the reason of the earliest part that gives one. */
    static RepairWatermark ofAll(Stream<RepairWatermark> parts) {
        List<RepairWatermark> sorted =
                parts.sorted(Comparator.comparingLong(RepairWatermark::micros)).toList();
        return new RepairWatermark(
                sorted.isEmpty() ? 0 : sorted.get(0).micros,
                sorted.stream().flatMap(it -> it.waitingFor.stream()).findFirst());
    }

    /** By placement, the parts of these sites, as far as this site has heard from the others. */
    static CompletableFuture<Map<String, List<RepairWatermark>>> load(
            Ports ports, Settings settings, List<String> sites, Map<String, Setback> setbacks) {
        return MetadataReads.all(ports, PARTITION, settings.limits().partitionPageLines())
                .thenApply(rows -> {
                    Map<String, RepairWatermark> parts = new HashMap<>();
                    rows.forEach(row -> parts.put(
                            row.key(),
                            of(row).earlierBy(setbacks.getOrDefault(row.key(), Setback.NONE)
                                    .micros())));
                    Map<String, List<RepairWatermark>> all = new TreeMap<>();
                    for (String placement : settings.placements().names()) {
                        all.put(
                                placement,
                                sites.stream()
                                        .map(site -> parts.getOrDefault(keyOf(placement, site), UNKNOWN))
                                        .toList());
                    }
                    return all;
                });
    }

    /** As this site's part. */
    CompletableFuture<Void> publish(Ports ports, Settings settings, String placement) {
        String key = keyOf(placement, settings.site());
        return MetadataReads.line(ports, PARTITION, key)
                .thenApply(stored ->
                        new MetadataRow(key, stored.map(MetadataRow::stamp).orElse(0L) + 1, toBytes()))
                .thenCompose(row -> ports.metadata().write(PARTITION, List.of(row)));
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
