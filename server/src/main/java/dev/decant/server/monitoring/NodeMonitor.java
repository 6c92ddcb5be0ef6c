package dev.decant.server.monitoring;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.Directory;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Asks each storage node for its report, also while the catalog is down. It calls other sites only when an operator looks. */
public final class NodeMonitor {
    /** A look waits this long for a node, and far less for one that was silent last time. A later answer still counts next time. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final Duration PATIENCE_IF_SILENT = Duration.ofMillis(300);
    private static final int READS_AT_ONCE = 16;

    /** How long one look serves all who ask. */
    private static final Duration REUSE = Duration.ofSeconds(2);

    private static final Duration REFRESH = Duration.ofMinutes(1);

    /** @param failuresToOutage in a site: see {@link RingHealth} */
    public record RingView(String name, List<NodeStatus> nodes, ToIntFunction<String> failuresToOutage) {
        public List<NodeStatus> nodesIn(String site) {
            return nodes.stream().filter(node -> node.site().equals(site)).toList();
        }
    }

    private final StoreClient store;
    private final ProtocolLoop loop;
    private final PeriodicTask refreshing;
    private final Map<String, NodeRef> nodes = new TreeMap<>();
    private final Map<Long, Group> groups = new HashMap<>();
    private final Set<String> silent = new HashSet<>();
    private CompletableFuture<Void> learning = Async.done();
    private boolean hasLearnt;
    private @Nullable CompletableFuture<List<RingView>> latest;
    private long askedAt;

    public NodeMonitor(StoreClient store) {
        this.store = store;
        this.loop = store.loop();
        this.refreshing = new PeriodicTask(loop, store.events(), () -> hasLearnt ? REFRESH : REUSE, this::learn);
    }

    /** Learns the nodes' names while there is a node to ask. */
    public PeriodicTask routine() {
        return refreshing;
    }

    /** Every site's. It never fails. */
    public CompletableFuture<List<RingView>> look() {
        if (latest == null || (latest.isDone() && loop.nanos() - askedAt > REUSE.toNanos())) {
            askedAt = loop.nanos();
            latest = lookAt(site -> store.charters().known().stream()
                    .noneMatch(it -> it.isFenced(site, store.access().site())));
        }
        return latest;
    }

    public static List<RingHealth> health(List<RingView> rings, String site) {
        return rings.stream()
                .filter(ring -> !ring.nodesIn(site).isEmpty())
                .map(ring -> RingHealth.of(
                        ring.name(), ring.nodesIn(site), ring.failuresToOutage().applyAsInt(site)))
                .toList();
    }

    public CompletableFuture<List<RingView>> lookHere() {
        return lookAt(store.access().site()::equals);
    }

    private CompletableFuture<List<RingView>> lookAt(Predicate<String> sites) {
        Map<String, NodeCalls.Report> reports = new HashMap<>();
        return atMost(PATIENCE, learn()).thenCompose(learnt -> {
            List<NodeRef> asked =
                    nodes.values().stream().filter(it -> sites.test(it.site())).toList();
            return Async.map(asked, node -> ask(node, reports))
                    .thenApply(waited -> asked.stream()
                            .map(NodeRef::ring)
                            .distinct()
                            .sorted()
                            .map(ring -> view(ring, asked, Map.copyOf(reports)))
                            .toList());
        });
    }

    /** The charter names the catalog's nodes, so they show even if the catalog has never answered. */
    private CompletableFuture<Void> learn() {
        if (learning.isDone()) {
            Directory directory = store.directory();
            learning = Async.bestEffort(store.charters()
                    .get()
                    .thenAccept(charter -> charter.catalogs().forEach(this::note))
                    .thenCompose(noted -> directory.nodes(store.metadata()::poll))
                    .thenAccept(all -> all.forEach(it -> nodes.put(it.name(), it)))
                    .thenCompose(noted -> directory.groupIds(store.metadata()::poll))
                    .thenCompose(ids -> Async.forEach(
                            ids, READS_AT_ONCE, id -> directory.group(id).thenAccept(this::note)))
                    .thenRun(() -> hasLearnt = true));
        }
        return learning;
    }

    private void note(Group group) {
        groups.put(group.id(), group);
        group.holders().forEach(it -> nodes.putIfAbsent(it.node().name(), it.node()));
    }

    private CompletableFuture<Object> ask(NodeRef node, Map<String, NodeCalls.Report> reports) {
        Duration patience = silent.add(node.name()) ? PATIENCE : PATIENCE_IF_SILENT;
        return atMost(
                patience,
                store.quorums()
                        .peers()
                        .call(
                                node,
                                NodeCalls.REPORT,
                                Call.NOTHING,
                                store.limits().callTimeout())
                        .thenAccept(report -> {
                            silent.remove(node.name());
                            reports.put(node.name(), report);
                        }));
    }

    private CompletableFuture<Object> atMost(Duration patience, CompletableFuture<?> step) {
        return CompletableFuture.anyOf(Async.bestEffort(step), Async.sleep(loop, patience));
    }

    private RingView view(String ring, List<NodeRef> asked, Map<String, NodeCalls.Report> reports) {
        List<Group> known = List.copyOf(groups.values());
        return new RingView(
                ring,
                asked.stream()
                        .filter(it -> it.ring().equals(ring))
                        .map(it -> status(it, reports.get(it.name())))
                        .toList(),
                site -> failuresToOutage(known, ring, site, reports));
    }

    private static NodeStatus status(NodeRef node, NodeCalls.@Nullable Report report) {
        return report == null
                ? NodeStatus.down(node.name(), node.site())
                : new NodeStatus(
                        node.name(),
                        node.site(),
                        stateOf(report),
                        new NodeStatus.Figures(
                                report.usedBytes(),
                                report.freeBytes(),
                                report.rowsPerSecond(),
                                report.compacting(),
                                report.setAside()));
    }

    private static String stateOf(NodeCalls.Report report) {
        if (report.replicas().stream().anyMatch(NodeCalls.ReplicaReport::hasFailed)) {
            return NodeStatus.DOWN;
        }
        return report.isReady() ? NodeStatus.UP : NodeStatus.CATCHING_UP;
    }

    /** By the ring's weakest group. A ring that has none yet counts as whole. */
    static int failuresToOutage(List<Group> groups, String ring, String site, Map<String, NodeCalls.Report> reports) {
        long fewest = Group.FULL_SEATS - 1;
        for (Group group : groups) {
            List<Holder> holders = group.candidatesIn(site);
            if (holders.stream().anyMatch(it -> it.node().ring().equals(ring))) {
                long voters = holders.stream()
                        .filter(it -> votes(it, reports.get(it.node().name())))
                        .count();
                fewest = Math.min(fewest, voters - group.quorum() + 1);
            }
        }
        return (int) Math.max(0, fewest);
    }

    private static boolean votes(Holder holder, NodeCalls.@Nullable Report report) {
        return report != null
                && report.replicas().stream()
                        .anyMatch(it ->
                                it.id().equals(holder.id()) && it.waitingFor().isEmpty());
    }
}
