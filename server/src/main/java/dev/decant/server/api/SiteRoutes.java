package dev.decant.server.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.decant.mover.agreement.RepairRequests;
import dev.decant.mover.agreement.RepairWatermark;
import dev.decant.mover.config.Placement;
import dev.decant.mover.config.Settings;
import dev.decant.operations.role.SiteCommands;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.sites.SiteFacts;
import dev.decant.protocol.support.Async;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import dev.decant.server.monitoring.SiteReports;
import dev.decant.store.format.NodeRef;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Listing the sites, adding one, and retiring some for good. */
public record SiteRoutes(
        ProtocolLoop loop, Settings settings, SiteReports reports, RepairRequests repairs, SiteCommands commands)
        implements RouteGroup {

    private static final String NAME = "[a-zA-Z0-9][a-zA-Z0-9_.-]{0,62}";
    private static final int MOST_NODES = 2000;

    record FirstNode(String name, String ring, String address, String rack) {
        NodeRef in(String site) {
            if (name == null || !name.matches(NodeRoutes.NAME)) {
                throw new IllegalArgumentException("a node's name must match " + NodeRoutes.NAME);
            }
            NodeRoutes.WantedNode checked = new NodeRoutes.WantedNode(site, ring, address, rack);
            return new NodeRef(name, site, ring, checked.rack(), address);
        }
    }

    record WantedSite(List<FirstNode> nodes) {
        WantedSite {
            nodes = requireNonNullElse(nodes, List.of());
            if (nodes.size() > MOST_NODES || nodes.stream().anyMatch(Objects::isNull)) {
                throw new IllegalArgumentException(
                        "give \"nodes\": at most " + MOST_NODES + " of the site's storage nodes");
            }
        }
    }

    record WantedRetirement(List<String> sites) {
        WantedRetirement {
            if (sites == null || sites.stream().anyMatch(Objects::isNull)) {
                throw new IllegalArgumentException("give \"sites\": the names of those to retire");
            }
        }
    }

    /**
     * @param replicatedUpTo what it acknowledged before then is in every other site
     * @param replicationAgeMillis how long ago that was, whatever any wall clock shows
     * @param hosts the placements for which other sites use its replicas
     */
    record ShownSite(
            String name,
            String state,
            @Nullable Instant replicatedUpTo,
            @Nullable Long replicationAgeMillis,
            List<String> hosts) {}

    record SiteList(String site, List<ShownSite> sites, List<String> waitingFor) {}

    @Override
    public void addTo(Routes routes) {
        routes.get(
                "/v1/sites",
                Role.READER,
                call -> settings.siteRegistry().refresh().thenCompose(read -> list(200, call.sentAt())));
        routes.put("/v1/sites/{name}", Role.OPERATOR, this::add)
                .withQuery(NodeRoutes.DRY_RUN)
                .actingOnEveryRepeat();
        routes.post("/v1/retirements", Role.OPERATOR, this::retire);
    }

    private CompletableFuture<Reply> add(ApiCall call) {
        String site = call.path("name");
        if (!site.matches(NAME)) {
            throw Problem.invalid("invalid-site", "a site's name must match " + NAME);
        }
        Optional<Instant> sentAt = call.sentAt();
        boolean isDryRun = NodeRoutes.flag(call, NodeRoutes.DRY_RUN);
        return commands.add(site, nodesOf(site, call.body(WantedSite.class)), isDryRun)
                .thenCompose(added -> list(isDryRun ? 200 : 202, sentAt));
    }

    private static List<NodeRef> nodesOf(String site, WantedSite wanted) {
        try {
            return wanted.nodes().stream().map(it -> it.in(site)).toList();
        } catch (IllegalArgumentException e) {
            throw Problem.invalid("invalid-body", requireNonNull(e.getMessage()));
        }
    }

    /** The order would wait safely, but it cannot be taken back, and would take effect whenever a cut heals. */
    private CompletableFuture<Reply> retire(ApiCall call) {
        Optional<Instant> sentAt = call.sentAt();
        List<String> leaving = call.body(WantedRetirement.class).sites();
        List<String> remaining = settings.sites().stream()
                .filter(it -> !it.equals(settings.site()) && !leaving.contains(it))
                .filter(it -> !settings.siteRegistry().facts().leaving().contains(it))
                .toList();
        settings.siteRegistry().requireRetirable(leaving);
        return reports.silentAmong(remaining)
                .thenCompose(silent -> {
                    if (!silent.isEmpty()) {
                        throw new Problem(
                                409,
                                "site-silent",
                                "a retirement needs every site that remains, and there is no recent news of "
                                        + String.join(", ", silent));
                    }
                    return settings.siteRegistry().retire(leaving);
                })
                .thenCompose(ordered -> list(202, sentAt));
    }

    private CompletableFuture<Reply> list(int status, Optional<Instant> askedAt) {
        SiteFacts facts = settings.siteRegistry().facts();
        return Async.map(facts.all(), site -> repairs.agreementOf(site, askedAt).thenApply(it -> show(facts, site, it)))
                .thenCombine(
                        commands.expected(),
                        (known, expected) -> Stream.concat(
                                        known.stream(),
                                        expected.stream()
                                                .filter(it -> !facts.all().contains(it))
                                                .map(it -> new ShownSite(it, "joining", null, null, List.of())))
                                .toList())
                .thenApply(sites -> Reply.json(status, new SiteList(facts.site(), sites, facts.awaited())));
    }

    private ShownSite show(SiteFacts facts, String site, RepairWatermark replicated) {
        boolean retired = site.equals(facts.site())
                ? settings.siteRegistry().isRetiredHere()
                : facts.retired().contains(site);
        String state = retired
                ? "retired"
                : facts.leaving().contains(site) ? "retiring" : facts.isJoining(site) ? "joining" : "active";
        return new ShownSite(
                site,
                state,
                replicated.upTo().orElse(null),
                replicated.age().map(Duration::toMillis).orElse(null),
                settings.placements().all().stream()
                        .filter(it -> it.sites().stream()
                                .filter(settings.sites()::contains)
                                .limit(1)
                                .anyMatch(site::equals))
                        .map(Placement::shortName)
                        .toList());
    }
}
