package dev.decant.node.catchup;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What a node's witnesses had seen of its disk before this run told them anything. */
final class Testimony<W> {
    private final Map<W, Long> seen = new ConcurrentHashMap<>();

    void take(W witness, long generation) {
        seen.put(witness, generation);
    }

    List<W> silentAmong(Collection<W> witnesses) {
        return witnesses.stream().filter(witness -> !seen.containsKey(witness)).toList();
    }

    /**
     * A site that took writes had most of its nodes up, so most of its witnesses must answer. One that has never heard
     * of this node has lost its own disk, and counts only when there is nobody else to ask.
     */
    boolean speaksFor(Collection<W> witnessesOfASite) {
        long knowing = witnessesOfASite.stream()
                .filter(witness -> seen.getOrDefault(witness, 0L) > 0)
                .count();
        return 2 * knowing > witnessesOfASite.size()
                || silentAmong(witnessesOfASite).isEmpty();
    }
}
