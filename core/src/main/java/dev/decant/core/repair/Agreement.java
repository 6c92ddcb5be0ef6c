package dev.decant.core.repair;

import dev.decant.core.Settings;
import dev.decant.core.flow.Sheets;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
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
public record Agreement(long micros, Optional<String> waitingFor) {
    public static final Sheet SHEET = Sheet.everywhere("site-agreement");
    public static final Agreement UNKNOWN = new Agreement(0, Optional.empty());

    public Optional<Instant> upTo() {
        return micros == 0 ? Optional.empty() : Optional.of(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
    }

    /** The earliest time, and the reason of the earliest part that gives one. */
    static Agreement ofAll(Stream<Agreement> parts) {
        List<Agreement> sorted =
                parts.sorted(Comparator.comparingLong(Agreement::micros)).toList();
        return new Agreement(
                sorted.isEmpty() ? 0 : sorted.get(0).micros,
                sorted.stream().flatMap(it -> it.waitingFor.stream()).findFirst());
    }

    /** By placement, as far as this site has heard from the others. */
    static CompletableFuture<Map<String, Agreement>> load(Ports ports, Settings settings) {
        return Sheets.all(ports, SHEET, settings.limits().sheetPageLines()).thenApply(lines -> {
            Map<String, Agreement> parts = new HashMap<>();
            lines.forEach(line -> parts.put(line.key(), of(line)));
            Map<String, Agreement> all = new TreeMap<>();
            for (String placement : settings.placements().names()) {
                all.put(
                        placement,
                        ofAll(settings.sites().stream()
                                .map(site -> parts.getOrDefault(keyOf(placement, site), UNKNOWN))));
            }
            return all;
        });
    }

    /** As this site's part. */
    CompletableFuture<Void> publish(Ports ports, Settings settings, String placement) {
        String key = keyOf(placement, settings.site());
        return Sheets.line(ports, SHEET, key)
                .thenApply(stored -> new Line(key, stored.map(Line::stamp).orElse(0L) + 1, toBytes()))
                .thenCompose(line -> ports.ledger().write(SHEET, List.of(line)));
    }

    byte[] toBytes() {
        return Wire.out().number(micros).optional(waitingFor, Wire.Out::text).seal();
    }

    public static Agreement of(Line line) {
        return Wire.read(line.value(), in -> new Agreement(in.number(), in.optional(Wire.In::text)));
    }

    public static String keyOf(String placement, String site) {
        return placement + " " + site;
    }
}
