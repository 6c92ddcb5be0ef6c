package dev.decant.mover.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.GroupPlanner;
import dev.decant.store.catalog.NodeRegister;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Standing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One ring of a site on paper, where each successor is admitted as soon as it is named. */
final class PaperSite {
    static final long TB = 1_000_000_000_000L;
    private static final String SITE = "east";

    private final Map<NodeRef, Long> disks = new LinkedHashMap<>();
    private final Map<String, Standing> standings = new HashMap<>();
    private final Map<Long, Group> groups = new TreeMap<>();
    private final Map<Long, Long> bytes = new HashMap<>();
    private final Map<NodeRef, Long> others = new HashMap<>();
    private final Set<NodeRef> full = new HashSet<>();
    private final Set<NodeRef> silent = new HashSet<>();
    private final Map<NodeRef, List<Integer>> unmet = new HashMap<>();

    List<NodeRef> addNodes(int count, int racks, long disk, Standing.Stage stage) {
        List<NodeRef> added = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            NodeRef node =
                    new NodeRef("n" + disks.size(), SITE, "ring", "rack" + disks.size() % racks, "n" + disks.size());
            disks.put(node, disk);
            set(node, stage);
            added.add(node);
        }
        return added;
    }

    /** On the next three nodes. */
    void addGroup(String placement, long size) {
        List<NodeRef> nodes = nodes();
        long id = Group.FIRST_DRAWN + groups.size();
        List<Holder> holders = IntStream.range(0, 3)
                .mapToObj(seat -> new Holder(
                        new ReplicaId(id, SITE, seat, 0), nodes.get((3 * groups.size() + seat) % nodes.size()), true))
                .toList();
        groups.put(id, new Group(id, placement, false, 3, holders));
        bytes.put(id, size);
    }

    /** As the real planner would make them, each with an even share of what a node holds. */
    void addPlannedGroups(int replicasPerNode, long bytesPerNode) {
        new GroupPlanner(nodes(), "ring", List.of(SITE), replicasPerNode)
                .planBeside(List.of(), new Group(0, "hot", false, 0, List.of()), List.of(SITE), new SplittableRandom(1))
                .forEach(it -> {
                    groups.put(it.id(), it);
                    bytes.put(it.id(), bytesPerNode / replicasPerNode);
                });
    }

    List<NodeRef> nodes() {
        return List.copyOf(disks.keySet());
    }

    void set(NodeRef node, Standing.Stage stage) {
        standings.put(node.name(), new Standing(stage, 1));
    }

    /** As a mover would that knew nothing of the other seats. */
    void move(int seat, NodeRef to) {
        groups.replaceAll((id, group) -> group.merge(
                List.of(group.latestIn(SITE).get(seat).successorOn(to, 0).admit())));
    }

    /** Other programs' files take so much of its disk. */
    void clutter(NodeRef node, long size) {
        others.put(node, size);
    }

    void fill(NodeRef node) {
        full.add(node);
    }

    void silence(NodeRef node) {
        silent.add(node);
    }

    /** It answers that its replicas do not vote, and know no term of these seats. */
    void joinWithout(NodeRef node, Integer... seats) {
        silent.remove(node);
        unmet.put(node, List.of(seats));
    }

    SiteSurvey survey() {
        Map<NodeRef, List<NodeCalls.ReplicaReport>> held = groups.values().stream()
                .flatMap(it -> it.latestIn(SITE).stream())
                .collect(Collectors.groupingBy(
                        Holder::node,
                        Collectors.mapping(
                                it -> new NodeCalls.ReplicaReport(
                                        it.id(),
                                        unmet.containsKey(it.node()) ? "catching up" : "",
                                        false,
                                        bytes.get(it.id().group()),
                                        unmet.getOrDefault(it.node(), List.of()),
                                        false,
                                        full.contains(it.node()),
                                        false),
                                Collectors.toList())));
        Map<String, NodeCalls.Report> reports = new HashMap<>();
        disks.forEach((node, disk) -> {
            List<NodeCalls.ReplicaReport> own = held.getOrDefault(node, List.of());
            long used = own.stream().mapToLong(NodeCalls.ReplicaReport::bytes).sum();
            if (!silent.contains(node)) {
                reports.put(
                        node.name(),
                        new NodeCalls.Report(
                                node,
                                "",
                                own,
                                used,
                                disk - used - others.getOrDefault(node, 0L),
                                0,
                                0,
                                0,
                                List.of(),
                                false,
                                false,
                                "",
                                disk));
            }
        });
        return new SiteSurvey(
                SITE, nodes(), new NodeRegister.Standings(standings), reports, List.copyOf(groups.values()));
    }

    /** Carries out round after round, until none proposes anything. Gives all that moved. */
    List<Succession> settle(String... dead) {
        List<Succession> all = new ArrayList<>();
        Supplier<List<Succession>> round = () -> new ReplicaPlanner(survey(), Set.of(dead)).next();
        for (List<Succession> next = round.get(); !next.isEmpty(); next = round.get()) {
            all.addAll(next);
            assertThat(next).extracting(it -> it.from().id().group()).doesNotHaveDuplicates();
            assertThat(all).hasSizeLessThan(10 * groups.size());
            next.forEach(it -> groups.compute(
                    it.from().id().group(),
                    (id, group) -> group.merge(
                            List.of(it.from().successorOn(it.to(), 0).admit()))));
        }
        standings.replaceAll(
                (name, it) -> it.stage() == Standing.Stage.ARRIVING ? it.concluded(Standing.Stage.SETTLED) : it);
        return all;
    }

    /** The bytes of the replicas that are not where they began. */
    long displacedBytes() {
        return groups.values().stream()
                .mapToLong(group -> bytes.get(group.id())
                        * group.latestIn(SITE).stream()
                                .filter(now -> group.holders().stream()
                                        .noneMatch(it ->
                                                it.id().rank() == 0 && it.node().equals(now.node())))
                                .count())
                .sum();
    }

    /** How far the fullest or the emptiest disk is from the mean, as a part of that. */
    double unevenness() {
        double[] fills = survey().reports().values().stream()
                .mapToDouble(it -> it.usedBytes() / (double) (it.usedBytes() + it.freeBytes()))
                .toArray();
        double mean = Arrays.stream(fills).average().orElseThrow();
        return Arrays.stream(fills).map(it -> Math.abs(it / mean - 1)).max().orElseThrow();
    }

    boolean isOnThreeRacks() {
        return groups.values().stream()
                .allMatch(it -> it.latestIn(SITE).stream()
                                .map(holder -> holder.node().rack())
                                .distinct()
                                .count()
                        == 3);
    }
}
