package dev.decant.server.api;

import dev.decant.mover.config.Settings;
import dev.decant.mover.nodes.NodeChanges;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.http.Reply;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import dev.decant.server.monitoring.DiskTrends;
import dev.decant.server.monitoring.NodeMonitor;
import dev.decant.server.monitoring.NodeMonitor.RingView;
import dev.decant.server.monitoring.NodeStatus;
import dev.decant.server.monitoring.NodeStatus.Figures;
import dev.decant.store.format.NodeRef;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The storage nodes of every site that is not retired, as this site hears of them, and adding, draining and removing them. */
public record NodeRoutes(Ports ports, Settings settings, NodeMonitor monitor, NodeChanges changes)
        implements RouteGroup {
    static final String NAME = "[a-zA-Z0-9][a-zA-Z0-9_.-]{0,127}";
    static final String DRY_RUN = "dryRun";
    private static final String AFTER = "after";
    private static final String ACCEPT_LOSS = "acceptLoss";
    private static final Duration PATIENCE_FOR_TRENDS = Duration.ofMillis(300);

    record WantedNode(String site, String ring, String address, String rack) {
        private static final int MOST_PORT = 65_535;

        WantedNode {
            rack = rack == null ? "" : rack;
            require(site != null && site.matches(NAME), "give \"site\": the name of the node's site");
            require(ring != null && ring.matches("[\\w.-]{1,64}"), "give \"ring\": the name of its ring");
            require(rack.matches("\\P{Cntrl}{0,128}"), "\"rack\" must be a name of at most 128 characters");
            require(
                    address != null
                            && address.matches("[\\w.:\\[\\]-]{1,255}:[1-9][0-9]{0,4}")
                            && Integer.parseInt(address.substring(address.lastIndexOf(':') + 1)) <= MOST_PORT,
                    "give \"address\" as HOST:PORT");
        }

        private static void require(boolean holds, String otherwise) {
            if (!holds) {
                throw new IllegalArgumentException(otherwise);
            }
        }
    }

    record ShownChange(String name, String site, String ring, int replicas, long bytes, int stranded) {}

    record ShownNode(
            String name,
            String site,
            String ring,
            String rack,
            String state,
            String stage,
            int replicas,

            @Nullable Long usedBytes,
            @Nullable Long freeBytes,
            @Nullable Long diskBytes,
            boolean full,
            @Nullable Double daysUntilFull,
            @Nullable Long requestsPerSecond,

            @Nullable Long pendingCompactions,
            @Nullable Long filesSetAside,
            @Nullable String release) {}

    record NodeList(List<ShownNode> nodes) {}

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/nodes", Role.READER, this::list);
        routes.put("/v1/nodes/{name}", Role.OPERATOR, call -> change(call, name -> changes.add(wanted(call, name))))
                .withQuery(DRY_RUN)
                .actingOnEveryRepeat();
        routes.post(
                        "/v1/nodes/{name}/drain",
                        Role.OPERATOR,
                        call -> change(call, name -> changes.drain(name, drainedFirst(call))))
                .withQuery(DRY_RUN, AFTER)
                .withoutBody()
                .actingOnEveryRepeat();
        routes.delete(
                        "/v1/nodes/{name}",
                        Role.OPERATOR,
                        call -> change(call, name -> changes.remove(name, flag(call, ACCEPT_LOSS))))
                .withQuery(DRY_RUN, ACCEPT_LOSS)
                .actingOnEveryRepeat();
    }

    private static List<String> drainedFirst(ApiCall call) {
        Optional<String> names = call.query(AFTER);
        if (names.isPresent() && !flag(call, DRY_RUN)) {
            throw Problem.invalid("invalid-query", "give after only with dryRun");
        }
        return names.map(it -> List.of(it.split(","))).orElse(List.of());
    }

    private static NodeRef wanted(ApiCall call, String name) {
        WantedNode wanted = call.body(WantedNode.class);
        return new NodeRef(name, wanted.site(), wanted.ring(), wanted.rack(), wanted.address());
    }

    private CompletableFuture<Reply> change(
            ApiCall call, Function<String, CompletableFuture<NodeChanges.Change>> check) {
        if (!call.path("name").matches(NAME)) {
            throw Problem.invalid("invalid-node", "a node's name must match " + NAME);
        }
        boolean isDryRun = flag(call, DRY_RUN);
        return check.apply(call.path("name"))
                .thenCompose(change -> isDryRun
                        ? CompletableFuture.completedFuture(change)
                        : changes.order(change).whenComplete((ordered, failure) -> monitor.forgetLastLook()))
                .thenApply(it -> Reply.json(
                        isDryRun ? 200 : 202,
                        new ShownChange(
                                it.node().name(),
                                it.node().site(),
                                it.node().ring(),
                                it.replicas(),
                                it.bytes(),
                                it.stranded())));
    }

    static boolean flag(ApiCall call, String name) {
        String value = call.query(name).orElse("false");
        if (!value.matches("true|false")) {
            throw Problem.invalid("invalid-query", name + " must be true or false");
        }
        return value.equals("true");
    }

    private CompletableFuture<Reply> list(ApiCall call) {
        // The nodes must show while the catalog is down.
        CompletableFuture<Map<String, DiskTrends.Trend>> ifPrompt = new DiskTrends(ports)
                .read()
                .exceptionally(failure -> Map.of())
                .applyToEither(
                        Async.sleep(ports.loop(), PATIENCE_FOR_TRENDS).thenApply(late -> Map.of()), read -> read);
        return monitor.look()
                .thenCombine(
                        ifPrompt,
                        (rings, trends) -> rings.stream()
                                .flatMap(ring -> ring.nodes().stream()
                                        .filter(node -> !settings.siteRegistry()
                                                .facts()
                                                .retired()
                                                .contains(node.site()))
                                        .map(node -> show(ring, node, trends)))
                                .toList())
                .thenApply(nodes -> Reply.json(200, new NodeList(nodes)));
    }

    private ShownNode show(RingView ring, NodeStatus node, Map<String, DiskTrends.Trend> trends) {
        Figures figures = node.figures();
        return new ShownNode(
                node.name(),
                node.site(),
                ring.name(),
                node.rack(),
                node.state(),
                node.stage().isRemoved() ? "removed" : node.stage().name().toLowerCase(Locale.ROOT),
                node.replicas(),
                known(figures.usedBytes()),
                known(figures.freeBytes()),
                known(figures.diskBytes()),
                node.isFull(),
                Optional.ofNullable(trends.get(node.name()))
                        .flatMap(it -> it.daysUntilFull(ports.loop().wallMicros() / 1000, figures.freeBytes()))
                        .orElse(null),
                known(figures.requestsPerSecond()),
                known(figures.pendingCompactions()),
                known(figures.filesSetAside()),
                node.release());
    }

    private static @Nullable Long known(long figure) {
        return figure < 0 ? null : figure;
    }
}
