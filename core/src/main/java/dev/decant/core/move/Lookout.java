package dev.decant.core.move;

import dev.decant.core.Limits;
import dev.decant.core.Safeguard;
import dev.decant.core.catalog.Indexes;
import dev.decant.core.catalog.News;
import dev.decant.core.copy.Crew;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Routine;
import dev.decant.core.flow.Sheets;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a mover's work in three ways, each slower and surer than the last: the news, the agenda, and a scan of the
 * whole catalog for what a repair has surfaced.
 */
public final class Lookout {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final Ports ports;
    private final Limits limits;
    private final Mover mover;
    private final News news;
    private final Routine agenda;
    private final List<Routine> routines;

    /** Since when each entry of the agenda has shown no work, as when its order never landed. */
    private Map<String, Long> idleSince = new HashMap<>();

    private boolean catchingUp;

    public Lookout(Ports ports, Limits limits, Mover mover, News news, Crew crew) {
        this.ports = ports;
        this.limits = limits;
        this.mover = mover;
        this.news = news;
        this.agenda = new Routine(ports, limits::agendaPoll, this::readAgenda);
        this.routines = List.of(
                new Routine(ports, mover::newsPoll, this::listen),
                agenda,
                new Routine(ports, limits::roundRest, this::scanCatalog));
        crew.onChange(agenda::hurry);
    }

    public List<Routine> routines() {
        return routines;
    }

    private CompletableFuture<Void> listen() {
        return news.listen(mover::wake).thenAccept(complete -> {
            if (!complete && !catchingUp) {
                catchingUp = true;
                ports.loop().after(SECOND, () -> {
                    catchingUp = false;
                    mover.wakeThoseAwaitingSites();
                    agenda.hurry();
                });
            }
        });
    }

    private CompletableFuture<Void> readAgenda() {
        return Sheets.all(ports, Indexes.AGENDA, limits.sheetPageLines()).thenCompose(lines -> {
            long now = ports.loop().nanos();
            Map<String, Boolean> hadJob = new HashMap<>();
            Map<String, Long> idle = new HashMap<>();
            for (Line line : lines) {
                String table = Indexes.tableOnAgenda(line);
                hadJob.putIfAbsent(table, mover.wakeFor(table, line.key()));
                if (mover.owns(table) && !hadJob.get(table)) {
                    idle.put(line.key(), idleSince.getOrDefault(line.key(), now));
                }
            }
            idleSince = idle;
            List<Line> orphans = lines.stream()
                    .filter(line -> now - idle.getOrDefault(line.key(), now)
                            > limits.logKeep().toNanos())
                    .toList();
            return Async.forEach(
                    orphans, 1, line -> ports.ledger().erase(Indexes.AGENDA, line.key(), line.key(), line.stamp()));
        });
    }

    private CompletableFuture<Void> scanCatalog() {
        if (!Safeguard.CATALOG_SCAN.holds()) {
            return Async.done();
        }
        Duration perTable = SECOND.dividedBy(limits.scannedTablesPerSecond());
        return Sheets.walk(
                (from, limit) -> ports.ledger().read(Indexes.DIRECTORY, from, limit),
                "",
                limits.sheetPageLines(),
                page -> Async.forEach(
                                page.stream().map(Line::key).filter(mover::owns).toList(), 1, table -> {
                                    mover.wake(table);
                                    return Async.sleep(ports.loop(), perTable);
                                })
                        .thenApply(scanned -> true));
    }
}
