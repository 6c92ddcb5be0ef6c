package dev.decant.server.monitoring;

import java.util.List;

/**
 * One ring in one site.
 *
 * @param failuresToOutage how many more nodes must fail, at the least, for some rows to lose their quorum
 */
public record RingHealth(
        String name,
        int nodes,
        List<String> down,
        List<String> catchingUp,
        List<String> full,
        List<String> nearlyFull,
        List<String> slow,
        int failuresToOutage) {

    static RingHealth of(String name, List<NodeStatus> nodes, int failuresToOutage) {
        return new RingHealth(
                name,
                nodes.size(),
                named(nodes, NodeStatus.DOWN),
                named(nodes, NodeStatus.CATCHING_UP),
                nodes.stream().filter(NodeStatus::isFull).map(NodeStatus::name).toList(),
                nodes.stream()
                        .filter(NodeStatus::isNearlyFull)
                        .map(NodeStatus::name)
                        .toList(),
                nodes.stream().filter(NodeStatus::isSlow).map(NodeStatus::name).toList(),
                failuresToOutage);
    }

    private static List<String> named(List<NodeStatus> nodes, String state) {
        return nodes.stream()
                .filter(node -> node.state().equals(state))
                .map(NodeStatus::name)
                .toList();
    }
}
