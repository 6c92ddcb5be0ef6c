package dev.decant.store.catalog;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import dev.decant.store.format.Tagged;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The nodes that have been added to the cluster or are leaving it, and the folders that replaced replicas have left on them. */
public record NodeRegister(StoreClient store) {
    private static final MetadataPartition STANDINGS = MetadataPartition.everywhere("standings");
    private static final MetadataPartition LEFTOVERS =
            MetadataPartition.ofSite("leftovers").keptFor(Duration.ofSeconds(30));
    private static final int PAGE_LINES = 1000;
    private static final int WRITES_AT_ONCE = 32;
    private static final double CLEARLY_LARGER = 1.2;

    public record Standings(Map<String, Standing> byNode) {
        public static final Standings NONE = new Standings(Map.of());

        public Standing of(NodeRef node) {
            return byNode.getOrDefault(node.name(), Standing.FOUNDING);
        }
    }

    public CompletableFuture<Standings> standings() {
        return standings(store.metadata()::read);
    }

    public CompletableFuture<Standings> standings(MetadataReads.Source source) {
        return MetadataReads.all(source, STANDINGS, PAGE_LINES)
                .thenApply(lines -> new Standings(
                        lines.stream().collect(Collectors.toMap(MetadataRow::key, NodeRegister::standingIn))));
    }

    /** The names of the removed nodes, as far as any replica that answers knows. It needs no quorum, as a removal is for good. */
    public CompletableFuture<Set<String>> knownToBeRemoved() {
        Set<String> removed = new HashSet<>();
        return store.charters()
                .get()
                .thenApply(charter -> charter.catalog(Group.CATALOG))
                .thenApply(catalog -> catalog.sites().stream()
                        .filter(it -> !store.quorums().peers().isRetired(it))
                        .flatMap(it -> catalog.candidatesIn(it).stream())
                        .toList())
                .thenCompose(all ->
                        Async.map(all, it -> Async.bestEffort(removedAt(it).thenAccept(removed::addAll))))
                .thenApply(asked -> removed);
    }

    private CompletableFuture<List<String>> removedAt(Holder replica) {
        return standings((partition, from, limit) -> store.catalog().readAt(replica, partition, from, limit))
                .thenApply(all -> all.byNode.entrySet().stream()
                        .filter(it -> it.getValue().stage().isRemoved())
                        .map(Map.Entry::getKey)
                        .toList());
    }

    public CompletableFuture<Standing> standingOf(NodeRef node) {
        return MetadataReads.line((from, limit) -> store.metadata().read(STANDINGS, from, limit), node.name())
                .thenApply(line -> line.map(NodeRegister::standingIn).orElse(Standing.FOUNDING));
    }

    /** Those of every site that may be given replicas, in the order of their names. */
    public CompletableFuture<List<NodeRef>> open() {
        return in(Standing.Stage::takesReplicas, store.metadata()::read);
    }

    /** Those of every site that ought to be running. */
    public CompletableFuture<List<NodeRef>> inService(MetadataReads.Source source) {
        return in(stage -> stage.takesReplicas() || stage == Standing.Stage.DRAINING, source);
    }

    private CompletableFuture<List<NodeRef>> in(Predicate<Standing.Stage> stages, MetadataReads.Source source) {
        return store.directory()
                .nodes(source)
                .thenCompose(nodes -> standings(source)
                        .thenApply(standings -> nodes.stream()
                                .filter(it -> stages.test(standings.of(it).stage()))
                                .toList()));
    }

    /** The standing comes first, or the node would pass for one that has been there from the start. */
    public CompletableFuture<Void> add(NodeRef node, Standing standing) {
        return set(node, standing).thenCompose(written -> store.directory().list(List.of(node)));
    }

    /** For spares that have taken the catalog's replicas while it could not list them. */
    public CompletableFuture<Void> addUnlisted(List<NodeRef> spares) {
        return unlistedAmong(spares, store.metadata()::read)
                .thenCompose(unlisted -> Async.forEach(
                        unlisted,
                        1,
                        spare -> standingOf(spare).thenCompose(it -> add(spare, it.ordered(Standing.Stage.ARRIVING)))));
    }

    public CompletableFuture<List<NodeRef>> unlistedAmong(List<NodeRef> nodes, MetadataReads.Source source) {
        return nodes.isEmpty()
                ? CompletableFuture.completedFuture(nodes)
                : store.directory()
                        .nodes(source)
                        .thenApply(listed -> nodes.stream()
                                .filter(node -> listed.stream()
                                        .noneMatch(it -> it.name().equals(node.name())))
                                .toList());
    }

    /** Before these nodes are listed. Those that are new to a ring which their site already has will take their share of it. */
    CompletableFuture<Void> expect(List<NodeRef> nodes) {
        return store.directory().nodes().thenCompose(listed -> {
            Set<String> names = listed.stream().map(NodeRef::name).collect(Collectors.toSet());
            Set<List<String>> pools = listed.stream().map(NodeRegister::poolOf).collect(Collectors.toSet());
            return callForShares(nodes.stream()
                    .filter(it -> !names.contains(it.name()) && pools.contains(poolOf(it)))
                    .toList());
        });
    }

    /** New groups give each node the same number of replicas. Those with larger disks then take more, while that copies nothing. */
    CompletableFuture<Void> favourLargeDisks(List<NodeRef> nodes) {
        Map<NodeRef, Long> sizes = new HashMap<>();
        Map<List<String>, Long> smallest = new HashMap<>();
        return Async.map(
                        nodes,
                        node -> store.quorums()
                                .peers()
                                .call(
                                        node,
                                        NodeCalls.REPORT,
                                        Call.NOTHING,
                                        store.limits().callTimeout())
                                .thenAccept(report -> smallest.merge(
                                        poolOf(node),
                                        sizes.computeIfAbsent(node, it -> report.usedBytes() + report.freeBytes()),
                                        Math::min)))
                .thenCompose(asked -> callForShares(nodes.stream()
                        .filter(it ->
                                sizes.getOrDefault(it, 0L) > CLEARLY_LARGER * smallest.getOrDefault(poolOf(it), 0L))
                        .toList()));
    }

    private CompletableFuture<Void> callForShares(List<NodeRef> nodes) {
        return Async.forEach(
                nodes,
                WRITES_AT_ONCE,
                node -> standingOf(node)
                        .thenCompose(it -> it.stage() == Standing.Stage.SETTLED
                                ? set(node, it.concluded(Standing.Stage.ARRIVING))
                                : Async.done()));
    }

    private static List<String> poolOf(NodeRef node) {
        return List.of(node.site(), node.ring());
    }

    public CompletableFuture<Void> set(NodeRef node, Standing standing) {
        return store.metadata()
                .write(STANDINGS, List.of(new MetadataRow(node.name(), standing.stamp(), Tagged.encode(standing))));
    }

    /** Asks this site's movers, for a while, to look at a replaced replica: only they know where the rows of a purged copy go. */
    public CompletableFuture<Void> noteLeftover(Holder replaced) {
        return store.metadata()
                .write(
                        LEFTOVERS,
                        List.of(new MetadataRow(replaced.id().toString(), store.micros(), Tagged.encode(replaced))));
    }

    public CompletableFuture<List<Holder>> leftovers() {
        return MetadataReads.all(store.metadata()::poll, LEFTOVERS, PAGE_LINES)
                .thenApply(lines -> lines.stream()
                        .map(it -> Tagged.decode(Holder.class, it.value()))
                        .toList());
    }

    private static Standing standingIn(MetadataRow line) {
        return Tagged.decode(Standing.class, line.value());
    }
}
