package dev.decant.operations.plan;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Publishes, for each table, a time after which one server's clients have not used it. It keeps no use back for longer than a period,
 * since a restart would lose it. A server that has many tables writes a time ahead instead, and so writes each row more seldom.
 */
final class LastUses {
    static final MetadataPartition PARTITION = MetadataPartition.everywhere("last-used");

    /** On average, however many tables there are. */
    private static final int ROWS_A_PERIOD = 64;

    private static final Duration GATHERING = Duration.ofMillis(100);
    private static final byte[] NOTHING = {};

    private final Ports ports;
    private final LongSupplier clock;
    private final Supplier<Duration> period;

    /** The rows' stamps as last seen, of the tables that were used lately. */
    private final Map<String, Long> stamps = new HashMap<>();

    /** By table, the latest use that its row may not cover. */
    private final Map<String, Long> due = new LinkedHashMap<>();

    private CompletableFuture<Void> writing = Async.done();
    private boolean isGathering;

    LastUses(Ports ports, LongSupplier clock, Supplier<Duration> period) {
        this.ports = ports;
        this.clock = clock;
        this.period = period;
    }

    /** For a table's first use in a period. One that has not been used lately may be about to be archived, so this is written at once. */
    void noteFirst(String table) {
        if (!stamps.containsKey(table)) {
            note(table, clock.getAsLong());
            if (!isGathering) {
                isGathering = true;
                ports.loop().after(GATHERING, () -> {
                    isGathering = false;
                    Async.detach(writeAll());
                });
            }
        }
    }

    void note(String table, long micros) {
        if (stamps.getOrDefault(table, Long.MIN_VALUE) < micros) {
            due.merge(table, micros, Math::max);
        }
    }

    /** Done once the rows cover every use that has been noted. */
    CompletableFuture<Void> publish(long now) {
        stamps.entrySet().removeIf(it -> it.getValue() < now - 2 * periodMicros() && !due.containsKey(it.getKey()));
        return writeAll();
    }

    private CompletableFuture<Void> writeAll() {
        writing = Async.bestEffort(writing).thenCompose(earlier -> {
            // Those that come meanwhile go to the end, and must not keep this going.
            int[] pages = {Math.floorDiv(due.size() + ROWS_A_PERIOD - 1, ROWS_A_PERIOD)};
            return Async.repeatWhile(() -> pages[0]-- > 0, this::writePage);
        });
        return writing;
    }

    private CompletableFuture<Void> writePage() {
        long ahead = periodMicros() * (Math.max(stamps.size(), due.size()) / ROWS_A_PERIOD);
        List<MetadataRow> uses = due.entrySet().stream()
                .limit(ROWS_A_PERIOD)
                .map(use -> new MetadataRow(use.getKey(), use.getValue(), NOTHING))
                .toList();
        // A write goes to every site, and hundreds of servers use the same tables.
        return (ahead == 0 ? Async.done() : Async.map(uses, use -> lookUp(use.key())))
                .thenCompose(looked -> write(uses.stream()
                        .filter(use -> stamps.getOrDefault(use.key(), Long.MIN_VALUE) < use.stamp())
                        .map(use -> new MetadataRow(use.key(), use.stamp() + ahead, NOTHING))
                        .toList()))
                .thenRun(() -> uses.forEach(use -> note(use.key(), requireNonNull(due.remove(use.key())))));
    }

    private CompletableFuture<Void> lookUp(String table) {
        return MetadataReads.line(ports, PARTITION, table).thenAccept(stored -> stored.ifPresent(this::learn));
    }

    private CompletableFuture<Void> write(List<MetadataRow> rows) {
        return rows.isEmpty()
                ? Async.done()
                : ports.metadata().write(PARTITION, rows).thenRun(() -> rows.forEach(this::learn));
    }

    private void learn(MetadataRow row) {
        stamps.merge(row.key(), row.stamp(), Math::max);
    }

    private long periodMicros() {
        return period.get().toMillis() * 1000;
    }
}
