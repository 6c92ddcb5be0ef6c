package dev.decant.operations.plan;

import static java.util.Objects.requireNonNull;

import dev.decant.mover.capacity.StorageSizer;
import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.catalog.TableSummary;
import dev.decant.mover.config.Placement;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Capacity;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Seating;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes surveys. Whoever asks while one is under way gets that one. */
public final class TableSurveyor {
    /** A survey is reused for this many times as long as it took, which bounds what a watching console can cost. */
    private static final int REUSE = 20;

    /** Among more tables than this, each is measured in only one of its groups. */
    private static final int MOST_MEASURED_IN_FULL = 2048;

    static final int PAGES_A_READ = 4;

    /** What a survey has found so far. */
    private record Findings(
            List<Unmeasured> tables, Map<String, Integer> storages, Map<String, SortedSet<String>> deleted) {}

    /** @param latest its last order that operators see, with when that was given */
    private record Unmeasured(
            TableRef ref, Storage primary, Optional<Storage> movingTo, OrderRank latest, long orderedMicros) {}

    private record Readings(UsageReader.Traffic traffic, Map<String, Long> lastUses, Set<TableRef> pinned) {}

    /** An estimate of one copy's size, and the requests of all sites as {@link TableUsage} counts them. */
    public record TableLoad(long bytes, double requestsPerSecond) {}

    private final Ports ports;
    private final Settings settings;
    private final Catalog catalog;
    private final StorageSizer sizer;
    private final UsageReader usage;
    private final Pins pins;
    private @Nullable CompletableFuture<TableSurvey> latest;
    private long goodUntil;

    public TableSurveyor(Ports ports, Settings settings, StorageSizer sizer, UsageReader usage) {
        this.pins = new Pins(ports, settings.limits());
        this.ports = ports;
        this.settings = settings;
        this.catalog = new Catalog(ports, settings.limits(), settings.limits()::batchedCalls);
        this.sizer = sizer;
        this.usage = usage;
    }

    /** For looking only. */
    public CompletableFuture<TableSurvey> recent() {
        boolean good = latest != null
                && !latest.isCompletedExceptionally()
                && ports.loop().nanos() - goodUntil < 0;
        return good ? requireNonNull(latest) : fresh();
    }

    public CompletableFuture<TableSurvey> fresh() {
        if (latest == null || latest.isDone()) {
            long began = ports.loop().nanos();
            latest = take(tablesAtRest(), List.of()).thenApply(survey -> {
                goodUntil = began + REUSE * (ports.loop().nanos() - began);
                return survey;
            });
        }
        return latest;
    }

    /** One that begins now, goes by the facts alone, and counts every order that any site has taken. Needs every site. */
    CompletableFuture<TableSurvey> ofEverySite() {
        return MetadataReads.all(
                        (from, limit) -> ports.metadata().settle(CatalogIndexes.OPEN_ORDERS, from, limit),
                        settings.limits().partitionPageLines())
                .thenCompose(open -> Async.forEach(open, settings.limits().tablesMeasuredAtOnce(), this::fetch)
                        .thenCompose(fetched -> take(
                                CompletableFuture.completedFuture(Map.of()),
                                open.stream()
                                        .map(CatalogIndexes::tableOfOpenOrder)
                                        .toList())));
    }

    private CompletableFuture<TableFacts> fetch(MetadataRow openOrder) {
        String table = CatalogIndexes.tableOfOpenOrder(openOrder);
        String rank = CatalogIndexes.rankOfOpenOrder(openOrder);
        return catalog.load(table)
                .thenCompose(
                        here -> here.orders().anyMatch(it -> it.rank().key().equals(rank))
                                ? CompletableFuture.completedFuture(here)
                                : catalog.settle(table));
    }

    /** Of one table, with no survey. */
    public CompletableFuture<TableLoad> loadOf(String table) {
        return catalog.load(table)
                .thenCompose(facts -> sizer.size(facts.current()
                        .flatMap(TableIncarnation::primary)
                        .orElseThrow(() -> RequestRefused.noTable(table))))
                .thenCombine(usage.traffic(), (bytes, traffic) -> new TableLoad(bytes, traffic.rateOf(table)));
    }

    /** The open orders come first, as a table's summary is written before its order leaves those. */
    private CompletableFuture<Map<String, MetadataRow>> tablesAtRest() {
        return all(CatalogIndexes.OPEN_ORDERS)
                .thenCompose(open -> all(TableSummary.PARTITION).thenApply(rows -> {
                    Map<String, MetadataRow> atRest = new HashMap<>();
                    rows.forEach(row -> atRest.put(row.key(), row));
                    open.forEach(order -> atRest.remove(CatalogIndexes.tableOfOpenOrder(order)));
                    return atRest;
                }));
    }

    private CompletableFuture<Map<String, Seating>> seatings() {
        Map<String, Seating> all = new TreeMap<>();
        return Async.map(
                        settings.placements().all(),
                        placement -> sizer.seating(placement.name())
                                .thenAccept(found -> found.filter(Seating::isMeasured)
                                        .ifPresent(it -> all.put(placement.name(), it))))
                .thenApply(asked -> all);
    }

    private CompletableFuture<List<MetadataRow>> all(MetadataPartition partition) {
        return MetadataReads.all(
                ports, partition, PAGES_A_READ * settings.limits().partitionPageLines());
    }

