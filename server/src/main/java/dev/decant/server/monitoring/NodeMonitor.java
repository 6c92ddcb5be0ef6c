package dev.decant.server.monitoring;

import dev.decant.mover.nodes.Headroom;
import dev.decant.mover.nodes.LateReports;
import dev.decant.mover.nodes.NodeReports;
import dev.decant.mover.nodes.SiteSurvey;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.Directory;
import dev.decant.store.catalog.NodeRegister;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks each storage node for its report, also while the catalog is down. It calls other sites only when an operator looks. */
public final class NodeMonitor {
    private static final int READS_AT_ONCE = 16;

    /** How long one look serves all who ask. */
    private static final Duration REUSE = Duration.ofSeconds(2);

    private static final Duration REFRESH = Duration.ofMinutes(1);

    /**
     * @param failuresToOutage in a site: see {@link RingHealth}
     * @param withNowhereToGo in a site: see {@link Headroom}
     */
    public record RingView(
            String name,
            List<NodeStatus> nodes,
            ToIntFunction<String> failuresToOutage,
            Function<String, Set<Long>> weakGroups,
            ToIntFunction<String> withNowhereToGo) {
        /** Without those that are drained, which may have been switched off. */
        public List<NodeStatus> nodesIn(String site) {
            return nodes.stream()
                    .filter(node -> node.site().equals(site))
                    .filter(node -> !node.state().equals(NodeStatus.DRAINED))
                    .toList();
        }
    }

    /**
     * @param groups in the order of their ids
     * @param reports of the nodes that have answered, by name
     */
    public record Look(List<RingView> rings, List<Group> groups, Map<String, NodeCalls.Report> reports) {}

    private final StoreClient store;
    private final ProtocolLoop loop;
    private final PeriodicTask refreshing;
    private final Map<String, NodeRef> nodes = new TreeMap<>();
    private final Map<Long, Group> groups = new TreeMap<>();
    private final NodeReports asker;
    private final LateReports late;
    private NodeRegister.Standings standings = NodeRegister.Standings.NONE;
    private CompletableFuture<Void> learning = Async.done();
    private boolean hasLearnt;
    private @Nullable CompletableFuture<Look> latest;
    private long askedAt;

    public NodeMonitor(StoreClient store) {
        this.store = store;
        this.loop = store.loop();
        this.asker = new NodeReports(store);
        this.late = new LateReports(store);
        this.refreshing = new PeriodicTask(
                loop, store.events(), () -> hasLearnt ? REFRESH : REUSE, () -> learn(store.metadata()::poll));
    }

    /** Learns the nodes' names while there is a node to ask. */
    public PeriodicTask routine() {
        return refreshing;
    }

    /** Every site's. It never fails. */
    public CompletableFuture<List<RingView>> look() {
        return lookAtGroups().thenApply(Look::rings);
    }

    /** The next look must show a change that has just been made. */
    public void forgetLastLook() {
        latest = null;
        learning = Async.done();
    }

