package dev.decant.node.fence;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides when a node that may have lost its markers has heard enough to be sure of them again. A fence is on every node of
 * every site that remains, so one neighbour that is sure will do. Otherwise it needs all of its neighbours, and every site
 * that it does not know to be retired: any one of those may itself be retired, and not know it.
 *
 * @param <P> a node
 */
final class FenceInquiry<P> {
    private final String ownSite;
    private final Map<String, List<P>> peersBySite;
    /** Whether each peer that has answered was sure. */
    private final Map<P, Boolean> answers = new ConcurrentHashMap<>();

    FenceInquiry(String ownSite, Map<P, String> siteOfPeer) {
        this.ownSite = ownSite;
        this.peersBySite = siteOfPeer.keySet().stream().collect(groupingBy(siteOfPeer::get));
    }

    /** Only once the peer's fences are this node's too. */
    void heard(P peer, boolean wasSure) {
        answers.put(peer, wasSure);
    }

    boolean isOver(Set<String> retired) {
        return hasSureNode(peersBySite.getOrDefault(ownSite, List.of()))
                || peersBySite.entrySet().stream()
                        .filter(site -> !retired.contains(site.getKey()))
                        .map(Map.Entry::getValue)
                        .allMatch(
                                nodes -> hasSureNode(nodes) || answers.keySet().containsAll(nodes));
    }

    private boolean hasSureNode(List<P> nodes) {
        return nodes.stream().anyMatch(node -> answers.getOrDefault(node, false));
    }
}
