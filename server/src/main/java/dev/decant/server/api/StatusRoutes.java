package dev.decant.server.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.decant.mover.agreement.RepairRequests;
import dev.decant.mover.agreement.RepairWatermark;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.support.Async;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Reply;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import dev.decant.server.monitoring.FarReleases;
import dev.decant.server.monitoring.NodeMonitor;
import dev.decant.server.monitoring.NodeMonitor.RingView;
import dev.decant.server.monitoring.RingHealth;
import dev.decant.server.monitoring.SiteReports;
import dev.decant.server.monitoring.SiteReports.Disk;
import dev.decant.server.monitoring.SiteReports.Process;
import dev.decant.server.monitoring.SiteReports.Report;
import dev.decant.server.monitoring.SystemTraffic;
import dev.decant.server.monitoring.TrafficHistory;
import dev.decant.store.catalog.StoreClient;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The whole system at a glance, as this site has heard it. */
public record StatusRoutes(
        ProtocolLoop loop,
        Settings settings,
        SiteReports reports,
        NodeMonitor nodes,
        RepairRequests repairs,
        StoreClient store,
        Supplier<CompletableFuture<String>> cluster)
        implements RouteGroup {
    record Site(
            String name,
            @Nullable Double newsAgeSeconds,
            List<Process> processes,
            List<Disk> disks,
            List<RingHealth> rings) {}

    /** Its disks are summed over its sites, and null unless each has told of its own. */
    record Placement(
            String name,
            @Nullable Long usedBytes,
            @Nullable Long freeBytes,
            @Nullable Instant agreedUpTo,
            @Nullable String agreementWaitingFor) {}

    record History(List<TrafficHistory.Sample> samples) {}

    record Status(
            String cluster,
            String server,
            String site,
            LevelRoutes.Level level,
            List<Site> sites,
            List<Placement> placements,
            @Nullable SystemTraffic traffic) {
        /** For a token with a prefix: what it takes to order and follow a move, and no figure or address. */
        Status outline() {
            return new Status(
                    cluster,
                    server,
                    site,
                    level,
                    sites.stream()
                            .map(it -> new Site(it.name(), it.newsAgeSeconds(), List.of(), List.of(), List.of()))
                            .toList(),
                    placements.stream()
                            .map(it -> new Placement(it.name(), null, null, null, null))
                            .toList(),
                    null);
        }
    }

    /** @param role of the token that asks */
    record Shown(@JsonUnwrapped Status status, Role role) {}

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/status", Role.READER, this::status).checkingPrefixItself();
        routes.get(
                "/v1/traffic",
                Role.READER,
                call -> reports.history().read().thenApply(samples -> Reply.json(200, new History(samples))));
    }

    private CompletableFuture<Reply> status(ApiCall call) {
        return cluster.get()
                .thenCompose(id -> nodes.look()
                        .thenCompose(this::sites)
                        .thenCompose(sites -> LevelRoutes.Level.of(store)
                                .thenCombine(
                                        repairs.agreement(call.sentAt()),
                                        (level, agreed) -> summarize(id, level, sites, agreed))))
                .thenApply(status -> Reply.json(
                        200,
                        new Shown(
                                call.grant().coversAllTables() ? status : status.outline(),
                                call.grant().role())));
    }

    private CompletableFuture<List<Site>> sites(List<RingView> rings) {
        return reports.read()
                .thenCombine(
                        reports.processes(),
                        (heard, here) -> settings.sites().stream()
                                .map(name -> site(name, heard.get(name), here, NodeMonitor.health(rings, name)))
                                .toList())
                .thenCompose(sites -> Async.map(sites, this::withReleases));
    }

    private CompletableFuture<Site> withReleases(Site site) {
        return new FarReleases(store)
                .addTo(site.name, site.processes)
                .thenApply(all -> new Site(site.name, site.newsAgeSeconds, all, site.disks, site.rings));
    }

    private Site site(String name, @Nullable Report report, List<Process> here, List<RingHealth> rings) {
        List<Disk> disks = report == null ? List.of() : report.disks();
        if (name.equals(settings.site())) {
            return new Site(name, 0.0, here, disks, rings);
        }
        if (report == null) {
            return new Site(name, null, List.of(), disks, rings);
        }
        double age = Math.max(0, loop.wallMicros() / 1000 - report.atMillis()) / 1000.0;
        return new Site(name, age, report.processes(), disks, rings);
    }

    private Status summarize(
            String id, LevelRoutes.Level level, List<Site> sites, Map<String, RepairWatermark> agreed) {
        List<Placement> all = reports.placements().stream()
                .sorted()
                .map(name -> placement(
                        PlacementName.shorten(name),
                        sites.stream()
                                .filter(it -> settings.placements().isIn(name, it.name()))
                                .toList(),
                        agreementOf(PlacementName.shorten(name), agreed)))
                .toList();
        return new Status(id, settings.name(), settings.site(), level, sites, all, traffic(sites));
    }

    /** Tables show the short name, also those on a closed placement that had it before. */
    private static RepairWatermark agreementOf(String shortName, Map<String, RepairWatermark> agreed) {
        return RepairWatermark.ofAll(agreed.entrySet().stream()
                .filter(it -> PlacementName.shorten(it.getKey()).equals(shortName))
                .map(Map.Entry::getValue));
    }

    private static Placement placement(String name, List<Site> sites, RepairWatermark agreement) {
        List<Disk> disks = sites.stream()
                .flatMap(site -> site.disks().stream())
                .filter(disk -> name.equals(disk.placement()))
                .toList();
        boolean known = disks.size() == sites.size();
        return new Placement(
                name,
                known ? disks.stream().mapToLong(Disk::usedBytes).sum() : null,
                known ? disks.stream().mapToLong(Disk::freeBytes).sum() : null,
                agreement.upTo().orElse(null),
                agreement.waitingFor().orElse(null));
    }

    private static SystemTraffic traffic(List<Site> sites) {
        return SystemTraffic.of(sites.stream()
                .filter(site ->
                        site.newsAgeSeconds() != null && site.newsAgeSeconds() < SystemTraffic.RECENT.toSeconds())
                .map(Site::processes)
                .toList());
    }
}
