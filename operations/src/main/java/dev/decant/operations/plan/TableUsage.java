package dev.decant.operations.plan;

import static java.util.Objects.requireNonNull;

import dev.decant.mover.config.Placement;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.documents.RequestListener;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Counts which tables one server's clients use, and with which tokens. A request costs a counter and a look at the clock. What the server
 * publishes each period does not grow with the number of tables. {@link UsageReader} sums it up.
 */
public final class TableUsage implements RequestListener {
    /** Of all tables together, in one report. */
    private static final int SAMPLES = 512;

    private static final int SAMPLES_OF_ONE = 256;

    /** One table in one period. */
    private static final class Use {
        final Storage primary;
        long requests;
        long lastNanos;
        long keyed;
        long[] hashes = {};

        Use(Storage primary) {
            this.primary = primary;
        }

        /** A reservoir, in which each request is as likely to stay as any other. */
        void sample(long hash, SplittableRandom random) {
            long slot = keyed < SAMPLES_OF_ONE ? keyed : random.nextLong(keyed + 1);
            keyed++;
            if (slot < SAMPLES_OF_ONE) {
                if (slot == hashes.length) {
                    hashes = Arrays.copyOf(hashes, Math.max(4, 2 * hashes.length));
                }
                hashes[(int) slot] = hash;
            }
        }
    }

    private final Ports ports;
    private final Settings settings;
    private final String server;
    private final LongSupplier clock;
    private final Supplier<Duration> period;
    private final RateBoard tables;
    private final RateBoard tokens;
    private final LastUses lastUses;
    private final PeriodicTask publishing;

    /** Its own, so that counting draws nothing from the loop's. */
    private final SplittableRandom random;

    private Map<String, Use> uses = new HashMap<>();
    private long sinceNanos;

    /** @param clock the site's time in microseconds, which no single wrong clock moves */
    public TableUsage(Ports ports, Settings settings, LongSupplier clock, Supplier<Duration> period) {
        this.ports = ports;
        this.settings = settings;
        this.server = settings.site() + "/" + settings.name();
        this.clock = clock;
        this.period = period;
        this.tables = RateBoard.ofTables(ports, settings.limits(), server);
        this.tokens = new RateBoard(ports, settings.limits(), "token-rates", server);
        this.lastUses = new LastUses(ports, clock, period);
        this.publishing = new PeriodicTask(ports, period, this::publish);
        this.random = new SplittableRandom(server.hashCode());
        this.sinceNanos = ports.loop().nanos();
    }

    public PeriodicTask routine() {
        return publishing;
    }

    @Override
    public void used(String table, Storage primary, long hash) {
        Use use = uses.get(table);
        if (use == null) {
            use = new Use(primary);
            uses.put(table, use);
            lastUses.noteFirst(table);
        }
        use.requests++;
        use.lastNanos = ports.loop().nanos();
        if (hash != NO_HASH) {
            use.sample(hash, random);
        }
    }

    public RateBoard tables() {
        return tables;
    }

    public RateBoard tokens() {
        return tokens;
    }

    /** For a server that stops. */
    public CompletableFuture<Void> publishLastUses() {
        long now = clock.getAsLong();
        noteLastUses(uses, now);
        return uses.isEmpty() ? Async.done() : lastUses.publish(now);
    }

    private void noteLastUses(Map<String, Use> some, long now) {
        long nanos = ports.loop().nanos();
        some.forEach((table, use) -> lastUses.note(table, now - (nanos - use.lastNanos) / 1000));
    }

    private CompletableFuture<Void> publish() {
        Map<String, Use> ended = uses;
        long now = clock.getAsLong();
        long nanos = ports.loop().nanos();
        double seconds = Math.max(1e-3, (nanos - sinceNanos) / 1e9);
        uses = new HashMap<>();
        sinceNanos = nanos;
        ended.forEach((table, use) -> tables.count(table, use.requests, 0, 0));
        noteLastUses(ended, now);
        // A table that needs splitting or warming may be far from the busiest.
        Set<String> cold = settings.placements().all().stream()
                .filter(Placement::cold)
                .map(Placement::name)
                .collect(Collectors.toSet());
        Set<String> watched = new TreeSet<>(busiest(ended, it -> (double) it.requests / it.primary.shards()));
        watched.addAll(busiest(ended, it -> (double) it.requests));
        List<UsageReport.Sampled> samples = samplesOf(watched, ended, seconds);
        watched.addAll(busiest(ended, it -> cold.contains(it.primary.placement()) ? (double) it.requests : 0));
        return CompletableFuture.allOf(
                tables.publish(watched),
                tokens.publish(Set.of()),
                lastUses.publish(now)
                        .thenCompose(published -> ports.metadata()
                                .write(
                                        UsageReport.PARTITION.keptFor(period.get()
                                                .multipliedBy(3)
                                                .plus(settings.limits().placementPoll())),
                                        List.of(new MetadataRow(server, now, new UsageReport(0, samples).toBytes())))));
    }

    private static List<String> busiest(Map<String, Use> all, ToDoubleFunction<Use> by) {
        return all.entrySet().stream()
                .filter(it -> by.applyAsDouble(it.getValue()) > 0)
                .sorted(Comparator.comparingDouble(it -> -by.applyAsDouble(it.getValue())))
                .limit(RateBoard.BUSIEST)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The busier a table is, the more of the samples it gets. */
    private List<UsageReport.Sampled> samplesOf(Set<String> some, Map<String, Use> all, double seconds) {
        long total =
                some.stream().mapToLong(it -> requireNonNull(all.get(it)).keyed).sum();
        List<UsageReport.Sampled> sampled = new ArrayList<>();
        for (String table : some) {
            Use use = requireNonNull(all.get(table));
            List<Long> hashes = Arrays.stream(use.hashes)
                    .limit(use.keyed)
                    .mapToObj(it -> it >>> KeyLoads.DROPPED_BITS)
                    .collect(Collectors.toCollection(ArrayList::new));
            while (hashes.size() > 1 + SAMPLES * use.keyed / Math.max(1, total)) {
                hashes.remove(random.nextInt(hashes.size()));
            }
            sampled.add(new UsageReport.Sampled(table, use.keyed / seconds, hashes));
        }
        return sampled;
    }
}
