package dev.decant.server.api;

import dev.decant.mover.config.Settings;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Reply;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import dev.decant.server.monitoring.NodeMonitor;
import dev.decant.server.monitoring.NodeMonitor.RingView;
import dev.decant.server.monitoring.NodeStatus;
import dev.decant.server.monitoring.NodeStatus.Figures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The storage nodes of every site that is not retired, as this site hears of them. */
public record NodeRoutes(Settings settings, NodeMonitor monitor) implements RouteGroup {
    record ShownNode(
            String name,
            String site,
            String ring,
            String state,

            @Nullable Long usedBytes,
            @Nullable Long freeBytes,
            @Nullable Long requestsPerSecond,

            @Nullable Long pendingCompactions,
            @Nullable Long filesSetAside) {}

    record NodeList(List<ShownNode> nodes) {}

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/nodes", Role.READER, this::list);
    }

    private CompletableFuture<Reply> list(ApiCall call) {
        return monitor.look()
                .thenApply(rings -> rings.stream()
                        .flatMap(ring -> ring.nodes().stream()
                                .filter(node -> !settings.siteRegistry()
                                        .facts()
                                        .retired()
                                        .contains(node.site()))
                                .map(node -> show(ring, node)))
                        .toList())
                .thenApply(nodes -> Reply.json(200, new NodeList(nodes)));
    }

    private ShownNode show(RingView ring, NodeStatus node) {
        Figures figures = node.figures();
        return new ShownNode(
                node.name(),
                node.site(),
                ring.name(),
                node.state(),
                known(figures.usedBytes()),
                known(figures.freeBytes()),
                known(figures.requestsPerSecond()),
                known(figures.pendingCompactions()),
                known(figures.filesSetAside()));
    }

    private static @Nullable Long known(long figure) {
        return figure < 0 ? null : figure;
    }
}
