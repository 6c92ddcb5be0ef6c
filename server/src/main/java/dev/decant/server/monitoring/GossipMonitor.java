package dev.decant.server.monitoring;

import dev.decant.bulk.BulkClient;
import dev.decant.bulk.NodeStatus;
import dev.decant.cassandra.StoreConfig;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Cassandra's nodes of every site, from one node of each ring in this one. */
public final class GossipMonitor implements NodeMonitor {
    private final ProtocolLoop loop;
    private final BulkClient bulk;
    private final StoreConfig config;
    private final List<String> rings;
    private final Map<String, List<NodeStatus>> lastHeard = new HashMap<>();
    private final PeriodicTask refreshing;
    private @Nullable CompletableFuture<List<RingView>> latest;
    private long askedAt;

    public GossipMonitor(Ports ports, BulkClient bulk, StoreConfig config) {
        this.loop = ports.loop();
        this.bulk = bulk;
        this.config = config;
        this.rings =
                config.rings().keySet().stream().filter(bulk::serves).sorted().toList();
        this.refreshing = new PeriodicTask(ports, () -> lastHeard.size() < rings.size() ? REUSE : REFRESH, this::look);
    }

    @Override
    public PeriodicTask routine() {
        return refreshing;
    }

    /** The rings that have the bulk service. */
    @Override
    public CompletableFuture<List<RingView>> look() {
        if (latest == null || (latest.isDone() && loop.nanos() - askedAt > REUSE.toNanos())) {
            askedAt = loop.nanos();
            latest = Async.map(rings, this::ask);
        }
        return latest;
    }

    private static RingView view(String ring, List<NodeStatus> nodes, boolean stale) {
        return new RingView(
                ring,
                nodes,
                stale,
                site -> RingHealth.of(
                                ring,
                                nodes.stream()
                                        .filter(it -> it.site().equals(site))
                                        .toList())
                        .failuresToOutage());
    }

    private CompletableFuture<RingView> ask(String ring) {
        return bulk.ringStatus(ring).handle((nodes, failure) -> {
            if (failure != null) {
                return view(ring, silent(ring), true);
            }
            lastHeard.put(ring, nodes);
            return view(ring, nodes, false);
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
