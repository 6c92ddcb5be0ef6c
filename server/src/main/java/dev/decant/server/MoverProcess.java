package dev.decant.server;

import dev.decant.mover.config.Limits;
import dev.decant.operations.feeds.FeedLags;
import dev.decant.operations.role.MoverRole;
import dev.decant.protocol.port.Aside;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.TokenShares;
import dev.decant.server.monitoring.BackupGauges;
import dev.decant.server.monitoring.DiskTrends;
import dev.decant.server.monitoring.FeedGauges;
import dev.decant.server.monitoring.NodeGauges;
import dev.decant.server.monitoring.SiteGauges;
import dev.decant.server.monitoring.SiteReports;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;

/** The mover's role, which also reports on its site. */
final class MoverProcess implements ProcessRole {
    private final MoverRole role;
    private final SiteRegistry sites;
    private final SiteReports reports;
    private final SiteGauges gauges;
    private final BackupGauges backupGauges;
    private final PeriodicTask reporting;
    private final PeriodicTask watchingNodes;
    private final PeriodicTask watchingFeeds;
    private final TokenShares shares;
    private boolean reachesCatalog;
    private Optional<List<SiteReports.Process>> justPublished = Optional.empty();

    MoverProcess(SharedComponents components) {
        Ports ports = components.ports();
        Limits limits = components.settings().limits();
        role = new MoverRole(
                ports,
                components.settings(),
                components.store(),
                components.buckets(),
                new Aside(ports.loop(), Executors.newSingleThreadExecutor(new DefaultThreadFactory("planner", true))));
        backupGauges = new BackupGauges(components.meters());
        sites = components.settings().siteRegistry();
        reports = components.reports();
        shares = new TokenShares(ports.loop(), new TokenShares.Ledger() {});
        gauges = new SiteGauges(ports.loop(), components.settings().site(), components.meters());
        reporting =
                new PeriodicTask(ports, () -> reachesCatalog ? SiteReports.EVERY : limits.heartbeat(), this::report);
        // Apart from the reports, which need the catalog: its own nodes may be the ones that are down.
        NodeGauges nodeGauges =
                new NodeGauges(ports.loop(), components.settings().site(), components.meters());
        DiskTrends trends = new DiskTrends(ports);
        watchingNodes = new PeriodicTask(
                ports,
                () -> SiteReports.EVERY,
                () -> components.nodes().lookHere().thenAccept(rings -> {
                    nodeGauges.show(rings);
                    Async.detach(trends.note(components.settings().site(), rings));
                }));
        FeedLags lags = new FeedLags(components.store(), limits);
        FeedGauges feedGauges = new FeedGauges(components.meters());
        watchingFeeds = new PeriodicTask(ports, lags::rest, () -> lags.look().thenAccept(feedGauges::show));
    }

    private CompletableFuture<Void> report() {
        gauges.showMoves(role.longestAtEachStep());
        backupGauges.show(role.backupAges());
        return reports.processes()
                .whenComplete((read, failure) -> reachesCatalog = failure == null)
                .thenCompose(this::publishUnlessQuiet);
    }

    /** Each report is a write at every replica of the catalog. So a site that has no news leaves every second one out. */
    private CompletableFuture<Void> publishUnlessQuiet(List<SiteReports.Process> processes) {
        List<SiteReports.Process> news =
                processes.stream().map(SiteReports.Process::withoutAge).toList();
        boolean isQuiet = justPublished.equals(Optional.of(news));
        justPublished = Optional.empty();
        return isQuiet
                ? Async.done()
                : reports.publish(processes)
                        .thenCompose(published -> reports.read().thenAcceptBoth(role.agreement(), gauges::show))
                        .thenRun(() -> justPublished = Optional.of(news));
    }

    @Override
    public List<RouteGroup> routes() {
        return List.of();
    }

    @Override
    public TokenShares shares() {
        return shares;
    }

    @Override
    public void start() {
        role.start();
        reporting.start();
        watchingNodes.start();
        watchingFeeds.start();
    }

    @Override
    public boolean isReady() {
        return reachesCatalog && !sites.isRetiredHere();
    }

    @Override
    public long copiedBytes() {
        return role.copiedBytes();
    }

    @Override
    public CompletableFuture<?> stop() {
        reporting.stop();
        watchingNodes.stop();
        watchingFeeds.stop();
        return role.stop();
    }
}
