package dev.decant.store.catalog;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.RequestRefused;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the nodes of new groups: in each site the least used of a ring, on different racks as far as it has them. */
public final class GroupPlanner {
    private final Map<String, Integer> sizes = new TreeMap<>();
    private final Map<String, NodeTurns> turns = new TreeMap<>();
    private final int replicasPerNode;

    GroupPlanner(List<NodeRef> nodes, String ring, List<String> sites) {
        this(nodes, ring, sites, GroupSizes.FEWEST);
    }

    public GroupPlanner(List<NodeRef> nodes, String ring, List<String> sites, int replicasPerNode) {
        this.replicasPerNode = replicasPerNode;
        for (String site : sites) {
            List<NodeRef> here = nodes.stream()
                    .filter(it -> it.ring().equals(ring) && it.site().equals(site))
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
            sizes.put(site, here.size());
            turns.put(site, new NodeTurns(here, unshuffledAmong(here.size())));
        }
    }

    /** A new site's part of many groups is planned without a number, so it is shuffled once a node has more than the fewest. */
    private int unshuffledAmong(int nodes) {
        if (nodes <= Group.FULL_SEATS) {
            return Integer.MAX_VALUE;
        }
        return replicasPerNode > GroupSizes.FEWEST ? 0 : GroupSizes.FEWEST + 1;
    }

    int groupsWanted() {
        return GroupSizes.groups(Collections.max(sizes.values()), replicasPerNode);
    }

    /** Counts the replicas of a group that is there already. */
    private void count(Group group) {
        turns.forEach((site, here) -> group.latestIn(site).forEach(it -> here.count(it.node())));
    }

    /** As many as the ring should have beyond those that it has. */
    public List<Group> planBeside(List<Group> existing, Group model, List<String> sites, RandomGenerator random) {
        existing.forEach(this::count);
        return Stream.generate(() ->
                        plan(random.nextLong(Group.FIRST_DRAWN, 1L << 56), model.placement(), model.cold(), sites))
                .map(it -> new Group(
                        it.id(), it.placement(), it.cold(), it.seats(), it.holders(), model.only(), model.bucket()))
                .limit(Math.max(0, groupsWanted() - existing.size()))
                .toList();
    }

    /** What a site has for itself alone: its catalog, and a ballot group for every three nodes of the ring. */
    List<Group> planOwn(int number, String site) {
        int ballots = Math.max(1, Math.min(Group.MOST_OF_BALLOTS, requireNonNull(sizes.get(site)) / Group.FULL_SEATS));
        return Stream.concat(
                        Stream.of(Group.catalogOfSite(number)),
                        IntStream.range(0, ballots).mapToObj(index -> Group.ballotsOfSite(number, index)))
                .map(id -> plan(id, "", false, List.of(site)))
                .toList();
    }

    Group plan(long id, String placement, boolean cold, List<String> sites) {
        return plan(id, placement, cold, sites, Math.min(Group.FULL_SEATS, Collections.min(sizes.values())));
    }

    /** The part of a group that lies in a new site. */
    Group extend(Group group, String site) {
        return plan(group.id(), group.placement(), group.cold(), List.of(site), group.seats());
    }

    private Group plan(long id, String placement, boolean cold, List<String> sites, int seats) {
        List<Holder> holders = new ArrayList<>();
        for (String site : sites) {
            List<NodeRef> chosen = requireNonNull(turns.get(site)).take(seats);
            for (int seat = 0; seat < seats; seat++) {
                holders.add(new Holder(new ReplicaId(id, site, seat, 0), chosen.get(seat), true));
            }
        }
        return new Group(id, placement, cold, seats, List.of()).merge(holders);
    }
}
