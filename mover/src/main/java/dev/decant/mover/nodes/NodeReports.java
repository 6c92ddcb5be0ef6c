package dev.decant.mover.nodes;

import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Asks nodes for their reports, and reads again the groups of which those tell something new. */
public final class NodeReports {
    /** A look waits this long for a node, and far less for one that was silent last time. A later answer still counts next time. */
    public static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final Duration PATIENCE_IF_SILENT = Duration.ofMillis(300);
    private static final int READS_AT_ONCE = 64;

    private final StoreClient store;
    private final Set<String> silent = new HashSet<>();

    public NodeReports(StoreClient store) {
        this.store = store;
    }

    /** By name. It never fails. */
    public CompletableFuture<Map<String, NodeCalls.Report>> ask(List<NodeRef> nodes) {
        return ask(nodes, node -> silent.add(node.name()) ? PATIENCE : PATIENCE_IF_SILENT);
    }

    /** For a decision that cannot be taken back: only a node whose call fails is left out. */
    CompletableFuture<Map<String, NodeCalls.Report>> askPatiently(List<NodeRef> nodes) {
        return ask(nodes, node -> store.limits().callTimeout());
    }

    private CompletableFuture<Map<String, NodeCalls.Report>> ask(
            List<NodeRef> nodes, Function<NodeRef, Duration> patience) {
        Map<String, NodeCalls.Report> reports = new HashMap<>();
        return Async.map(
                        nodes,
                        node -> atMost(
                                patience.apply(node),
                                store.quorums()
                                        .peers()
                                        .call(
                                                node,
                                                NodeCalls.REPORT,
                                                Call.NOTHING,
                                                store.limits().callTimeout())
                                        .thenAccept(report -> {
                                            // Another node may have the address of one that was removed.
                                            if (report.node().name().equals(node.name())) {
                                                silent.remove(node.name());
                                                reports.put(node.name(), report);
                                            }
                                        })))
                .thenApply(waited -> new HashMap<>(reports));
    }

    /** Ends with the step, however that does, or once the time is up. */
    public CompletableFuture<Object> atMost(Duration patience, CompletableFuture<?> step) {
        return CompletableFuture.anyOf(Async.bestEffort(step), Async.sleep(store.loop(), patience));
    }

    /**
     * Reads the groups in which a replica does not vote, is not admitted or is not known. In a healthy site that is none.
     *
     * @param sites those whose nodes were asked
     */
    public CompletableFuture<Void> readDoubtful(
            Collection<Group> groups, Predicate<String> sites, Map<String, NodeCalls.Report> reports) {
        Map<Long, List<ReplicaId>> reported = reports.values().stream()
                .flatMap(it -> it.replicas().stream())
                .map(NodeCalls.ReplicaReport::id)
                .collect(Collectors.groupingBy(ReplicaId::group));
        List<Group> doubtful = groups.stream()
                .map(store.directory()::remember)
                .filter(group -> reported.getOrDefault(group.id(), List.of()).stream()
                                .anyMatch(id -> group.holder(id).isEmpty())
                        || group.sites().stream()
                                .filter(sites)
                                .flatMap(it -> group.candidatesIn(it).stream())
                                .anyMatch(it -> !it.admitted() || !votes(it, reports)))
                .toList();
        return Async.forEach(
                doubtful,
                READS_AT_ONCE,
                it -> Group.isCatalog(it.id())
                        ? store.catalogHolders()
                                .readCopy()
                                .thenCompose(read -> store.directory().fresh(it))
                        : store.directory().readGroup(it.id()));
    }

    public static boolean votes(Holder holder, Map<String, NodeCalls.Report> reports) {
        NodeCalls.Report report = reports.get(holder.node().name());
        return report != null && report.isReadyIn(holder.id());
    }
}
