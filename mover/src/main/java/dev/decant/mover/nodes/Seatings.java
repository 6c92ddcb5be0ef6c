package dev.decant.mover.nodes;

import dev.decant.mover.groups.PlacementGroups;
import dev.decant.protocol.port.Seating;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.PlacementName;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds out where a placement's groups are, and how full and how busy their machines. Those who ask within seconds share an answer. */
public final class Seatings {
    private static final Duration REUSE_PER_NODE = Duration.ofMillis(10);
    private static final Duration REUSE = Duration.ofSeconds(2);

    private final StoreClient store;
    private final NodeReports reports;
    private final Map<String, CompletableFuture<Seating>> latest = new HashMap<>();

    public Seatings(StoreClient store) {
        this.store = store;
        this.reports = new NodeReports(store);
    }

    public CompletableFuture<Seating> of(String placement) {
        CompletableFuture<Seating> seating = latest.get(placement);
        if (seating == null) {
            seating = PlacementGroups.of(store, placement)
                    .thenCompose(groups -> store.directory()
                            .nodes(store.metadata()::poll)
                            .thenCompose(nodes -> look(
                                    groups,
                                    nodes.stream()
                                            .filter(it -> it.ring()
                                                    .equals(PlacementName.parse(placement)
                                                            .ring()))
                                            .toList())));
            latest.put(placement, seating);
            seating.whenComplete((found, failure) -> store.loop()
                    .after(failure == null ? reuseOf(found) : Duration.ZERO, () -> latest.remove(placement)));
        }
        return seating;
    }

    private static Duration reuseOf(Seating seating) {
        return REUSE.plus(REUSE_PER_NODE.multipliedBy(seating.groups().stream()
                .flatMap(it -> it.hosts().stream())
                .distinct()
                .count()));
    }

    private CompletableFuture<Seating> look(List<Group> groups, List<NodeRef> ring) {
        if (groups.isEmpty()) {
            throw new Unavailable("this site's catalog to hear of the placement");
        }
        Map<String, Long> bySite = ring.stream().collect(Collectors.groupingBy(NodeRef::site, Collectors.counting()));
        if (groups.stream()
                .allMatch(group ->
                        group.sites().stream().allMatch(site -> bySite.getOrDefault(site, 0L) <= group.seats()))) {
            return CompletableFuture.completedFuture(new Seating(
                    groups.stream()
                            .map(it -> new Seating.Seats(it.id(), 0, List.of()))
                            .toList(),
                    false));
        }
        return store.nodes()
                .standings(store.metadata()::poll)
                .thenCompose(standings -> reports.ask(ring.stream()
                        .filter(it -> counts(it.site())
                                && groups.get(0).isIn(it.site())
                                && standings.of(it).stage().takesReplicas())
                        .toList()))
                .thenCompose(heard -> reports.readDoubtful(groups, this::counts, heard)
                        .thenApply(read -> measured(
                                groups.stream().map(store.directory()::remember).toList(), heard)));
    }

    private boolean counts(String site) {
        return !store.charters().shutsOut(site);
    }

    private Seating measured(List<Group> groups, Map<String, NodeCalls.Report> heard) {
        Seating.Host usual = new Seating.Host(
                "",
                "",
                mean(heard, NodeCalls.Report::usedBytes),
                mean(heard, NodeCalls.Report::freeBytes),
                mean(heard, NodeCalls.Report::rowsPerSecond),
                false);
        List<Seating.Seats> all = new ArrayList<>();
        for (Group group : groups) {
            List<Holder> holders = group.sites().stream()
                    .filter(this::counts)
                    .flatMap(it -> group.latestIn(it).stream())
                    .toList();
            long bytes = holders.stream()
                    .flatMap(holder ->
                            Optional.ofNullable(heard.get(holder.node().name()))
                                    .flatMap(it -> it.of(holder.id()))
                                    .stream())
                    .mapToLong(NodeCalls.ReplicaReport::bytes)
                    .max()
                    .orElse(0);
            all.add(new Seating.Seats(
                    group.id(),
                    bytes,
                    holders.stream()
                            .map(it -> hostOf(it.node(), heard.get(it.node().name()), usual))
                            .toList()));
        }
        return new Seating(all, !heard.isEmpty());
    }

    private static Seating.Host hostOf(NodeRef node, NodeCalls.@Nullable Report report, Seating.Host usual) {
        return report == null
                ? new Seating.Host(
                        node.name(), node.site(), usual.usedBytes(), usual.freeBytes(), usual.rowsPerSecond(), false)
                : new Seating.Host(
                        node.name(), node.site(), report.usedBytes(), report.freeBytes(), report.rowsPerSecond(), true);
    }

    private static long mean(Map<String, NodeCalls.Report> heard, ToLongFunction<NodeCalls.Report> figure) {
        return (long) heard.values().stream().mapToLong(figure).average().orElse(0);
    }
}
