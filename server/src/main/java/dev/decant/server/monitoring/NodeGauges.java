package dev.decant.server.monitoring;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.server.monitoring.NodeMonitor.RingView;
import dev.decant.server.monitoring.NodeStatus.Figures;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** The metrics of this site's storage nodes. A figure that is unknown is left out. */
public final class NodeGauges {
    private record PerNode(MultiGauge gauge, ToLongFunction<NodeStatus> value) {}

    private final ProtocolLoop loop;
    private final String site;
    private final MeterRegistry meters;
    private final MultiGauge failuresToOutage;
    private final MultiGauge atRisk;
    private final MultiGauge withoutRoom;
    private final Map<String, WeakSpells> spellsByRing = new HashMap<>();
    private final List<PerNode> perNode = new ArrayList<>();

    public NodeGauges(ProtocolLoop loop, String site, MeterRegistry meters) {
        this.loop = loop;
        this.site = site;
        this.meters = meters;
        failuresToOutage = SiteGauges.gauge(
                meters, "ring.failures.to.outage", "How many more nodes must fail for some rows to lose their quorum");
        atRisk = SiteGauges.gauge(
                meters, "ring.at.risk.seconds", "The longest time for which any one group has lacked a voting replica");
        withoutRoom = SiteGauges.gauge(
                meters,
                "ring.replicas.without.room",
                "The replicas that would fit on no other disk if their node died");
        addState("up", "Whether the node answers reads", NodeStatus.UP, NodeStatus.DRAINING);
        addState("catching.up", "Whether the node runs, and answers no reads yet", NodeStatus.CATCHING_UP);
        addFigure("disk.used.bytes", "What the node's replicas take", Figures::usedBytes);
        addFigure("disk.free.bytes", "What is left on the node's disks", Figures::freeBytes);
        addFigure("disk.size.bytes", "The node's whole disk, with what other programs have on it", Figures::diskBytes);
        addFigure("requests.per.second", "The reads and writes that it serves", Figures::requestsPerSecond);
        addFigure(
                "pending.compactions",
                "Its replicas that have a flush or a compaction due or running",
                Figures::pendingCompactions);
        addFigure("files.set.aside", "The damaged replicas that wait for an operator", Figures::filesSetAside);
    }

    private void addState(String name, String description, String... states) {
        add(name, description, node -> List.of(states).contains(node.state()) ? 1 : 0);
    }

    private void addFigure(String name, String description, ToLongFunction<Figures> figure) {
        add(name, description, node -> figure.applyAsLong(node.figures()));
    }

    private void add(String name, String description, ToLongFunction<NodeStatus> value) {
        perNode.add(new PerNode(SiteGauges.gauge(meters, "node." + name, description), value));
    }

    public void show(List<RingView> rings) {
        failuresToOutage.register(
                NodeMonitor.health(rings, site).stream()
                        .map(ring -> MultiGauge.Row.of(Tags.of("ring", ring.name()), ring.failuresToOutage()))
                        .toList(),
                true);
        atRisk.register(
                rings.stream()
                        .map(ring -> MultiGauge.Row.of(
                                Tags.of("ring", ring.name()),
                                spellsByRing
                                        .computeIfAbsent(ring.name(), first -> new WeakSpells())
                                        .longestAmong(ring.weakGroups().apply(site), loop.nanos())))
                        .toList(),
                true);
        withoutRoom.register(
                rings.stream()
                        .map(ring -> MultiGauge.Row.of(
                                Tags.of("ring", ring.name()),
                                ring.withNowhereToGo().applyAsInt(site)))
                        .toList(),
                true);
        for (PerNode metric : perNode) {
            metric.gauge()
                    .register(
                            rings.stream()
                                    .flatMap(ring -> ring.nodesIn(site).stream()
                                            .filter(node -> metric.value().applyAsLong(node) >= 0)
                                            .map(node -> MultiGauge.Row.of(
                                                    Tags.of("ring", ring.name(), "node", node.name()),
                                                    metric.value().applyAsLong(node))))
                                    .toList(),
                            true);
        }
    }
}
