package dev.decant.mover.nodes;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.Safeguard;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which of a site's replicas change machines. Only those do that are on a node which is leaving or nearly full, that share a
 * rack without need, or that an arriving node takes as its share. So a ring at rest copies nothing while its disks have room.
 *
 * <p>Each placement is spread by itself, in proportion to the sizes of the disks. A planner counts what it has proposed as done, so
 * it answers one question.
 */
final class ReplicaPlanner {
    private static final long LEAST_WEIGHT = 1 << 20;
    private static final int WEIGHT_OF_EMPTY_PARTS = 16;
    private static final int INCOMING_AT_ONCE = 4;
    private static final int MOST_IN_A_ROUND = 128;

    /** A move has to narrow a gap of this many times its size, so that disks which differ only a little are left alone. */
    private static final double WORTHWHILE = 1.25;

    private record Seat(PlannedGroup group, int number) {
        PlannedNode node() {
            return group.nodes.get(number);
        }

        Holder holder() {
            return group.latest.get(number);
        }
    }

    private final SiteSurvey survey;
    private final Map<String, PlannedNode> nodes = new TreeMap<>();
    private final List<Seat> seats = new ArrayList<>();
    private final Map<String, Set<String>> racks = new HashMap<>();
    private final Set<String> ringsWithRoom;
    private final List<Succession> proposed = new ArrayList<>();

    /** @param dead the nodes that have been down for so long that they are replaced unasked */
    ReplicaPlanner(SiteSurvey survey, Set<String> dead) {
        this.survey = survey;
        survey.nodes().forEach(it -> nodes.put(it.name(), new PlannedNode(survey, it, dead.contains(it.name()))));
        nodes.values().stream()
                .filter(it -> it.stage.takesReplicas() && !it.isDead)
                .forEach(it -> racks.computeIfAbsent(it.ref.ring(), ring -> new HashSet<>())
                        .add(it.ref.rack()));
        List<PlannedGroup> groups =
                survey.groups().stream().map(it -> new PlannedGroup(survey, it)).toList();
        Map<String, Double> means = groups.stream()
                .collect(Collectors.groupingBy(PlannedGroup::placement, Collectors.averagingLong(it -> it.bytes)));
        for (PlannedGroup group : groups) {
            group.weight = group.bytes
                    + Math.max(
                            LEAST_WEIGHT,
                            means.getOrDefault(group.placement(), 0.0).longValue() / WEIGHT_OF_EMPTY_PARTS);
            group.latest.forEach(it -> seat(group, it));
            group.group.holders().stream()
                    .filter(it -> !group.latest.contains(it) && survey.hasFolder(it))
                    .forEach(it -> Optional.ofNullable(nodes.get(it.node().name()))
                            .ifPresent(node -> node.expectToLose(group.bytes)));
        }
        ringsWithRoom = nodes.values().stream()
                .filter(it -> it.takes && it.staysRoomy(0))
                .map(it -> it.ref.ring())
                .collect(Collectors.toSet());
    }

    private void seat(PlannedGroup group, Holder holder) {
        PlannedNode node =
                nodes.computeIfAbsent(holder.node().name(), unlisted -> new PlannedNode(survey, holder.node(), false));
        node.add(group.placement(), group.weight);
        if (!holder.admitted()) {
            node.expect(group.bytes - PlannedGroup.bytesOf(survey, holder));
            // One that waits for a neighbour must not keep the node from taking others.
            node.incoming -=
                    survey.othersVote(group.group, holder.seat()) || survey.waitsOnlyForRoom(group.group, holder.seat())
                            ? 0
                            : 1;
        }
        group.nodes.add(node);
        seats.add(new Seat(group, holder.seat()));
    }

