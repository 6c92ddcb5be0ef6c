package dev.decant.operations.plan;

import static java.util.Objects.requireNonNull;

import dev.decant.mover.capacity.StorageSizer;
import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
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
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes surveys: two small reads for each table. Whoever asks while one is under way gets that one. */
public final class TableSurveyor {
    /** A survey is reused for this many times as long as it took, which bounds what a watching console can cost. */
    private static final int REUSE = 20;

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
            latest = usage.read()
                    .thenCompose(readings -> take(readings, List.of()))
                    .thenApply(survey -> {
                        goodUntil = began + REUSE * (ports.loop().nanos() - began);
                        return survey;
                    });
        }
        return latest;
    }

    /** One that begins now, and counts every order that any site has taken. Needs every site. */
    CompletableFuture<TableSurvey> ofEverySite() {
        return MetadataReads.all(
                        (from, limit) -> ports.metadata().settle(CatalogIndexes.OPEN_ORDERS, from, limit),
                        settings.limits().partitionPageLines())
                .thenCompose(open -> Async.forEach(open, settings.limits().tablesMeasuredAtOnce(), this::fetch)
                        .thenCompose(fetched -> usage.read())
                        .thenCompose(readings -> take(
                                readings,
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

    /** @param further tables that this site's directory may lack */
    private CompletableFuture<TableSurvey> take(TableUsage.Readings readings, List<String> further) {
        List<TableSurvey.Table> tables = new ArrayList<>();
        Map<String, Integer> storages = new HashMap<>();
        return MetadataReads.all(
                        ports, CatalogIndexes.DIRECTORY, settings.limits().partitionPageLines())
                .thenCompose(names -> Async.forEach(
                        Stream.concat(names.stream().map(MetadataRow::key), further.stream())
                                .distinct()
                                .toList(),
                        settings.limits().tablesMeasuredAtOnce(),
                        name -> catalog.load(name).thenCompose(facts -> {
                            unpurged(facts).forEach(it -> storages.merge(it.placement(), 1, Integer::sum));
                            return facts.current()
                                    .filter(incarnation -> incarnation.primary().isPresent())
                                    .map(incarnation ->
                                            measure(name, incarnation, readings).thenAccept(tables::add))
                                    .orElse(Async.done());
                        })))
                .thenCompose(measured -> sizer.disks())
                .thenApply(
                        disks -> new TableSurvey(tables, settings.placements().all(), disks, storages));
    }

    private List<Storage> unpurged(TableFacts facts) {
        return facts.driven().stream()
                .flatMap(incarnation -> incarnation.storages(settings.sites()).stream())
                .toList();
    }

    /** A table with no use on record has been idle since its oldest known order. */
    private CompletableFuture<TableSurvey.Table> measure(
            String name, TableIncarnation incarnation, TableUsage.Readings readings) {
        Storage primary = incarnation.primary().orElseThrow();
        long ordered = incarnation
                .orders()
                .get(incarnation.orders().size() - 1)
                .order()
                .origin()
                .micros();
        long idle = ports.loop().wallMicros() - readings.lastUsedMicros().getOrDefault(name, ordered);
        return sizer.size(primary)
                .thenApply(bytes -> new TableSurvey.Table(
                        TableRef.of(name, incarnation.number()),
                        primary,
                        incarnation.top().reached(Step.PROMOTED)
                                ? Optional.empty()
                                : Optional.of(incarnation
                                        .top()
                                        .order()
                                        .target()
                                        .orElse(primary)
                                        .placement()),
                        bytes,
                        readings.requestsPerSecond().getOrDefault(name, 0.0),
                        Duration.of(Math.max(0, idle), ChronoUnit.MICROS)));
    }
}
