package dev.decant.operations.plan;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.SharedRounds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Sums up what the servers of all sites have published of their clients' requests. Those who ask at once share a read. */
public final class UsageReader {
    /**
     * A table that is among no server's busiest has no rate.
     *
     * @param heardUpTo the time up to which every server that is heard from has published its uses
     * @param silentSites those that may be using any table
     */
    public record Traffic(
            Map<String, Double> rates, Map<String, KeyLoads> keys, long heardUpTo, List<String> silentSites) {
        public double rateOf(String table) {
            return rates.getOrDefault(table, 0.0);
        }

        public KeyLoads keysOf(String table) {
            return keys.getOrDefault(table, KeyLoads.NONE);
        }

        /** For how long a table has surely not been used. */
        Duration idleSince(long micros) {
            return Duration.ofMillis(silentSites.isEmpty() ? Math.max(0, heardUpTo - micros) / 1000 : 0);
        }
    }

    private static final Duration TOO_LATE = Duration.ofMinutes(2);

    private final Ports ports;
    private final Settings settings;
    private final LongSupplier clock;
    private final SharedRounds<String, String, Traffic> reads =
            new SharedRounds<>(Integer.MAX_VALUE, (all, asked) -> read());

    /** @param clock the site's time in microseconds, which no single wrong clock moves */
    public UsageReader(Ports ports, Settings settings, LongSupplier clock) {
        this.ports = ports;
        this.settings = settings;
        this.clock = clock;
    }

    public long micros() {
        return clock.getAsLong();
    }

    public CompletableFuture<Traffic> traffic() {
        return reads.join("", "");
    }

    /** By table. Read these after the {@link #traffic}, as a server writes them before it says that it has. */
    CompletableFuture<Map<String, Long>> lastUses() {
        return MetadataReads.all(
                        ports,
                        LastUses.PARTITION,
                        TableSurveyor.PAGES_A_READ * settings.limits().partitionPageLines())
                .thenApply(rows -> rows.stream().collect(Collectors.toMap(MetadataRow::key, MetadataRow::stamp)));
    }

    /** Unless no client has used the table since that time. Servers that have many tables publish too late to tell. */
    public CompletableFuture<Boolean> mayBeUsedSince(String table, long since) {
        return traffic()
                .thenCombine(
                        lastUseInAnySite(table),
                        (traffic, used) -> used.filter(it -> it > since).isPresent()
                                || micros() - traffic.heardUpTo > TOO_LATE.toMillis() * 1000);
    }

    /** It asks every site, since a server's word that it has published may get here before what it published. */
    CompletableFuture<Optional<Long>> lastUseInAnySite(String table) {
        return MetadataReads.line((from, limit) -> ports.metadata().settle(LastUses.PARTITION, from, limit), table)
                .thenApply(row -> row.map(MetadataRow::stamp));
    }

    private CompletableFuture<Traffic> read() {
        return RateBoard.ofTables(ports, settings.limits(), "")
                .read()
                .thenCombine(
                        MetadataReads.all(
                                ports, UsageReport.PARTITION, settings.limits().partitionPageLines()),
                        this::sum);
    }

    private Traffic sum(Map<String, RateBoard.Rates> byTable, List<MetadataRow> reports) {
        Map<String, Double> rates = new HashMap<>();
        byTable.forEach((table, it) -> rates.put(table, it.requests()));
        Map<String, KeyLoads> keys = new HashMap<>();
        // Servers of earlier releases write no reports.
        List<String> silent = new ArrayList<>(ports.level().hasReached(FormatLevel.V5) ? settings.sites() : List.of());
        long heardUpTo = micros();
        for (MetadataRow row : reports) {
            UsageReport report = UsageReport.of(row);
            silent.removeIf(site -> row.key().startsWith(site + "/"));
            heardUpTo = Math.min(heardUpTo, row.stamp() - report.lagMicros());
            for (UsageReport.Sampled sampled : report.tables()) {
                KeyLoads loads = keys.computeIfAbsent(sampled.table(), first -> new KeyLoads());
                sampled.hashes()
                        .forEach(hash -> loads.add(
                                hash,
                                sampled.requestsPerSecond() / sampled.hashes().size()));
            }
        }
        return new Traffic(rates, keys, heardUpTo, silent);
    }
}
