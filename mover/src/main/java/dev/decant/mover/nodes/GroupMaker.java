package dev.decant.mover.nodes;

import dev.decant.mover.config.Placement;
import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.PlacementGroups;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.catalog.Founder;
import dev.decant.store.catalog.NodeRegister;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives a placement more groups once its ring has grown, so that they stay small enough to share out. It waits until the new nodes
 * have taken their replicas. Two movers that do this at once only make a few groups too many.
 */
public final class GroupMaker {
    private static final int OFFERS_AT_ONCE = 16;

    private final StoreClient store;
    private final Settings settings;
    private final BooleanSupplier isInCharge;
    private final NodeReports reports;
    private final Founder founder;

    public GroupMaker(StoreClient store, Settings settings, BooleanSupplier isInCharge) {
        this.store = store;
        this.settings = settings;
        this.isInCharge = isInCharge;
        this.reports = new NodeReports(store);
        this.founder = new Founder(store);
    }

    public PeriodicTask routine() {
        return new PeriodicTask(store.loop(), store.events(), settings.limits()::placementPoll, this::round);
    }

    private CompletableFuture<?> round() {
        if (!settings.sites().get(0).equals(settings.site()) || !isInCharge.getAsBoolean()) {
            return Async.done();
        }
        return store.directory()
                .nodes(store.metadata()::poll)
                .thenCompose(nodes -> store.nodes()
                        .standings(store.metadata()::poll)
                        .thenCompose(standings -> Async.map(
                                settings.placements().all().stream()
                                        .filter(it -> !it.closed())
                                        .toList(),
                                placement -> attend(
                                        placement,
                                        nodes.stream()
                                                .filter(it -> serves(it, placement))
                                                .toList(),
                                        standings))));
    }

    private boolean serves(NodeRef node, Placement placement) {
        return node.ring().equals(placement.ring())
                && placement.isIn(node.site())
                && !store.charters().shutsOut(node.site());
    }

    private CompletableFuture<Void> attend(Placement placement, List<NodeRef> ring, NodeRegister.Standings standings) {
        List<NodeRef> settled = ring.stream()
                .filter(it -> standings.of(it).stage() == Standing.Stage.SETTLED)
                .toList();
        List<NodeRef> passing =
                ring.stream().filter(it -> standings.of(it).stage().isPassing()).toList();
        int most = settled.stream().collect(Collectors.groupingBy(NodeRef::site)).values().stream()
                .mapToInt(List::size)
                .max()
                .orElse(0);
        if (placement.groups().isEmpty() || !Founder.isShort(placement.groups().size(), most)) {
            return Async.done();
        }
        return PlacementGroups.of(store, placement)
                .thenCompose(offered -> offered.isEmpty() || !Founder.isShort(offered.size(), most)
                        ? Async.done()
                        : reports.ask(Stream.concat(settled.stream(), passing.stream())
                                        .toList())
                                .thenCompose(heard -> passing.stream().anyMatch(it -> heard.containsKey(it.name()))
                                        ? Async.done()
                                        : grow(
                                                placement,
                                                offered,
                                                settled.stream()
                                                        .filter(it -> heard.containsKey(it.name()))
                                                        .toList())));
    }

    /** It goes on with the groups that an earlier try has recorded. */
    private CompletableFuture<Void> grow(Placement placement, List<Group> offered, List<NodeRef> nodes) {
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
                                known.stream().map(store.directory()::remember).toList(), nodes))
                        .thenApply(added -> Stream.concat(known.stream(), added.stream())
                                .filter(it -> !inUse.contains(it.id()))
                                .toList()))
                .thenCompose(
                        waiting -> Async.forEach(waiting, OFFERS_AT_ONCE, it -> Async.bestEffort(founder.offer(it))));
    }
}
