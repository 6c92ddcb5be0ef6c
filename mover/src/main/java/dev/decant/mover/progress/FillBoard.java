package dev.decant.mover.progress;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * What all movers have left to fill, and how fast they go. Each busy mover renews one row every second, however many moves it has.
 * The row of a mover that is dead or cut off fades, and its moves then have no forecast.
 */
public final class FillBoard {
    public static final FillBoard EMPTY = new FillBoard(List.of());

    private static final MetadataPartition PARTITION =
            MetadataPartition.everywhere("fills").keptFor(Duration.ofSeconds(6));

    /**
     * One move in one site. Work is as {@link FillSpeed} counts it.
     *
     * @param workPerSecond what this move has lately got, or 0 if that is not known
     */
    public record Entry(
            String move, int priority, boolean isQueued, double fraction, long workLeft, long workPerSecond) {}

    /** @param entries those that are queued come last, in the order in which they will begin */
    public record Posting(String site, long workPerSecond, List<Entry> entries) {
        byte[] toBytes() {
            return RecordCodec.out()
                    .text(site)
                    .number(workPerSecond)
                    .list(
                            entries,
                            (out, it) -> out.text(it.move)
                                    .number(it.priority)
                                    .flag(it.isQueued)
                                    .number(Double.doubleToLongBits(it.fraction))
                                    .number(it.workLeft)
                                    .number(it.workPerSecond))
                    .seal();
        }

        static Posting read(RecordCodec.In in) {
            return new Posting(
                    in.text(),
                    in.number(),
                    in.list(it -> new Entry(
                            it.text(),
                            it.integer(),
                            it.flag(),
                            Double.longBitsToDouble(it.number()),
                            it.number(),
                            it.number())));
        }
    }

    /** By site, and then by move. */
    private final Map<String, Map<String, Entry>> entries = new HashMap<>();

    private final Map<String, Long> rates = new HashMap<>();

    public FillBoard(List<Posting> postings) {
        for (Posting posting : postings) {
            Map<String, Entry> ofSite = entries.computeIfAbsent(posting.site, first -> new LinkedHashMap<>());
            posting.entries.forEach(
                    it -> ofSite.merge(it.move, it, (one, other) -> one.fraction > other.fraction ? one : other));
            rates.merge(posting.site, posting.workPerSecond, Long::sum);
        }
    }

    public static CompletableFuture<FillBoard> read(Ports ports, int pageLines) {
        return MetadataReads.all(ports, PARTITION, pageLines)
                .thenApply(rows -> new FillBoard(rows.stream()
                        .map(row -> RecordCodec.read(row.value(), Posting::read))
                        .toList()));
    }

    static CompletableFuture<Void> post(MetadataStore metadata, String mover, long stamp, Posting posting) {
        return metadata.write(
                PARTITION, List.of(new MetadataRow(posting.site + "/" + mover, stamp, posting.toBytes())));
    }

    public boolean isAtWork(String site) {
        return rates.getOrDefault(site, 0L) > 0;
    }

    public Optional<Entry> find(String site, String move) {
        return Optional.ofNullable(entries.getOrDefault(site, Map.of()).get(move));
    }

    /** Until the site has filled the move's mirror, its time in the queue included. Empty unless a mover there is working towards it. */
    public Optional<Double> secondsLeft(String site, String move) {
        long rate = rates.getOrDefault(site, 0L);
        return find(site, move).filter(own -> rate > 0 || own.fraction == 1).map(own -> {
            double work = 0;
            double vacated = 0;
            double queued = 0;
            boolean isAhead = true;
            for (Entry other : entries.getOrDefault(site, Map.of()).values()) {
                isAhead &= !other.move.equals(move);
                double part = workBeforeEndOf(own, other, isAhead);
                work += part;
                if (!own.isQueued && other.priority == own.priority) {
                    vacated += other.isQueued ? 0 : own.workLeft * paceOf(other, own) - part;
                    queued += other.isQueued ? (double) other.workLeft : 0;
                }
            }
            // A move that ends leaves its part of the rate to the next in the queue.
            return (work + Math.min(vacated, queued)) / Math.max(1, rate);
        });
    }

    /** Moves of one priority share the rate as they have lately done. */
    private static double workBeforeEndOf(Entry own, Entry other, boolean isAhead) {
        if (own.workLeft == 0 || other.priority < own.priority) {
            return 0;
        }
        if (other.priority > own.priority || other.move.equals(own.move)) {
            return (double) other.workLeft;
        }
        if (own.isQueued) {
            return other.isQueued && !isAhead ? 0 : (double) other.workLeft;
        }
        return other.isQueued ? 0 : Math.min((double) other.workLeft, own.workLeft * paceOf(other, own));
    }

    private static double paceOf(Entry other, Entry own) {
        return own.workPerSecond > 0 && other.workPerSecond > 0 ? (double) other.workPerSecond / own.workPerSecond : 1;
    }
}
