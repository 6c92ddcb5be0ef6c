package dev.decant.mover.agreement;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * "Sites agree up to", for one placement.
 *
 * @param micros every site has every write that was acknowledged before this time. Zero if no such time is known
 * @param waitingFor what holds it back, beyond the time between two rounds
 * @param age how long ago that time was, by monotonic clocks
 */
public record RepairWatermark(long micros, Optional<String> waitingFor, Optional<Duration> age) {
    public static final RepairWatermark UNKNOWN = new RepairWatermark(0, Optional.empty());

    public RepairWatermark(long micros, Optional<String> waitingFor) {
        this(micros, waitingFor, Optional.empty());
    }

    public Optional<Instant> upTo() {
        return micros == 0 ? Optional.empty() : Optional.of(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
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
}
