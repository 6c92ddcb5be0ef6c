package dev.decant.store.catalog;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.RequestRefused;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the nodes of new groups: in each site the least used of a ring, on different racks as far as it has them. */
final class GroupPlanner {
    private final Map<String, List<NodeRef>> bySite = new TreeMap<>();
    private final Map<String, Integer> replicas = new HashMap<>();

    GroupPlanner(List<NodeRef> nodes, String ring, List<String> sites) {
        for (String site : sites) {
            List<NodeRef> here = nodes.stream()
                    .filter(it -> it.ring().equals(ring) && it.site().equals(site))
                    .sorted(Comparator.comparing(NodeRef::name))
                    .toList();
            if (here.isEmpty()) {
                throw new RequestRefused(
                        RequestRefused.Kind.INVALID,
                        "invalid-placement",
                        "ring %s has no node in %s; the rings are %s"
                                .formatted(
                                        ring,
                                        site,
                                        nodes.stream()
                                                .map(NodeRef::ring)
                                                .distinct()
                                                .sorted()
                                                .toList()));
            }
            bySite.put(site, here);
        }
    }

    /** Enough to spread over twice as many nodes, and to give each of today's the same number. */
    int groupsWanted() {
        return groupsWanted(bySite.values().stream().mapToInt(List::size).max().orElseThrow());
    }

    static int groupsWanted(int nodes) {
        return nodes % Group.FULL_SEATS == 0 ? 2 * nodes / Group.FULL_SEATS : nodes;
    }

    /** Counts the replicas of a group that is there already. */
    private void count(Group group) {
        group.sites()
                .forEach(site -> group.latestIn(site)
                        .forEach(it -> replicas.merge(it.node().name(), 1, Integer::sum)));
    }

    /** As many as the ring should have beyond those that it has. */
    List<Group> planBeside(List<Group> existing, Group model, List<String> sites, RandomGenerator random) {
        existing.forEach(this::count);
        return Stream.generate(() ->
                        plan(random.nextLong(Group.FIRST_DRAWN, 1L << 56), model.placement(), model.cold(), sites))
                .map(it -> new Group(it.id(), it.placement(), it.cold(), it.seats(), it.holders(), model.only()))
                .limit(Math.max(0, groupsWanted() - existing.size()))
                .toList();
    }

    /** What a site has for itself alone: its catalog, and a ballot group for every three nodes of the ring. */
    List<Group> planOwn(int number, String site) {
        int ballots = Math.max(
                1,
                Math.min(Group.MOST_OF_BALLOTS, requireNonNull(bySite.get(site)).size() / Group.FULL_SEATS));
        return Stream.concat(
                        Stream.of(Group.catalogOfSite(number)),
                        IntStream.range(0, ballots).mapToObj(index -> Group.ballotsOfSite(number, index)))
                .map(id -> plan(id, "", false, List.of(site)))
                .toList();
    }

    Group plan(long id, String placement, boolean cold, List<String> sites) {
        return plan(
                id,
                placement,
                cold,
                sites,
                Math.min(
                        Group.FULL_SEATS,
                        bySite.values().stream().mapToInt(List::size).min().orElseThrow()));
    }

    /** The part of a group that lies in a new site. */
    Group extend(Group group, String site) {
        return plan(group.id(), group.placement(), group.cold(), List.of(site), group.seats());
    }

    private Group plan(long id, String placement, boolean cold, List<String> sites, int seats) {
        List<Holder> holders = new ArrayList<>();
        for (String site : sites) {
            List<NodeRef> chosen = new ArrayList<>();
            for (int seat = 0; seat < seats; seat++) {
                NodeRef node = requireNonNull(bySite.get(site)).stream()
                        .filter(it -> !chosen.contains(it))
                        .min(Comparator.<NodeRef>comparingLong(it -> chosen.stream()
                                        .filter(other -> other.rack().equals(it.rack()))
                                        .count())
                                .thenComparingInt(it -> replicas.getOrDefault(it.name(), 0)))
                        .orElseThrow();
                chosen.add(node);
                replicas.merge(node.name(), 1, Integer::sum);
                holders.add(new Holder(new ReplicaId(id, site, seat, 0), node, true));
            }
        }
        return new Group(id, placement, cold, seats, List.of()).merge(holders);
    }
}
