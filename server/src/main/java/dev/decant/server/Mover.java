package dev.decant.server;

import dev.decant.core.flow.Routine;
import dev.decant.core.role.MoverRole;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.watch.SiteReports;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Core's mover, which also reports on its site. */
final class Mover implements Duty {
    private final MoverRole role;
    private final Routine reporting;
    private boolean reachesCatalog;

    Mover(Parts parts) {
        this.role = new MoverRole(parts.ports(), parts.settings());
        parts.store().onNodeReturn(role::suspectLoss);
        this.reporting = new Routine(
                parts.ports(),
                () -> reachesCatalog
                        ? SiteReports.EVERY
                        : parts.settings().limits().heartbeat(),
                () -> parts.reports()
                        .processes()
                        .whenComplete((read, failure) -> reachesCatalog = failure == null)
                        .thenCompose(parts.reports()::publish));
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
    public CompletableFuture<?> stop() {
        reporting.stop();
        return role.stop();
    }
}
