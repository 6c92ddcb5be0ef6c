package dev.decant.core.plan;

import dev.decant.core.Settings;
import dev.decant.core.catalog.Catalog;
import dev.decant.core.catalog.Facts;
import dev.decant.core.catalog.Indexes;
import dev.decant.core.catalog.Life;
import dev.decant.core.catalog.Step;
import dev.decant.core.catalog.TableRef;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Sheets;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.row.Storage;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Takes surveys: two small reads for each table. Whoever asks while one is under way gets that one. */
public final class Surveyor {
    /** A survey is reused for this many times as long as it took, which bounds what a watching console can cost. */
    private static final int REUSE = 20;

    private final Ports ports;
    private final Settings settings;
    private final Catalog catalog;
    private final Gauge gauge;
    private final Usage usage;
    private CompletableFuture<Survey> latest;
    private long goodUntil;

    public Surveyor(Ports ports, Settings settings, Gauge gauge, Usage usage) {
        this.ports = ports;
        this.settings = settings;
        this.catalog = new Catalog(ports, settings.limits());
        this.gauge = gauge;
        this.usage = usage;
    }

    /** For looking only. */
    public CompletableFuture<Survey> recent() {
        boolean good = latest != null
                && !latest.isCompletedExceptionally()
                && ports.loop().nanos() - goodUntil < 0;
        return good ? latest : fresh();
    }

    public CompletableFuture<Survey> fresh() {
        if (latest == null || latest.isDone()) {
            long began = ports.loop().nanos();
            latest = usage.read().thenCompose(this::take).thenApply(survey -> {
                goodUntil = began + REUSE * (ports.loop().nanos() - began);
                return survey;
            });
        }
        return latest;
    }

    private CompletableFuture<Survey> take(Usage.Readings readings) {
        List<Survey.Table> tables = new ArrayList<>();
        Map<String, Integer> storages = new HashMap<>();
        return Sheets.all(ports, Indexes.DIRECTORY, settings.limits().sheetPageLines())
                .thenCompose(names -> Async.forEach(
                        names.stream().map(Line::key).toList(),
                        settings.limits().tablesMeasuredAtOnce(),
                        name -> catalog.load(name).thenCompose(facts -> {
                            unpurged(facts).forEach(it -> storages.merge(it.placement(), 1, Integer::sum));
                            return facts.current()
                                    .filter(life -> life.primary().isPresent())
                                    .map(life -> measure(name, life, readings).thenAccept(tables::add))
                                    .orElse(Async.done());
                        })))
                .thenCompose(measured -> gauge.disks())
                .thenApply(disks -> new Survey(tables, settings.placements().all(), disks, storages));
    }

    private List<Storage> unpurged(Facts facts) {
        return facts.driven().stream()
                .flatMap(life -> life.storages(settings.sites()).stream())
                .toList();
    }

    /** A table with no use on record has been idle since its oldest known order. */
    private CompletableFuture<Survey.Table> measure(String name, Life life, Usage.Readings readings) {
        Storage primary = life.primary().orElseThrow();
        long ordered =
                life.orders().get(life.orders().size() - 1).order().origin().micros();
        long idle = ports.loop().wallMicros() - readings.lastUsedMicros().getOrDefault(name, ordered);
        return gauge.size(primary)
                .thenApply(bytes -> new Survey.Table(
                        TableRef.of(name, life.number()),
                        primary,
                        !life.top().reached(Step.PROMOTED),
                        bytes,
                        readings.requestsPerSecond().getOrDefault(name, 0.0),
                        Duration.of(Math.max(0, idle), ChronoUnit.MICROS)));
    }
}
