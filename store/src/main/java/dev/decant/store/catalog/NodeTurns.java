package dev.decant.store.catalog;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.row.Key;
import dev.decant.store.format.NodeRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The order in which the nodes of one ring and site are given replicas: those with the fewest first. Equals go by their names, or are
 * shuffled anew for each further replica. Nodes that shared all their groups would bear all of each other's rebuilds.
 */
final class NodeTurns {
    private record Turn(NodeRef node, int replicas, double lot) {}

    private static final Comparator<Turn> ORDER = Comparator.comparingInt(Turn::replicas)
            .thenComparingDouble(Turn::lot)
            .thenComparing(it -> it.node.name());

    private final Map<String, Turn> byName = new HashMap<>();
    private final Map<String, NavigableSet<Turn>> byRack = new LinkedHashMap<>();
    private final Map<Integer, Map<String, Double>> lotsByRound = new HashMap<>();
    private final List<NodeRef> nodes;
    private final int unshuffled;

    /** @param unshuffled so many of a node's replicas go by its name, and so have the same neighbours, with whom they share calls */
    NodeTurns(List<NodeRef> nodes, int unshuffled) {
        this.nodes = nodes;
        this.unshuffled = unshuffled;
        nodes.forEach(it -> put(it, 0));
    }

    /** Notes a replica on the node, unless that takes no turns. */
    void count(NodeRef node) {
        Turn before = byName.get(node.name());
        if (before != null) {
            requireNonNull(byRack.get(before.node.rack())).remove(before);
            put(before.node, before.replicas + 1);
        }
    }

    /** The nodes of a new group, on different racks as far as there are any. */
    List<NodeRef> take(int seats) {
        List<NodeRef> chosen = new ArrayList<>();
        while (chosen.size() < seats) {
            NodeRef next = nextBeside(chosen);
            chosen.add(next);
            count(next);
        }
        return chosen;
    }

    /** It runs for every replica of thousands of groups, on the caller's loop. So it looks only at the first of each rack. */
    private NodeRef nextBeside(List<NodeRef> chosen) {
        Turn best = null;
        int fewestMates = Integer.MAX_VALUE;
        for (NavigableSet<Turn> rack : byRack.values()) {
            Turn first = rack.first();
            int mates = 0;
            for (NodeRef other : chosen) {
                mates += other.rack().equals(first.node.rack()) ? 1 : 0;
            }
            if (mates > 0) {
                first = rack.stream()
                        .filter(it -> !chosen.contains(it.node))
                        .findFirst()
                        .orElse(null);
            }
            if (first != null
                    && (best == null
                            || mates < fewestMates
                            || (mates == fewestMates && ORDER.compare(first, best) < 0))) {
                best = first;
                fewestMates = mates;
            }
        }
        return requireNonNull(best).node;
    }

    /** Each rack is shuffled by itself. If a round ended with several nodes of one rack, they could not share its last groups. */
    private Map<String, Double> draw(int round) {
        Map<String, Long> hashes = nodes.stream()
                .collect(Collectors.toMap(
                        NodeRef::name, it -> Key.of(round + "/" + it.name()).hash(), Math::min));
        Map<String, Double> lots = new HashMap<>();
        for (List<NodeRef> rack : nodes.stream()
                .sorted(Comparator.comparingLong(it -> requireNonNull(hashes.get(it.name()))))
                .collect(Collectors.groupingBy(NodeRef::rack))
                .values()) {
            for (int i = 0; i < rack.size(); i++) {
                lots.put(rack.get(i).name(), (i + 0.5) / rack.size());
            }
        }
        return lots;
    }

    private void put(NodeRef node, int replicas) {
        Turn turn = new Turn(
                node,
                replicas,
                replicas < unshuffled
                        ? 0
                        : requireNonNull(lotsByRound
                                .computeIfAbsent(replicas, this::draw)
                                .get(node.name())));
        byName.put(node.name(), turn);
        byRack.computeIfAbsent(node.rack(), first -> new TreeSet<>(ORDER)).add(turn);
    }
}