    public CompletableFuture<Look> lookAtGroups() {
        if (latest == null || (latest.isDone() && loop.nanos() - askedAt > REUSE.toNanos())) {
            askedAt = loop.nanos();
            latest = lookAt(
                    store.metadata()::read,
                    site -> store.charters().known().stream()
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
        return lookAt(store.metadata()::poll, store.access().site()::equals).thenApply(Look::rings);
    }

    private CompletableFuture<Look> lookAt(MetadataReads.Source source, Predicate<String> sites) {
        return asker.atMost(NodeReports.PATIENCE, learn(source)).thenCompose(learnt -> {
            boolean hasCatalog = learning.isDone();
            List<NodeRef> shown =
                    nodes.values().stream().filter(it -> sites.test(it.site())).toList();
            List<NodeRef> asked = shown.stream()
                    .filter(it -> !standings.of(it).stage().isRemoved())
                    .toList();
            return asker.ask(asked)
                    .thenApply(heard -> late.addTo(heard, asked))
                    .thenCompose(reports -> asker.atMost(
                                    NodeReports.PATIENCE,
                                    hasCatalog ? asker.readDoubtful(groups.values(), sites, reports) : Async.done())
                            .thenApply(read -> show(shown, reports)));
        });
    }

    /** The charter names the catalog's nodes, so they show even if the catalog has never answered. */
    private CompletableFuture<Void> learn(MetadataReads.Source source) {
        if (learning.isDone()) {
            Directory directory = store.directory();
            learning = Async.bestEffort(store.charters()
                    .get()
                    .thenAccept(charter -> charter.catalogs().forEach(this::note))
                    .thenCompose(noted -> directory.nodes(store.metadata()::poll))
                    .thenCompose(all -> store.nodes().standings(source).thenAccept(read -> {
                        standings = read;
                        all.forEach(it -> nodes.put(it.name(), it));
                    }))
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

    private Look show(List<NodeRef> asked, Map<String, NodeCalls.Report> reports) {
        groups.replaceAll((id, group) -> store.directory().remember(group));
        List<Group> known = List.copyOf(groups.values());
        Map<String, Long> replicas = known.stream()
                .flatMap(group -> group.holders().stream().filter(it -> !group.isSuperseded(it.id())))
                .collect(Collectors.groupingBy(it -> it.node().name(), Collectors.counting()));
        Map<String, List<NodeStatus>> byRing = new TreeMap<>();
        Set<String> slow = store.quorums().slowAmong(asked);
        for (NodeRef node : asked) {
            Standing.Stage stage = standings.of(node).stage();
            int held = replicas.getOrDefault(node.name(), 0L).intValue();
            if (held > 0 || !stage.isRemoved()) {
                byRing.computeIfAbsent(node.ring(), first -> new ArrayList<>())
                        .add(NodeStatus.of(
                                node,
                                stage,
                                held,
                                reports.get(node.name()),
                                slow.contains(node.name()) || late.isLate(node)));
            }
        }
        return new Look(
                byRing.entrySet().stream()
                        .map(ring -> new RingView(
                                ring.getKey(),
                                ring.getValue(),
                                site -> failuresToOutage(known, ring.getKey(), site, reports),
                                site -> lackingAVoter(weakGroups(known, ring.getKey(), site, reports)),
                                site -> Headroom.replicasWithNowhereToGo(
                                        surveyOf(site, asked, known, reports), ring.getKey())))
                        .toList(),
                known,
                reports);
    }

    private SiteSurvey surveyOf(
            String site, List<NodeRef> asked, List<Group> known, Map<String, NodeCalls.Report> reports) {
        return new SiteSurvey(
                site,
                asked.stream().filter(it -> it.site().equals(site)).toList(),
                standings,
                reports,
                known.stream().filter(it -> it.sites().contains(site)).toList());
    }

    /** By the ring's weakest group. A ring that has none yet counts as whole. */
    static int failuresToOutage(List<Group> groups, String ring, String site, Map<String, NodeCalls.Report> reports) {
        return weakGroups(groups, ring, site, reports).values().stream()
                .min(Integer::compare)
                .orElse(Group.FULL_SEATS - 1);
    }

    /** Those that fewer than two failures would cost their quorum, each with that number. */
    private static Map<Group, Integer> weakGroups(
            List<Group> groups, String ring, String site, Map<String, NodeCalls.Report> reports) {
        Map<Group, Integer> weak = new HashMap<>();
        for (Group group : groups) {
            List<Holder> holders = group.candidatesIn(site);
            if (holders.stream().anyMatch(it -> it.node().ring().equals(ring))) {
                int voters = (int) holders.stream()
                        .filter(it -> NodeReports.votes(it, reports))
                        .count();
                if (voters <= group.quorum()) {
                    weak.put(group, Math.max(0, voters - group.quorum() + 1));
                }
            }
        }
        return weak;
    }

    /** A trial cluster's group is always weak, so it counts only without its quorum. */
    private static Set<Long> lackingAVoter(Map<Group, Integer> weak) {
        return weak.entrySet().stream()
                .filter(it -> it.getKey().seats() == Group.FULL_SEATS || it.getValue() == 0)
                .map(it -> it.getKey().id())
                .collect(Collectors.toSet());
    }
}