    /** @param further tables that this site's directory may lack */
    private CompletableFuture<TableSurvey> take(
            CompletableFuture<Map<String, MetadataRow>> summaries, List<String> further) {
        CompletableFuture<Map<String, Capacity.Disk>> disks = sizer.disks();
        CompletableFuture<Map<String, Seating>> seatings = seatings();
        CompletableFuture<Readings> used = usage.traffic()
                .thenCompose(traffic -> usage.lastUses()
                        .thenCombine(pins.all(), (uses, pinned) -> new Readings(traffic, uses, pinned)));
        Findings found = new Findings(new ArrayList<>(), new HashMap<>(), new HashMap<>());
        return all(CatalogIndexes.DIRECTORY)
                .thenCompose(listed -> summaries.thenCompose(atRest -> find(
                        found,
                        Stream.concat(listed.stream().map(MetadataRow::key), further.stream())
                                .distinct()
                                .toList(),
                        atRest)))
                .thenCompose(all ->
                        sizes(found.tables.stream().map(Unmeasured::primary).toList()))
                .thenCombine(used, (bytes, readings) -> measured(found.tables, bytes, readings))
                .thenCompose(tables -> seatings.thenCombine(
                        disks,
                        (seated, known) -> new TableSurvey(
                                tables,
                                settings.placements().all(),
                                known,
                                found.storages,
                                seated,
                                lostPlacements(),
                                used.join().traffic().silentSites(),
                                found.deleted)));
    }

    private List<String> lostPlacements() {
        return settings.placements().all().stream()
                .filter(it -> settings.sites().stream().noneMatch(it::isIn))
                .map(Placement::name)
                .toList();
    }

    /** Clients have the loop between two pages of summaries. */
    private CompletableFuture<Void> find(Findings found, List<String> names, Map<String, MetadataRow> atRest) {
        List<String> restless = new ArrayList<>();
        Iterator<String> rest = names.iterator();
        return Async.repeatWhile(rest::hasNext, () -> {
                    for (int i = 0; i < settings.limits().partitionPageLines() && rest.hasNext(); i++) {
                        String name = rest.next();
                        Optional.ofNullable(atRest.get(name))
                                .map(TableSummary::of)
                                .filter(it -> it.only().isPresent())
                                .ifPresentOrElse(it -> add(found, name, it), () -> restless.add(name));
                    }
                    return rest.hasNext() ? Async.sleep(ports.loop(), Duration.ZERO) : Async.done();
                })
                .thenCompose(summed -> Async.forEach(
                        restless,
                        settings.limits().batchedCalls(),
                        name -> catalog.load(name).thenAccept(facts -> add(found, facts))));
    }

    private CompletableFuture<long[]> sizes(List<Storage> storages) {
        if (storages.size() > MOST_MEASURED_IN_FULL) {
            return ports.capacity().roughSizes(storages);
        }
        long[] bytes = new long[storages.size()];
        return Async.forEach(
                        IntStream.range(0, bytes.length).boxed().toList(),
                        settings.limits().tablesMeasuredAtOnce(),
                        i -> sizer.size(storages.get(i)).thenAccept(size -> bytes[i] = size))
                .thenApply(measured -> bytes);
    }

    private static void add(Findings found, String name, TableSummary summary) {
        Storage only = summary.only().orElseThrow();
        found.storages.merge(only.placement(), 1, Integer::sum);
        found.tables.add(new Unmeasured(
                TableRef.of(name, summary.rank().incarnation()),
                only,
                Optional.empty(),
                summary.rank(),
                summary.orderedMicros()));
    }

    private void add(Findings found, TableFacts facts) {
        facts.driven().stream()
                .flatMap(incarnation -> incarnation.storages(settings.sites()).stream())
                .forEach(it -> found.storages.merge(it.placement(), 1, Integer::sum));
        facts.driven().stream()
                .filter(TableIncarnation::isDeleted)
                .flatMap(incarnation -> incarnation.storages(settings.sites()).stream())
                .forEach(it -> found.deleted
                        .computeIfAbsent(it.placement(), first -> new TreeSet<>())
                        .add(facts.table()));
        TableIncarnation incarnation =
                facts.current().filter(it -> it.primary().isPresent()).orElse(null);
        if (incarnation == null) {
            return;
        }
        Storage primary = incarnation.primary().orElseThrow();
        OrderState top = incarnation.top();
        found.tables.add(new Unmeasured(
                TableRef.of(facts.table(), incarnation.number()),
                primary,
                top.reached(Step.PROMOTED)
                        ? Optional.empty()
                        : Optional.of(top.order().target().orElse(primary)),
                top.rank(),
                incarnation.latestMove(settings.sites()).order().origin().micros()));
    }

    /** A use from before a table's creation was of an earlier one of its name. One with no use on record has been idle since its last order. */
    private List<TableSurvey.Table> measured(List<Unmeasured> tables, long[] bytes, Readings readings) {
        long now = usage.micros();
        return IntStream.range(0, bytes.length)
                .mapToObj(i -> {
                    Unmeasured it = tables.get(i);
                    boolean hasMoved = it.latest.number() > 1;
                    long used = Math.max(
                            readings.lastUses.getOrDefault(it.ref.name(), it.orderedMicros),
                            hasMoved ? 0 : it.orderedMicros);
                    return new TableSurvey.Table(
                            it.ref,
                            it.primary,
                            it.movingTo,
                            bytes[i],
                            readings.traffic.rateOf(it.ref.name()),
                            readings.traffic.idleSince(used),
                            Optional.of(Duration.ofMillis(Math.max(0, now - it.orderedMicros) / 1000))
                                    .filter(any -> hasMoved),
                            readings.pinned.contains(it.ref),
                            readings.traffic.keysOf(it.ref.name()));
                })
                .toList();
    }
}
