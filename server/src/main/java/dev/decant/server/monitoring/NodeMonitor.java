package dev.decant.server.monitoring;

import dev.decant.bulk.NodeStatus;
import dev.decant.protocol.support.PeriodicTask;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;

/** The storage nodes, as this process finds them. It needs no mover, and goes on while the catalog is down. */
public interface NodeMonitor {
    /** How long one look serves all who ask. */
    Duration REUSE = Duration.ofSeconds(2);

    Duration REFRESH = Duration.ofMinutes(1);

    /**
     * @param stale whether the other sites' nodes are only as they were last heard of
     * @param failuresToOutage in a site: see {@link RingHealth}
     */
    record RingView(String name, List<NodeStatus> nodes, boolean stale, ToIntFunction<String> failuresToOutage) {
        public List<NodeStatus> nodesIn(String site) {
            return nodes.stream().filter(node -> node.site().equals(site)).toList();
        }
    }

    /** Learns the nodes' names while there is a node to ask. */
    PeriodicTask routine();

    /** Every site's. It never fails. */
    CompletableFuture<List<RingView>> look();

    /** Like {@link #look}, but it may leave out the other sites. */
    default CompletableFuture<List<RingView>> lookHere() {
        return look();
    }

    static List<RingHealth> health(List<RingView> rings, String site) {
        return rings.stream()
                .filter(ring -> !ring.nodesIn(site).isEmpty())
                .map(ring -> RingHealth.of(
                        ring.name(), ring.nodesIn(site), ring.failuresToOutage().applyAsInt(site)))
                .toList();
    }
}
