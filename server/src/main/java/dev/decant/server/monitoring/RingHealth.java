package dev.decant.server.monitoring;

import dev.decant.bulk.NodeStatus;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One ring in one site.
 *
 * @param failuresToOutage how many more nodes must fail, at the least, for some rows to lose their quorum
 */
public record RingHealth(String name, int nodes, List<String> down, List<String> catchingUp, int failuresToOutage) {
    private static final int REPLICAS = 3;

    /** @param nodes in the order of their tokens, so that each row lies on three in a row */
    static RingHealth of(String name, List<NodeStatus> nodes) {
        int replicas = Math.min(REPLICAS, nodes.size());
        long fewestUp = IntStream.range(0, nodes.size())
                .mapToLong(first -> IntStream.range(first, first + replicas)
                        .filter(i -> nodes.get(i % nodes.size()).state().equals(NodeStatus.UP))
                        .count())
                .min()
                .orElse(0);
        return of(name, nodes, (int) Math.max(0, fewestUp - replicas / 2));
    }

    static RingHealth of(String name, List<NodeStatus> nodes, int failuresToOutage) {
        return new RingHealth(
                name,
                nodes.size(),
                named(nodes, NodeStatus.DOWN),
                named(nodes, NodeStatus.CATCHING_UP),
                failuresToOutage);
    }

    private static List<String> named(List<NodeStatus> nodes, String state) {
        return nodes.stream()
                .filter(node -> node.state().equals(state))
                .map(NodeStatus::name)
                .toList();
    }
}
