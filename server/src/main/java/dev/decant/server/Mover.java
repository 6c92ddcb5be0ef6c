package dev.decant.server;

import dev.decant.core.Limits;
import dev.decant.core.catalog.Catalog;
import dev.decant.core.flow.Routine;
import dev.decant.core.port.Ports;
import dev.decant.core.repair.Repairs;
import dev.decant.core.role.MoverRole;
import dev.decant.server.access.AuditLog;
import dev.decant.server.access.Tokens;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.watch.RepairMeters;
import dev.decant.server.watch.SiteGauges;
import dev.decant.server.watch.SiteReports;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Core's mover, which also reports on its site. */
final class Mover implements Duty {
    private final MoverRole role;
    private final SiteReports reports;
    private final Repairs repairs;
    private final SiteGauges gauges;
    private final Routine reporting;
    private boolean reachesCatalog;

    Mover(Parts parts) {
        Ports ports = parts.ports();
        Limits limits = parts.settings().limits();
        role = new MoverRole(ports, parts.settings());
        RepairMeters.register(role.repairCounts(), parts.meters());
        role.keepSettled(() -> Stream.concat(Stream.of(Tokens.SHEET), AuditLog.latestSheets(ports.loop()).stream())
                .toList());
        reports = parts.reports();
        repairs = new Repairs(ports, parts.settings(), new Catalog(ports, limits));
        gauges = new SiteGauges(ports.loop(), parts.settings().site(), parts.meters());
        reporting = new Routine(ports, () -> reachesCatalog ? SiteReports.EVERY : limits.heartbeat(), this::report);
    }

    private CompletableFuture<Void> report() {
        return reports.processes()
                .whenComplete((read, failure) -> reachesCatalog = failure == null)
                .thenCompose(reports::publish)
                .thenCompose(published -> reports.read().thenAcceptBoth(repairs.agreement(), gauges::show));
    }

    @Override
    public List<RouteGroup> routes() {
        return List.of();
    }

    @Override
    public void start() {
        role.start();
        reporting.start();
    }

    @Override
    public boolean isReady() {
        return reachesCatalog;
    }

    @Override
    public long copiedBytes() {
        return role.copiedBytes();
    }

    @Override
    public CompletableFuture<?> stop() {
        reporting.stop();
        return role.stop();
    }
}
