package dev.decant.server.api;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.row.PlacementName;
import dev.decant.server.access.Role;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Reply;
import dev.decant.server.http.Route;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import dev.decant.server.monitoring.NodeMonitor;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The groups, the catalog's too, and where their replicas are. */
public record GroupRoutes(Settings settings, NodeMonitor monitor) implements RouteGroup {
    private static final Cursors CURSORS = new Cursors("groups");
    private static final int MOST_GROUPS = 1000;
    private static final int USUAL_GROUPS = 100;

    record ShownReplica(
            String site,
            String node,
            String state,
            @Nullable Long bytes) {}

    /** @param placement null for the catalog */
    record ShownGroup(String id, String ring, @Nullable String placement, List<ShownReplica> replicas) {}

    record GroupPage(List<ShownGroup> groups, @Nullable String cursor) {}

    @Override
    public void addTo(Routes routes) {
        routes.get("/v1/groups", Role.READER, this::list)
                .withQuery("limit", "cursor")
                .in(Route.Lane.LISTING);
    }

    private CompletableFuture<Reply> list(ApiCall call) {
        int limit = call.query("limit", 1, MOST_GROUPS, USUAL_GROUPS);
        String from = CURSORS.open(call).orElse("");
        return monitor.lookAtGroups().thenApply(look -> {
            List<Group> rest = look.groups().stream()
                    .filter(it -> Group.nameOf(it.id()).compareTo(from) >= 0)
                    .toList();
            return Reply.json(
                    200,
                    new GroupPage(
                            rest.stream()
                                    .limit(limit)
                                    .map(it -> show(it, look.reports()))
                                    .toList(),
                            CURSORS.seal(
                                    rest.size() > limit
                                            ? Group.nameOf(rest.get(limit).id())
                                            : null)));
        });
    }

    private ShownGroup show(Group group, Map<String, NodeCalls.Report> reports) {
        return new ShownGroup(
                Group.nameOf(group.id()),
                group.holders().get(0).node().ring(),
                group.placement().isEmpty() ? null : PlacementName.shorten(group.placement()),
                group.holders().stream()
                        .filter(it -> !group.isSuperseded(it.id())
                                && !settings.retiredSites().contains(it.site()))
                        .flatMap(it -> show(
                                it, Optional.ofNullable(reports.get(it.node().name())))
                                .stream())
                        .toList());
    }

    /** One whose successor is joining has given up its place already. */
    private static Optional<ShownReplica> show(Holder holder, Optional<NodeCalls.Report> report) {
        if (report.filter(it -> it.replaced().contains(holder.id())).isPresent()) {
            return Optional.empty();
        }
        Optional<NodeCalls.ReplicaReport> own = report.flatMap(it -> it.of(holder.id()));
        boolean isDown = report.isEmpty()
                || own.filter(NodeCalls.ReplicaReport::hasFailed).isPresent();
        String state = isDown ? "down" : report.orElseThrow().votesIn(holder.id()) ? "voting" : "joining";
        return Optional.of(new ShownReplica(
                holder.site(),
                holder.node().name(),
                state,
                own.map(NodeCalls.ReplicaReport::bytes).orElse(null)));
    }
}
