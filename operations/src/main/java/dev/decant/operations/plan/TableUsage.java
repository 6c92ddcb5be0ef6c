package dev.decant.operations.plan;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Which tables clients use, and with which tokens. A request costs one counter. Each period a server publishes its
 * busiest tables and a few times of last use, so what it writes does not grow with the number of tables.
 */
public final class TableUsage {
    private static final MetadataPartition LAST_USED = MetadataPartition.everywhere("last-used");
    private static final int LAST_USES = 64;
    private static final byte[] NOTHING = {};

    /** What all servers have published. A table that is among no server's busiest has no rate. */
    record Readings(Map<String, Double> requestsPerSecond, Map<String, Long> lastUsedMicros) {}

    private final Ports ports;
    private final Limits limits;
    private final LongSupplier clock;
    private final RateBoard tables;
    private final RateBoard tokens;
    private final PeriodicTask publishing;

    /** The table that has waited longest comes first. */
    private final Map<String, Long> unpublished = new LinkedHashMap<>();

    /** @param clock the site's time in microseconds, which no single wrong clock moves */
    public TableUsage(Ports ports, Limits limits, String server, LongSupplier clock) {
        this.clock = clock;
        this.ports = ports;
        this.limits = limits;
        this.tables = new RateBoard(ports, limits, "table-rates", server);
        this.tokens = new RateBoard(ports, limits, "token-rates", server);
        this.publishing = new PeriodicTask(ports, limits::usagePeriod, this::publish);
    }

    public PeriodicTask routine() {
        return publishing;
    }

    /** Only for a table that exists, which is what bounds the counters. */
    public void count(String table) {
        tables.count(table, 1, 0, 0);
    }

    public RateBoard tables() {
        return tables;
    }

    public RateBoard tokens() {
        return tokens;
    }

    long micros() {
        return clock.getAsLong();
    }

    private CompletableFuture<Void> publish() {
        long now = micros();
        tables.names().forEach(table -> unpublished.put(table, now));
        return CompletableFuture.allOf(tables.publish(), tokens.publish(), publishLastUses());
    }

    private CompletableFuture<Void> publishLastUses() {
        List<MetadataRow> lines = unpublished.entrySet().stream()
                .limit(LAST_USES)
                .map(use -> new MetadataRow(use.getKey(), use.getValue(), NOTHING))
                .toList();
        long cycleMicros = limits.usagePeriod().toNanos() / 1000 * (unpublished.size() / LAST_USES);
        return Async.map(
                        lines,
                        line -> isNews(line, cycleMicros).thenApply(is -> is ? List.of(line) : List.<MetadataRow>of()))
                .thenApply(each -> each.stream().flatMap(List::stream).toList())
                .thenCompose(
                        news -> news.isEmpty() ? Async.done() : ports.metadata().write(LAST_USED, news))
                .thenRun(() -> lines.forEach(it -> unpublished.remove(it.key())));
    }

    /**
     * A write goes to every site, and hundreds of servers use the same tables.
     *
     * @param cycleMicros how long this server takes to get through all that it has to publish, by which its times are late anyway
     */
    private CompletableFuture<Boolean> isNews(MetadataRow use, long cycleMicros) {
        return cycleMicros == 0
                ? CompletableFuture.completedFuture(true)
                : MetadataReads.line(ports, LAST_USED, use.key())
                        .thenApply(stored -> stored.filter(it -> it.stamp() > use.stamp() - cycleMicros)
                                .isEmpty());
    }

    CompletableFuture<Readings> read() {
        return rates().thenCompose(rates -> MetadataReads.all(
                        ports, LAST_USED, TableSurveyor.PAGES_A_READ * limits.partitionPageLines())
                .thenApply(uses -> {
                    Readings readings = new Readings(rates, new HashMap<>());
                    uses.forEach(use -> readings.lastUsedMicros().put(use.key(), use.stamp()));
                    return readings;
                }));
    }

    CompletableFuture<Map<String, Double>> rates() {
        return tables.read().thenApply(all -> {
            Map<String, Double> requests = new HashMap<>();
            all.forEach((table, rates) -> requests.put(table, rates.requests()));
            return requests;
        });
    }
}