    /** Those that may begin now, the most urgent first. */
    List<Succession> next() {
        seats.stream().filter(this::needsWord).forEach(this::giveWord);
        Set<PlannedNode> needed = drainsThatMustWait();
        needed.forEach(it -> it.takes = !survey.isDown(it.ref));
        seats.stream()
                .filter(this::hasLostItsSuccessor)
                .forEach(seat -> placeFor(seat, true).ifPresent(to -> propose(seat, to, false)));
        rebuildBesideFullDisks();
        List<Seat> leaving = seats.stream()
                .filter(it -> it.node().isLeaving() && survey.othersVote(it.group.group, it.number))
                .toList();
        leaving.stream()
                .filter(it -> !survey.votes(it.holder()))
                .limit(MOST_IN_A_ROUND)
                .forEach(this::rebuild);
        relieveFullNodes();
        leaving.stream()
                .filter(it -> it.node().stage.isLeaving()
                        && !needed.contains(it.node())
                        && it.group.canMove()
                        && it.group.isAtRest())
                .limit(MOST_IN_A_ROUND)
                .forEach(seat -> placeFor(seat, false).ifPresent(to -> proposeUnlessBusy(seat, to)));
        seats.stream()
                .filter(it -> (sharesRackWithoutNeed(it) || sharesNode(it)) && it.group.isAtRest())
                .limit(MOST_IN_A_ROUND)
                .forEach(seat -> placeFor(seat, false).ifPresent(to -> proposeUnlessBusy(seat, to)));
        List<PlannedNode> arriving = new ArrayList<>(nodes.values());
        arriving.removeIf(it -> it.stage != Standing.Stage.ARRIVING || !it.takes);
        while (!arriving.isEmpty() && proposed.size() < MOST_IN_A_ROUND) {
            PlannedNode emptiest = Collections.min(arriving, Comparator.comparingDouble(it -> it.fill(0)));
            Optional<Seat> share = emptiest.incoming < INCOMING_AT_ONCE
                    ? shareFor(emptiest, PlannedGroup::isAtRest)
                    : Optional.empty();
            share.ifPresentOrElse(seat -> propose(seat, emptiest, false), () -> arriving.remove(emptiest));
        }
        return proposed;
    }

    /** A group with two replicas that are too full to join has no quorum until one has a successor. They go one at a time. */
    private void rebuildBesideFullDisks() {
        for (Seat seat : seats) {
            Group group = seat.group.group;
            if (proposed.size() < MOST_IN_A_ROUND
                    && seat.node().isLeaving()
                    && survey.waitsOnlyForRoom(group, seat.number)
                    && !survey.othersVote(group, seat.number)
                    && !isProposed(group)) {
                rebuild(seat);
            }
        }
    }

    /**
     * The largest replicas that fit elsewhere go first, until the node is no longer nearly full. One that fits nowhere stays, and votes.
     * One that refuses rows is as good as lost, so it may go to any rack.
     */
    private void relieveFullNodes() {
        List<Seat> crowded = seats.stream()
                .filter(it -> it.node().needsRelief() && ringsWithRoom.contains(it.group.ring()) && it.group.canMove())
                .sorted(Comparator.<Seat>comparingLong(it -> it.group.bytes).reversed())
                .toList();
        for (Seat seat : crowded) {
            if (proposed.size() < MOST_IN_A_ROUND && seat.node().needsRelief() && mayBeRelieved(seat)) {
                placeFor(
                                seat,
                                survey.isFull(seat.holder()),
                                it -> it.staysRoomy(seat.group.bytes) && seat.group.isOpenTo(seat.number, it))
                        .ifPresent(to -> proposeUnlessBusy(seat, to));
            }
        }
    }

    /** A replica that does not vote and has room is left to catch up first. */
    private boolean mayBeRelieved(Seat seat) {
        Group group = seat.group.group;
        return seat.group.isAtRest()
                || (survey.isFull(seat.holder())
                        && !survey.votes(seat.holder())
                        && (survey.othersVote(group, seat.number) || survey.waitsOnlyForRoom(group, seat.number))
                        && !isProposed(group));
    }

