package dev.decant.mover.schedule;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.catalog.MoverNotifications;
import dev.decant.mover.config.Limits;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a mover's work in three ways, each slower and surer than the last: notifications, the index of open orders, and a scan of the
 * whole catalog for what a repair has surfaced.
 */
public final class WorkDiscovery {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final Ports ports;
    private final Limits limits;
    private final MoveScheduler mover;
    private final MoverNotifications notifications;
    private final PeriodicTask openOrders;
    private final List<PeriodicTask> routines;

    /** Since when each entry of the index of open orders has shown no work, as when its order never landed. */
    private Map<String, Long> idleSince = new HashMap<>();

    private boolean catchingUp;

    public WorkDiscovery(
            Ports ports,
            Limits limits,
            MoveScheduler mover,
            MoverNotifications notifications,
            MoverMembership membership) {
        this.ports = ports;
        this.limits = limits;
        this.mover = mover;
        this.notifications = notifications;
        this.openOrders = new PeriodicTask(ports, limits::openOrdersPoll, this::readOpenOrders);
        this.routines = List.of(
                new PeriodicTask(ports, mover::notificationPoll, this::listen),
                openOrders,
                new PeriodicTask(ports, limits::roundRest, this::scanCatalog));
        membership.onChange(openOrders::hurry);
    }

    public List<PeriodicTask> routines() {
        return routines;
    }

    private CompletableFuture<Void> listen() {
        return notifications.listen(mover::wake).thenAccept(complete -> {
            if (!complete && !catchingUp) {
                catchingUp = true;
                ports.loop().after(SECOND, () -> {
                    catchingUp = false;
                    mover.wakeThoseAwaitingSites();
                    openOrders.hurry();
                });
            }
        });
    }

    private CompletableFuture<Void> readOpenOrders() {
        return MetadataReads.all(ports, CatalogIndexes.OPEN_ORDERS, limits.partitionPageLines())
                .thenCompose(rows -> {
                    long now = ports.loop().nanos();
                    Map<String, Boolean> hadJob = new HashMap<>();
                    Map<String, Long> idle = new HashMap<>();
                    for (MetadataRow row : rows) {
                        String table = CatalogIndexes.tableOfOpenOrder(row);
                        hadJob.putIfAbsent(table, mover.wakeFor(table, row.key()));
                        if (mover.owns(table) && !hadJob.get(table)) {
                            idle.put(row.key(), idleSince.getOrDefault(row.key(), now));
                        }
                    }
                    idleSince = idle;
                    List<MetadataRow> orphans = rows.stream()
                            .filter(row -> now - idle.getOrDefault(row.key(), now)
                                    > limits.logKeep().toNanos())
                            .toList();
                    return Async.forEach(
                            orphans,
                            1,
                            row -> ports.metadata()
                                    .erase(CatalogIndexes.OPEN_ORDERS, row.key(), row.key(), row.stamp()));
                });
    }

    private CompletableFuture<Void> scanCatalog() {
        if (!Safeguard.CATALOG_SCAN.holds()) {
            return Async.done();
        }
        Duration perTable = SECOND.dividedBy(limits.scannedTablesPerSecond());
        return MetadataReads.walk(
                (from, limit) -> ports.metadata().read(CatalogIndexes.DIRECTORY, from, limit),
                "",
                limits.partitionPageLines(),
                page -> Async.forEach(
                                page.stream()
                                        .map(MetadataRow::key)
                                        .filter(mover::owns)
                                        .toList(),
                                1,
                                table -> {
                                    mover.wake(table);
                                    return Async.sleep(ports.loop(), perTable);
                                })
                        .thenApply(scanned -> true));
    }
}
