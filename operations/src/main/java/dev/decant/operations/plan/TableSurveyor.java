package dev.decant.operations.plan;

import static java.util.Objects.requireNonNull;

import dev.decant.mover.capacity.StorageSizer;
import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.catalog.TableSummary;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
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
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes surveys. Whoever asks while one is under way gets that one. */
public final class TableSurveyor {
    /** A survey is reused for this many times as long as it took, which bounds what a watching console can cost. */
    private static final int REUSE = 20;

    /** Among more tables than this, each is measured in only one of its groups. */
    private static final int MOST_MEASURED_IN_FULL = 2048;

    private static final int MEASURED_ROUGHLY_AT_ONCE = 2048;
    private static final int PAGES_A_READ = 4;

    /** What a survey has found so far. */
    private record Findings(
            TableUsage.Readings readings,
            boolean isRough,
            List<TableSurvey.Table> tables,
            Map<String, Integer> storages) {}

    /** An estimate of one copy's size, and the requests of all sites as {@link TableUsage} counts them. */
    public record TableLoad(long bytes, double requestsPerSecond) {}

    private final Ports ports;
    private final Settings settings;
    private final Catalog catalog;
    private final StorageSizer sizer;
    private final TableUsage usage;
    private @Nullable CompletableFuture<TableSurvey> latest;
    private long goodUntil;

    public TableSurveyor(Ports ports, Settings settings, StorageSizer sizer, TableUsage usage) {
        this.ports = ports;
        this.settings = settings;
        this.catalog = new Catalog(ports, settings.limits());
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

    /** One that begins now, and goes by the facts alone. */
    CompletableFuture<TableSurvey> exact() {
        return take(CompletableFuture.completedFuture(Map.of()), List.of());
    }

    /** The same, and it counts every order that any site has taken. Needs every site. */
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
                .thenCombine(usage.rates(), (bytes, rates) -> new TableLoad(bytes, rates.getOrDefault(table, 0.0)));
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
        CompletableFuture<TableUsage.Readings> used = usage.read();
        return all(CatalogIndexes.DIRECTORY)
                .thenCompose(listed -> summaries.thenCompose(read -> used).thenCompose(readings -> {
                    Map<String, MetadataRow> atRest = summaries.join();
                    List<String> names = Stream.concat(listed.stream().map(MetadataRow::key), further.stream())
                            .distinct()
                            .toList();
                    Findings found = new Findings(
                            readings, names.size() > MOST_MEASURED_IN_FULL, new ArrayList<>(), new HashMap<>());
                    return Async.forEach(
                                    names,
                                    found.isRough
                                            ? MEASURED_ROUGHLY_AT_ONCE
                                            : settings.limits().tablesMeasuredAtOnce(),
                                    name -> Optional.ofNullable(atRest.get(name))
                                            .map(TableSummary::of)
                                            .filter(it -> it.only().isPresent())
                                            .map(it -> add(found, name, it))
                                            .orElseGet(
                                                    () -> catalog.load(name).thenCompose(facts -> add(found, facts))))
                            .thenCompose(measured -> seatings.thenCombine(
                                    disks,
                                    (seated, known) -> new TableSurvey(
                                            found.tables, settings.placements().all(), known, found.storages, seated)));
                }));
    }

    private CompletableFuture<Void> add(Findings found, String name, TableSummary summary) {
        Storage only = summary.only().orElseThrow();
        found.storages.merge(only.placement(), 1, Integer::sum);
        return measure(
                found,
                TableRef.of(name, summary.rank().incarnation()),
                only,
                Optional.empty(),
                summary.orderedMicros());
    }

    private CompletableFuture<Void> add(Findings found, TableFacts facts) {
        facts.driven().stream()
                .flatMap(incarnation -> incarnation.storages(settings.sites()).stream())
                .forEach(it -> found.storages.merge(it.placement(), 1, Integer::sum));
        TableIncarnation incarnation =
                facts.current().filter(it -> it.primary().isPresent()).orElse(null);
        if (incarnation == null) {
            return Async.done();
        }
        Storage primary = incarnation.primary().orElseThrow();
        OrderState top = incarnation.top();
        return measure(
                found,
                TableRef.of(facts.table(), incarnation.number()),
                primary,
                top.reached(Step.PROMOTED)
                        ? Optional.empty()
                        : Optional.of(top.order().target().orElse(primary)),
                incarnation
                        .orders()
                        .get(incarnation.orders().size() - 1)
                        .order()
                        .origin()
                        .micros());
    }

    /** A table with no use on record has been idle since its oldest known order. */
    private CompletableFuture<Void> measure(
            Findings found, TableRef table, Storage primary, Optional<Storage> movingTo, long orderedMicros) {
        long idle =
                ports.loop().wallMicros() - found.readings.lastUsedMicros().getOrDefault(table.name(), orderedMicros);
        return (found.isRough ? ports.capacity().roughSize(primary) : sizer.size(primary))
                .thenAccept(bytes -> found.tables.add(new TableSurvey.Table(
                        table,
                        primary,
                        movingTo,
                        bytes,
                        found.readings.requestsPerSecond().getOrDefault(table.name(), 0.0),
                        Duration.of(Math.max(0, idle), ChronoUnit.MICROS))));
    }
}