    private boolean isProposed(Group group) {
        return proposed.stream().anyMatch(it -> it.from().id().group() == group.id());
    }

    /** A replica that is not lost anyway goes to no node that would have to pass it on. Where all disks are as full, none would. */
    private boolean hasRoom(PlannedNode node, PlannedGroup group, boolean isUrgent) {
        return node.hasRoom(group.bytes, isUrgent)
                && (isUrgent || !node.wouldNeedRelief(group.bytes) || !ringsWithRoom.contains(group.ring()));
    }

    /** If too few nodes would stay for all of a ring's drains to end, some wait, so that the others can. */
    private Set<PlannedNode> drainsThatMustWait() {
        Map<String, Integer> staying = new HashMap<>();
        nodes.values().stream()
                .filter(it -> it.stage.takesReplicas())
                .forEach(it -> staying.merge(it.ref.ring(), 1, Integer::sum));
        return nodes.values().stream()
                .filter(it -> it.stage == Standing.Stage.DRAINING
                        && staying.merge(it.ref.ring(), 1, Integer::sum) <= Group.FULL_SEATS)
                .collect(Collectors.toSet());
    }

    /** All that an arriving node has yet to take. */
    List<Succession> shareOf(NodeRef node) {
        PlannedNode to = requireNonNull(nodes.get(node.name()));
        for (Optional<Seat> next = shareFor(to, any -> true); next.isPresent(); next = shareFor(to, any -> true)) {
            propose(next.get(), to, false);
        }
        return proposed;
    }

    /** Unlike the other questions, this one proposes nothing. A group that was founded beside a dead node may never vote, nor move. */
    boolean hasItsShare(NodeRef node) {
        return sharesFor(requireNonNull(nodes.get(node.name())), PlannedGroup::hasAVoter)
                .findAny()
                .isEmpty();
    }

    /** Where all replicas of the leaving nodes of one ring would go. Those that have nowhere are left out. */
    List<Succession> departures(String ring) {
        for (Seat seat : seats) {
            if (seat.node().isLeaving() && seat.group.ring().equals(ring)) {
                // A node that is handing another seat over will be free by this one's turn.
                placeFor(seat, seat.node().stage.isRemoved(), it -> !seat.group.nodes.contains(it))
                        .ifPresent(to -> propose(seat, to, false));
            }
        }
        return proposed;
    }

    /** A successor cannot begin beside a neighbour that does not vote, and one without two neighbours needs its predecessor. */
    private boolean needsWord(Seat seat) {
        Group group = seat.group.group;
        if (seat.group.isAtRest() || survey.hasVoter(group, seat.number)) {
            return false;
        }
        boolean othersVote = survey.othersVote(group, seat.number);
        List<Holder> candidates = group.candidatesIn(survey.site()).stream()
                .filter(it -> it.seat() == seat.number)
                .toList();
        // The word for a successor that never voted says nothing of the writes that its predecessor holds.
        boolean anyHasVoted =
                Safeguard.WORD_NAMES_THE_HOLDER.holds() && candidates.stream().anyMatch(Holder::admitted);
        if (!othersVote && wasFoundedOnAGoneNode(seat)) {
            return true;
        }
        return !(othersVote && seat.group.canMove())
                && candidates.stream()
                        .filter(it -> it.admitted() || !anyHasVoted)
                        .map(it -> survey.stageOf(it.node()))
                        .anyMatch(it -> it == Standing.Stage.GIVEN_UP || (it.isRemoved() && othersVote));
    }

    /**
     * Another site may make a group before it hears that a node has left, and the other replicas would wait for that node for ever. But
     * it may have voted there after all, between the last look at it and its going.
     */
    private boolean wasFoundedOnAGoneNode(Seat seat) {
        Holder holder = seat.group.group.admitted(survey.site(), seat.number);
        return survey.stageOf(holder.node()) == Standing.Stage.GONE
                && (survey.isUnmet(seat.group.group, holder) || !Safeguard.GONE_NODE_NEVER_VOTED.holds());
    }

