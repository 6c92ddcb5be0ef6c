package dev.decant.operations.plan;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Publishes when one server's clients last used each table. It writes only so many rows in a period, however many tables there are, and
 * says how far behind that leaves it. A table that it has not seen lately may be about to be archived, so that use is written at once.
 */
final class LastUses {
    static final MetadataPartition PARTITION = MetadataPartition.everywhere("last-used");

    private static final int ROWS_A_PERIOD = 64;
    private static final Duration GATHERING = Duration.ofMillis(100);
    private static final byte[] NOTHING = {};

    /** @param since the start of the period in which it was first used, of those that are not published */
    private record Unpublished(long since, long latest) {}

    private final Ports ports;
    private final LongSupplier clock;

    /** The table that has waited longest comes first. */
    private final Map<String, Unpublished> unpublished = new LinkedHashMap<>();

    /** By table, the number of the period that last published it. */
    private final Map<String, Long> published = new HashMap<>();

    private final List<String> surprises = new ArrayList<>();
    private int surprisesLeft = ROWS_A_PERIOD;
    private long periods;

    LastUses(Ports ports, LongSupplier clock) {
        this.ports = ports;
        this.clock = clock;
    }

    /** For a table's first use in a period. */
    void noteFirst(String table) {
        if (surprisesLeft > 0 && !unpublished.containsKey(table) && !published.containsKey(table)) {
            surprisesLeft--;
            surprises.add(table);
            if (surprises.size() == 1) {
                ports.loop().after(GATHERING, this::writeSurprises);
            }
        }
    }

    private void writeSurprises() {
        long now = clock.getAsLong();
        List<MetadataRow> rows = surprises.stream()
                .distinct()
                .map(table -> new MetadataRow(table, now, NOTHING))
                .toList();
        surprises.clear();
        Async.detach(ports.metadata().write(PARTITION, rows));
    }

    void note(String table, long periodBegan, long micros) {
        unpublished.merge(
                table, new Unpublished(periodBegan, micros), (first, later) -> new Unpublished(first.since, micros));
    }

    /**
     * Gives a time such that any table which has been used since its row's stamp was used after that time.
     *
     * @param now when the period ended
     */
    CompletableFuture<Long> publish(long now, Duration period) {
        long cycle = unpublished.size() / ROWS_A_PERIOD;
        long cycleMicros = period.toMillis() * 1000 * cycle;
        periods++;
        surprisesLeft = ROWS_A_PERIOD;
        published.values().removeIf(at -> periods - at > cycle);
        List<MetadataRow> rows = unpublished.entrySet().stream()
                .limit(ROWS_A_PERIOD)
                .map(use -> new MetadataRow(use.getKey(), use.getValue().latest, NOTHING))
                .toList();
        return Async.map(
                        rows,
                        row -> isNews(row, cycleMicros)
                                .thenApply(is -> Optional.of(row).filter(any -> is)))
                .thenApply(each -> each.stream().flatMap(Optional::stream).toList())
                .thenCompose(
                        news -> news.isEmpty() ? Async.done() : ports.metadata().write(PARTITION, news))
                .thenApply(written -> {
                    for (MetadataRow row : rows) {
                        unpublished.remove(row.key());
                        published.put(row.key(), periods);
                    }
                    return unpublished.values().stream()
                                    .findFirst()
                                    .map(Unpublished::since)
                                    .orElse(now)
                            - cycleMicros;
                });
    }

    /**
     * A write goes to every site, and hundreds of servers use the same tables.
     *
     * @param cycleMicros how long this server takes to get through all that it has to publish, by which its times are late anyway
     */
    private CompletableFuture<Boolean> isNews(MetadataRow use, long cycleMicros) {
        return cycleMicros == 0
                ? CompletableFuture.completedFuture(true)
                : MetadataReads.line(ports, PARTITION, use.key())
                        .thenApply(stored -> stored.filter(it -> it.stamp() > use.stamp() - cycleMicros)
                                .isEmpty());
    }
}
