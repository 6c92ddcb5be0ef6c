package dev.decant.operations.plan;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Which tables clients use, as advice for plans. A request costs one counter. Each period a server publishes its
 * busiest tables and a few times of last use, so what it writes does not grow with the number of tables.
 */
public final class TableUsage {
    private static final MetadataPartition RATES =
            MetadataPartition.everywhere("rates").keptFor(Duration.ofMinutes(1));
    private static final MetadataPartition LAST_USED = MetadataPartition.everywhere("last-used");
    private static final int BUSIEST = 32;
    private static final int LAST_USES = 64;
    private static final byte[] NOTHING = {};

    /** What all servers have published. A table that is among no server's busiest has no rate. */
    record Readings(Map<String, Double> requestsPerSecond, Map<String, Long> lastUsedMicros) {}

    private final Ports ports;
    private final Limits limits;
    private final String server;
    private final PeriodicTask publishing;

    /** The table that has waited longest comes first. */
    private final Map<String, Long> unpublished = new LinkedHashMap<>();

    private Map<String, int[]> requests = new HashMap<>();
    private long sinceNanos;

    public TableUsage(Ports ports, Limits limits, String server) {
        this.ports = ports;
        this.limits = limits;
        this.server = server;
        this.sinceNanos = ports.loop().nanos();
        this.publishing = new PeriodicTask(ports, limits::usagePeriod, this::publish);
    }

    public PeriodicTask routine() {
        return publishing;
    }

    /** Only for a table that exists, which is what bounds the counters. */
    public void count(String table) {
        requests.computeIfAbsent(table, first -> new int[1])[0]++;
    }

    private CompletableFuture<Void> publish() {
        Map<String, int[]> counted = requests;
        long millis = Math.max(1, (ports.loop().nanos() - sinceNanos) / 1_000_000);
        requests = new HashMap<>();
        sinceNanos = ports.loop().nanos();
        long now = ports.loop().wallMicros();
        counted.keySet().forEach(table -> unpublished.put(table, now));
        return CompletableFuture.allOf(publishRates(counted, millis, now), publishLastUses());
    }

    private CompletableFuture<Void> publishRates(Map<String, int[]> counted, long millis, long now) {
        if (counted.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        List<Map.Entry<String, int[]>> busiest = counted.entrySet().stream()
                .filter(table -> table.getValue()[0] * 1000L >= millis)
                .sorted((one, other) -> Integer.compare(other.getValue()[0], one.getValue()[0]))
                .limit(BUSIEST)
                .toList();
        Map<String, Long> rates = new LinkedHashMap<>();
        busiest.forEach(table -> rates.put(table.getKey(), table.getValue()[0] * 1000L / millis));
        return ports.metadata().write(RATES, List.of(new MetadataRow(server, now, encode(rates))));
    }

    private CompletableFuture<Void> publishLastUses() {
        List<MetadataRow> lines = unpublished.entrySet().stream()
                .limit(LAST_USES)
                .map(use -> new MetadataRow(use.getKey(), use.getValue(), NOTHING))
                .toList();
        return lines.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : ports.metadata()
                        .write(LAST_USED, lines)
                        .thenRun(() -> lines.forEach(it -> unpublished.remove(it.key())));
    }

    CompletableFuture<Readings> read() {
        return rates().thenCompose(rates -> MetadataReads.all(ports, LAST_USED, limits.partitionPageLines())
                .thenApply(uses -> {
                    Readings readings = new Readings(rates, new HashMap<>());
                    uses.forEach(use -> readings.lastUsedMicros().put(use.key(), use.stamp()));
                    return readings;
                }));
    }

    CompletableFuture<Map<String, Double>> rates() {
        return MetadataReads.all(ports, RATES, limits.partitionPageLines()).thenApply(servers -> {
            Map<String, Double> rates = new HashMap<>();
            servers.forEach(line -> RecordCodec.read(
                    line.value(), in -> in.list(it -> rates.merge(it.text(), (double) it.number(), Double::sum))));
            return rates;
        });
    }

    private static byte[] encode(Map<String, Long> rates) {
        return RecordCodec.out()
                .list(rates.entrySet(), (out, table) -> out.text(table.getKey()).number(table.getValue()))
                .seal();
    }
}