    private void giveWord(Seat seat) {
        if (seat.node().stage.isRemoved() || survey.isDown(seat.node().ref)) {
            placeFor(seat, true).ifPresentOrElse(to -> propose(seat, to, true), () -> freeANodeFor(seat, true));
        } else {
            proposed.add(new Succession(seat.holder(), seat.holder().node(), 0, true));
        }
    }

    /** The neighbours' joins may be waiting for one that had begun. A later one needs no word, as it joins through their predecessor. */
    private boolean hasLostItsSuccessor(Seat seat) {
        return !seat.holder().admitted()
                && seat.group.canMove()
                && (seat.node().stage.isRemoved() || seat.node().isDead)
                && !survey.hasVoter(seat.group.group, seat.number)
                && !survey.othersVote(seat.group.group, seat.number);
    }

    /** Also for a successor that has died on its way. One that is alive is left to arrive first, unless it has no room to. */
    private void rebuild(Seat seat) {
        PlannedNode node = seat.node();
        if (seat.group.canMove()
                && (node.stage.isRemoved() || survey.isDown(node.ref) || survey.isFull(seat.holder()))) {
            placeFor(seat, true).ifPresentOrElse(to -> proposeUnlessBusy(seat, to), () -> freeANodeFor(seat, false));
        }
    }

    /** The only spare node may be named for another seat, where it cannot begin beside the dead. That seat then stays on its machine. */
    private void freeANodeFor(Seat lost, boolean isByWord) {
        PlannedGroup group = lost.group;
        for (int number = 0; number < group.nodes.size(); number++) {
            Seat other = new Seat(group, number);
            Holder holding = group.group.admitted(survey.site(), number);
            if (number != lost.number
                    && !survey.isDown(holding.node())
                    && !survey.stageOf(holding.node()).isRemoved()
                    && other.node().takes
                    && other.node().hasRoom(group.bytes, true)
                    && !other.node().ref.name().equals(holding.node().name())) {
                propose(other, requireNonNull(nodes.get(holding.node().name())), isByWord);
                return;
            }
        }
    }

    private boolean sharesRackWithoutNeed(Seat seat) {
        return hasEnoughRacks(seat) && seat.group.canMove() && seat.group.rackMates(seat.number, seat.node()) > 0;
    }

    /** Two movers may have named one node at once. */
    private static boolean sharesNode(Seat seat) {
        return seat.group.canMove() && seat.group.nodes.indexOf(seat.node()) < seat.number;
    }

    private boolean hasEnoughRacks(Seat seat) {
        return racks.getOrDefault(seat.group.ring(), Set.of()).size() >= Group.FULL_SEATS;
    }

    /**
     * The least full of the nodes in the best rack. Among those that are about as full, one that has had the group before comes first,
     * so that a ring which shrinks node by node copies nothing twice. A node on which the group began may have one replica more.
     *
     * @param isUrgent the replica is missing, and a second one in some rack is better than none
     */
    private Optional<PlannedNode> placeFor(Seat seat, boolean isUrgent) {
        return placeFor(seat, isUrgent, it -> seat.group.isOpenTo(seat.number, it));
    }

