package dev.decant.mover.nodes;

import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Whether a ring has the room to rebuild any one of its nodes. It is for an alert, which should fire before that node dies. */
public final class Headroom {
    private Headroom() {}

    /**
     * The replicas that would fit on no other disk if their node died, summed over the ring's nodes. A ring that has no node to spare
     * gives zero: its operator knows that a dead node needs a new one.
     */
    public static int replicasWithNowhereToGo(SiteSurvey survey, String ring) {
        List<PlannedNode> open = survey.nodes().stream()
                .filter(it -> it.ring().equals(ring))
                .map(it -> new PlannedNode(survey, it, false))
                .filter(it -> it.takes)
                .sorted(Comparator.comparingLong(PlannedNode::roomForTheLost).reversed())
                .toList();
        if (open.size() <= Group.FULL_SEATS) {
            return 0;
        }
        Map<String, List<PlannedGroup>> byNode = new HashMap<>();
        survey.groups().stream()
                .map(it -> new PlannedGroup(survey, it))
                .filter(it -> it.canMove() && it.ring().equals(ring))
                .sorted(Comparator.<PlannedGroup>comparingLong(it -> it.bytes).reversed())
                .forEach(group -> group.latest.forEach(
                        it -> byNode.computeIfAbsent(it.node().name(), first -> new ArrayList<>())
                                .add(group)));
        return byNode.values().stream().mapToInt(it -> leftOver(it, open)).sum();
    }

    /** Each of one node's replicas goes to the disk that then has most room. Only the roomiest few can be that. */
    private static int leftOver(List<PlannedGroup> largestFirst, List<PlannedNode> roomiestFirst) {
        Map<String, Long> room = new HashMap<>();
        roomiestFirst.stream()
                .limit((long) largestFirst.size() + Group.FULL_SEATS)
                .forEach(it -> room.put(it.ref.name(), it.roomForTheLost()));
        int left = 0;
        for (PlannedGroup group : largestFirst) {
            List<String> holding =
                    group.latest.stream().map(Holder::node).map(it -> it.name()).toList();
            Optional<Map.Entry<String, Long>> best = room.entrySet().stream()
                    .filter(it -> it.getValue() >= group.bytes && !holding.contains(it.getKey()))
                    .max(Map.Entry.comparingByValue());
            best.ifPresent(it -> it.setValue(it.getValue() - group.bytes));
            left += best.isPresent() ? 0 : 1;
        }
        return left;
    }
}
