package dev.decant.server.monitoring;

import dev.decant.bulk.BulkClient;
import dev.decant.bulk.NodeStatus;
import dev.decant.cassandra.StoreConfig;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The storage nodes of every site, from one node of each ring in this one. It needs neither the catalog nor a mover. */
public final class NodeMonitor {
    private static final Duration REUSE = Duration.ofSeconds(2);
    private static final Duration REFRESH = Duration.ofMinutes(1);

    /** @param stale whether no node of this site answered, so that the other sites' nodes are as they were last heard of */
    public record RingView(String name, List<NodeStatus> nodes, boolean stale) {
        public List<NodeStatus> nodesIn(String site) {
            return nodes.stream().filter(node -> node.site().equals(site)).toList();
        }
    }

    private final ProtocolLoop loop;
    private final BulkClient bulk;
    private final StoreConfig config;
    private final List<String> rings;
    private final Map<String, List<NodeStatus>> lastHeard = new HashMap<>();
    private final PeriodicTask refreshing;
    private @Nullable CompletableFuture<List<RingView>> latest;
    private long askedAt;

    public NodeMonitor(Ports ports, BulkClient bulk, StoreConfig config) {
        this.loop = ports.loop();
        this.bulk = bulk;
        this.config = config;
        this.rings =
                config.rings().keySet().stream().filter(bulk::serves).sorted().toList();
        this.refreshing = new PeriodicTask(ports, () -> lastHeard.size() < rings.size() ? REUSE : REFRESH, this::look);
    }

    /** Learns the nodes' names while there is a node to ask. */
    public PeriodicTask routine() {
        return refreshing;
    }

    /** The rings that have the bulk service. It never fails. */
    public CompletableFuture<List<RingView>> look() {
        if (latest == null || (latest.isDone() && loop.nanos() - askedAt > REUSE.toNanos())) {
            askedAt = loop.nanos();
            latest = Async.map(rings, this::ask);
        }
        return latest;
    }

    public static List<RingHealth> health(List<RingView> rings, String site) {
        return rings.stream()
                .filter(ring -> !ring.nodesIn(site).isEmpty())
                .map(ring -> RingHealth.of(ring.name(), ring.nodesIn(site)))
                .toList();
    }

    private CompletableFuture<RingView> ask(String ring) {
        return bulk.ringStatus(ring).handle((nodes, failure) -> {
            if (failure != null) {
                return new RingView(ring, silent(ring), true);
            }
            lastHeard.put(ring, nodes);
            return new RingView(ring, nodes, false);
        });
    }

    private List<NodeStatus> silent(String ring) {
        String site = config.site();
        if (!lastHeard.containsKey(ring)) {
            return config.ring(ring).contactPoints().stream()
                    .map(address -> NodeStatus.down(address, site))
                    .toList();
        }
        return lastHeard.get(ring).stream()
                .map(node -> node.site().equals(site) ? NodeStatus.down(node.name(), site) : node)
                .toList();
    }
}