    private Optional<PlannedNode> placeFor(Seat seat, boolean isUrgent, Predicate<PlannedNode> isFree) {
        PlannedGroup group = seat.group;
        List<PlannedNode> open = nodes.values().stream()
                .filter(it -> it.takes
                        && it.ref.ring().equals(group.ring())
                        && hasRoom(it, group, isUrgent)
                        && isFree.test(it))
                .toList();
        int fewestMates = hasEnoughRacks(seat) && !isUrgent
                ? 0
                : open.stream()
                        .mapToInt(it -> group.rackMates(seat.number, it))
                        .min()
                        .orElse(0);
        Map<Boolean, List<PlannedNode>> byNeed = open.stream()
                .filter(it -> group.rackMates(seat.number, it) == fewestMates)
                .collect(Collectors.partitioningBy(it -> it.wouldNeedRelief(group.bytes)));
        List<PlannedNode> apart =
                requireNonNull(byNeed.get(requireNonNull(byNeed.get(false)).isEmpty()));
        double aboutLeast = apart.stream()
                .mapToDouble(it -> it.fill(group.placement(), 1.5 * group.weight))
                .min()
                .orElse(0);
        return apart.stream()
                .filter(it -> it.fill(group.placement(), firstRankOn(it, group.group) == 0 ? 0 : (double) group.weight)
                        <= aboutLeast)
                .min(Comparator.<PlannedNode>comparingLong(it -> firstRankOn(it, group.group))
                        .thenComparingDouble(it -> it.fill((double) group.weight)));
    }

    private static long firstRankOn(PlannedNode node, Group group) {
        return group.holders().stream()
                .filter(it -> it.node().name().equals(node.ref.name()))
                .mapToLong(it -> it.id().rank())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** The replica whose move to the node evens the disks out most, if any does. */
    private Optional<Seat> shareFor(PlannedNode to, Predicate<PlannedGroup> isReady) {
        return sharesFor(to, isReady)
                .max(Comparator.<Seat, Boolean>comparing(it -> evensPlacement(it, to))
                        .thenComparingDouble(it -> gain(it, to)));
    }

    private Stream<Seat> sharesFor(PlannedNode to, Predicate<PlannedGroup> isReady) {
        return seats.stream()
                .filter(it -> it.group.canMove()
                        && isReady.test(it.group)
                        && it.group.ring().equals(to.ref.ring()))
                .filter(it -> !it.node().isLeaving()
                        && it.group.rackMates(it.number, to) <= it.group.rackMates(it.number, it.node()))
                .filter(it -> isWorthwhile(it, to) && hasRoom(to, it.group, false) && it.group.isOpenTo(it.number, to));
    }

    private static boolean isWorthwhile(Seat seat, PlannedNode to) {
        double half = WORTHWHILE * seat.group.weight / 2;
        // Empty groups will fill. A node that took them all, for want of a large one, could never be evened out by
        // moving tables.
        boolean hoards = 2 * seat.group.bytes < seat.group.weight
                && seat.node().density(seat.group.placement(), -0.5) <= 1.01 * to.density(seat.group.placement(), 0.5);
        return (evensPlacement(seat, to) && !hoards)
                || (!to.holds(seat.group.placement()) && seat.node().fill(-half) > to.fill(half));
    }

    private static boolean evensPlacement(Seat seat, PlannedNode to) {
        double half = WORTHWHILE * seat.group.weight / 2;
        return seat.node().fill(seat.group.placement(), -half) > to.fill(seat.group.placement(), half);
    }

    /** How much it takes off the sum of the squares of the disks' fills, each counted by its size. */
    private static double gain(Seat seat, PlannedNode to) {
        String placement = seat.group.placement();
        double half = seat.group.weight / 2.0;
        return half
                * (seat.node().fill(placement, -half)
                        - to.fill(placement, half)
                        + seat.node().fill(-half)
                        - to.fill(half));
    }

    /** It waits for the best node, and does not take the second best. */
    private void proposeUnlessBusy(Seat seat, PlannedNode to) {
        if (to.incoming < INCOMING_AT_ONCE) {
            propose(seat, to, false);
        }
    }

    private void propose(Seat seat, PlannedNode to, boolean isByWord) {
        PlannedGroup group = seat.group;
        proposed.add(new Succession(seat.holder(), to.ref, group.bytes, isByWord));
        seat.node().add(group.placement(), -group.weight);
        seat.node().expectToLose(group.bytes);
        to.add(group.placement(), group.weight);
        to.expect(group.bytes);
        group.nodes.set(seat.number, to);
        group.isChanging = true;
    }
}
