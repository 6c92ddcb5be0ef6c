package dev.decant.mover.nodes;

import dev.decant.mover.groups.PlacementGroups;
import dev.decant.protocol.port.Seating;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.support.Async;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
            Async.whenEnded(
                    seating,
                    (found, failure) -> store.loop()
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
                .thenCompose(standings -> gauge(
                        groups,
                        ring.stream()
                                .filter(it -> counts(it.site())
                                        && groups.get(0).isIn(it.site())
                                        && standings.of(it).stage().takesReplicas())
                                .toList()))
                .thenApply(gauges -> measured(
                        groups.stream().map(store.directory()::remember).toList(), gauges));
    }

    /** Another site that has many nodes, and has posted nothing of them, passes for silent. */
    private CompletableFuture<List<RingGauges>> gauge(List<Group> groups, List<NodeRef> nodes) {
        Map<String, Long> bySite = nodes.stream().collect(Collectors.groupingBy(NodeRef::site, Collectors.counting()));
        Predicate<String> isLarge = site -> bySite.getOrDefault(site, 0L) > RingGauges.MOST_ASKED;
        CompletableFuture<Map<String, RingGauges>> read =
                bySite.keySet().stream().anyMatch(isLarge)
                        ? RingGauges.posted(store, nodes.get(0).ring())
                        : CompletableFuture.completedFuture(Map.of());
        return read.thenCompose(posted -> {
            Predicate<String> isAsked = site -> counts(site)
                    && (!isLarge.test(site) || (site.equals(store.access().site()) && !posted.containsKey(site)));
            return reports.ask(
                            nodes.stream().filter(it -> isAsked.test(it.site())).toList())
                    .thenCompose(heard -> reports.readDoubtful(groups, isAsked, heard)
                            .thenApply(looked -> Stream.concat(
                                            Stream.of(RingGauges.of(heard.values())),
                                            posted.entrySet().stream()
                                                    .filter(it -> isLarge.test(it.getKey()))
                                                    .map(Map.Entry::getValue))
                                    .toList()));
        });
    }

    private boolean counts(String site) {
        return !store.charters().shutsOut(site);
    }

    private Seating measured(List<Group> groups, List<RingGauges> gauges) {
        Map<String, RingGauges.OfNode> heard = new HashMap<>();
        Map<Long, Long> bytes = new HashMap<>();
        for (RingGauges some : gauges) {
            some.nodes().forEach(it -> heard.put(it.name(), it));
            some.groups().forEach(it -> bytes.merge(it.id(), it.bytes(), Math::max));
        }
        Seating.Host usual = new Seating.Host(
                "",
                "",
                mean(heard, RingGauges.OfNode::usedBytes),
                mean(heard, RingGauges.OfNode::freeBytes),
                mean(heard, RingGauges.OfNode::rowsPerSecond),
                false);
        List<Seating.Seats> all = new ArrayList<>();
        for (Group group : groups) {
            List<Holder> holders = group.sites().stream()
                    .filter(this::counts)
                    .flatMap(it -> group.latestIn(it).stream())
                    .toList();
            all.add(new Seating.Seats(
                    group.id(),
                    bytes.getOrDefault(group.id(), 0L),
                    holders.stream()
                            .map(it -> hostOf(it.node(), heard.get(it.node().name()), usual))
                            .toList()));
        }
        return new Seating(all, !heard.isEmpty());
    }

    private static Seating.Host hostOf(NodeRef node, RingGauges.@Nullable OfNode report, Seating.Host usual) {
        return report == null
                ? new Seating.Host(
                        node.name(), node.site(), usual.usedBytes(), usual.freeBytes(), usual.rowsPerSecond(), false)
                : new Seating.Host(
                        node.name(), node.site(), report.usedBytes(), report.freeBytes(), report.rowsPerSecond(), true);
    }

    private static long mean(Map<String, RingGauges.OfNode> heard, ToLongFunction<RingGauges.OfNode> figure) {
        return (long) heard.values().stream().mapToLong(figure).average().orElse(0);
    }
}
