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
 * <p>If all of this site's nodes are <em>blank</em>, so may those of every other site that remains be, and then only the catalog
 * knows.
 *
 * @param <P> a node
 */
final class FenceInquiry<P> {
    /** What a node's word about its fences is worth. */
    enum Knowledge {
        SURE,
        UNSURE,
        /** Its disk and its note may both be empty or old, and nobody has told it yet what the catalog says. */
        BLANK
    }

    private final String ownSite;
    private final Map<String, List<P>> peersBySite;
    private final Map<P, Knowledge> answers = new ConcurrentHashMap<>();

    FenceInquiry(String ownSite, Map<P, String> siteOfPeer) {
        this.ownSite = ownSite;
        this.peersBySite = siteOfPeer.keySet().stream().collect(groupingBy(siteOfPeer::get));
    }

    /** Only once the peer's fences are this node's too. */
    void heard(P peer, Knowledge knowledge) {
        answers.put(peer, knowledge);
    }

    /** Whether a blank node must wait for the catalog's word, even once this is over. */
    boolean leavesBlank(Set<String> retired) {
        return peersBySite.keySet().stream().anyMatch(site -> !site.equals(ownSite) && !retired.contains(site))
                && peersBySite.getOrDefault(ownSite, List.of()).stream()
                        .allMatch(node -> answers.getOrDefault(node, Knowledge.BLANK) == Knowledge.BLANK);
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
        return nodes.stream().anyMatch(node -> answers.get(node) == Knowledge.SURE);
    }
}
