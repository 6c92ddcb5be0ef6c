package dev.decant.mover.nodes;

import dev.decant.mover.config.Placement;
import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.PlacementGroups;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.Founder;
import dev.decant.store.catalog.GroupSizes;
import dev.decant.store.catalog.NodeRegister;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives a placement more groups once its ring has grown or begins to fill, so that they stay small enough to share out and to rebuild.
 * It waits until any new nodes have taken their replicas. Two movers that do this at once only make a few groups too many.
 */
public final class GroupMaker {
    private static final int OFFERS_AT_ONCE = 16;

    private final StoreClient store;
    private final Settings settings;
    private final Supplier<Optional<SiteSurvey>> lastLook;
    private final NodeReports reports;
    private final Founder founder;

    /** @param lastLook at this site's nodes, which is empty unless this mover is in charge of them */
    public GroupMaker(StoreClient store, Settings settings, Supplier<Optional<SiteSurvey>> lastLook) {
        this.store = store;
        this.settings = settings;
        this.lastLook = lastLook;
        this.reports = new NodeReports(store);
        this.founder = new Founder(store);
    }

    public PeriodicTask routine() {
        return new PeriodicTask(store.loop(), store.events(), settings.limits()::placementPoll, this::round);
    }

    private CompletableFuture<?> round() {
        return lastLook.get().map(this::round).orElseGet(Async::done);
    }

    /** Only a site that holds a placement sees how much is in it. */
    private boolean isFirstSiteOf(Placement placement) {
        return settings.sites().stream().filter(placement::isIn).findFirst().equals(Optional.of(settings.site()));
    }

    private CompletableFuture<Void> round(SiteSurvey survey) {
        List<Placement> own = settings.placements().all().stream()
                .filter(it -> !it.closed() && isFirstSiteOf(it))
                .toList();
        if (own.isEmpty()) {
            return Async.done();
        }
        return store.directory()
                .nodes(store.metadata()::poll)
                .thenCompose(nodes -> store.nodes()
                        .standings(store.metadata()::poll)
                        .thenCompose(standings -> Async.forEach(
                                own,
                                own.size(),
                                placement -> attend(
                                        placement,
                                        nodes.stream()
                                                .filter(it -> serves(it, placement))
                                                .toList(),
                                        standings,
                                        survey))));
    }

    private boolean serves(NodeRef node, Placement placement) {
        return node.ring().equals(placement.ring())
                && placement.isIn(node.site())
                && !store.charters().shutsOut(node.site());
    }

    private CompletableFuture<Void> attend(
            Placement placement, List<NodeRef> ring, NodeRegister.Standings standings, SiteSurvey survey) {
        List<NodeRef> settled = ring.stream()
                .filter(it -> standings.of(it).stage() == Standing.Stage.SETTLED)
                .toList();
        List<NodeRef> passing =
                ring.stream().filter(it -> standings.of(it).stage().isPassing()).toList();
        int most = settled.stream().collect(Collectors.groupingBy(NodeRef::site)).values().stream()
                .mapToInt(List::size)
                .max()
                .orElse(0);
        int each = replicasPerNode(survey, placement, most);
        int wanted = GroupSizes.groups(most, each);
        if (placement.groups().isEmpty() || placement.groups().size() >= wanted) {
            return Async.done();
        }
        return PlacementGroups.of(store, placement)
                .thenCompose(offered -> offered.isEmpty() || offered.size() >= wanted
                        ? Async.done()
                        : reports.ask(Stream.concat(settled.stream(), passing.stream())
                                        .toList())
                                .thenCompose(heard -> passing.stream().anyMatch(it -> heard.containsKey(it.name()))
                                        ? Async.done()
                                        : grow(
                                                placement,
                                                offered,
                                                each,
                                                settled.stream()
                                                        .filter(it -> heard.containsKey(it.name()))
                                                        .toList())));
    }

    private static int replicasPerNode(SiteSurvey survey, Placement placement, int nodes) {
        Set<Long> groups = survey.groups().stream()
                .filter(it -> it.placement().equals(placement.name()))
                .map(Group::id)
                .collect(Collectors.toSet());
        List<NodeCalls.Report> ring = survey.reports().values().stream()
                .filter(it -> it.node().ring().equals(placement.ring())
                        && survey.stageOf(it.node()).takesReplicas())
                .toList();
        long bytes = ring.stream()
                .flatMap(it -> it.replicas().stream())
                .filter(it -> groups.contains(it.id().group()))
                .mapToLong(NodeCalls.ReplicaReport::bytes)
                .sum();
        return GroupSizes.replicasPerNode(nodes, GroupSizes.usualDisk(ring), bytes / Math.max(1, ring.size()));
    }

    /** It goes on with the groups that an earlier try has recorded. */
    private CompletableFuture<Void> grow(
            Placement placement, List<Group> offered, int replicasPerNode, List<NodeRef> nodes) {
        Set<Long> inUse = offered.stream().map(Group::id).collect(Collectors.toSet());
        return store.directory()
                .groupIds()
                .thenCompose(ids -> PlacementGroups.among(
                        store,
                        placement,
                        Stream.concat(offered.stream().map(Group::id), ids.stream())
                                .distinct()
                                .toList()))
                .thenCompose(known -> Async.forEach(
                                known, OFFERS_AT_ONCE, it -> store.directory().readGroup(it.id()))
                        .thenCompose(read -> founder.addGroups(
                                known.stream().map(store.directory()::remember).toList(), nodes, replicasPerNode))
                        .thenApply(added -> Stream.concat(known.stream(), added.stream())
                                .filter(it -> !inUse.contains(it.id()))
                                .toList()))
                .thenCompose(
                        waiting -> Async.forEach(waiting, OFFERS_AT_ONCE, it -> Async.bestEffort(founder.offer(it))));
    }
}
