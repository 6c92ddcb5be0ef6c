package dev.decant.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class GroupPlannerTest {
    @Example
    void aRingThatLacksASiteIsRefused() {
        List<NodeRef> nodes =
                List.of(new NodeRef("e", "east", "hot", "", ""), new NodeRef("w", "west", "cold", "", ""));

        assertThatThrownBy(() -> new GroupPlanner(nodes, "hot", List.of("east", "west")))
                .hasMessageContaining("ring hot has no node in west");
    }

    @Example
    void smallDisksAndSmallRingsGetFewGroupsUntilTheyFill() {
        long gb = 1_000_000_000;

        assertThat(GroupSizes.replicasPerNode(1000, 250 * gb, 10 * gb)).isEqualTo(2);
        assertThat(GroupSizes.replicasPerNode(1000, 250 * gb, 40 * gb)).isEqualTo(8);
        assertThat(GroupSizes.replicasPerNode(1000, 5400 * gb, 0)).isEqualTo(8);
        assertThat(GroupSizes.replicasPerNode(1000, 16_000 * gb, 0)).isEqualTo(22);
        assertThat(GroupSizes.replicasPerNode(6, 5400 * gb, 0)).isEqualTo(2);
        assertThat(GroupSizes.replicasPerNode(6, 5400 * gb, 700 * gb)).isEqualTo(8);
        assertThat(GroupSizes.replicasPerNode(3, 5400 * gb, 4000 * gb)).isEqualTo(2);
        assertThat(GroupSizes.replicasPerNode(6, 2 * gb, gb)).isEqualTo(2);
    }

    @Example
    void twoReplicasShareTheirNeighboursAndEightDoNot() {
        assertThat(neighboursWith(2)).containsOnly(2L);
        assertThat(neighboursWith(8)).allMatch(it -> it >= 12);
    }

    private static List<Long> neighboursWith(int replicasPerNode) {
        List<NodeRef> nodes = IntStream.range(0, 150)
                .mapToObj(i -> new NodeRef("n%03d".formatted(i), "east", "hot", "rack" + i % 3, ""))
                .toList();
        GroupPlanner planner = new GroupPlanner(nodes, "hot", List.of("east"), replicasPerNode);
        Map<NodeRef, List<NodeRef>> beside = new HashMap<>();
        for (int id = 0; id < planner.groupsWanted(); id++) {
            List<NodeRef> chosen = planner.plan(id, "hot", false, List.of("east")).holders().stream()
                    .map(Holder::node)
                    .toList();
            chosen.forEach(node ->
                    beside.computeIfAbsent(node, first -> new ArrayList<>()).addAll(chosen));
        }
        assertThat(beside.values()).hasSize(150).allMatch(all -> all.size() == 3 * replicasPerNode);
        return beside.values().stream()
                .map(all -> all.stream().distinct().count() - 1)
                .toList();
    }

    @Property(seed = "1")
    void aGroupSpansItsRacksAndEqualRacksGetEqualShares(
            @ForAll @IntRange(min = 1, max = 24) int count,
            @ForAll @IntRange(min = 1, max = 4) int racks,
            @ForAll boolean isFilling) {
        List<NodeRef> nodes = IntStream.range(0, count)
                .mapToObj(i -> new NodeRef("n%02d".formatted(i), "east", "hot", "rack" + i % racks, ""))
                .toList();
        GroupPlanner planner = new GroupPlanner(nodes, "hot", List.of("east"), isFilling ? 8 : 2);
        Map<NodeRef, Integer> replicas = new HashMap<>();

        for (int id = 0; id < planner.groupsWanted(); id++) {
            List<NodeRef> chosen = planner.plan(id, "hot", false, List.of("east")).holders().stream()
                    .map(Holder::node)
                    .toList();
            assertThat(chosen).hasSize(Math.min(3, count)).doesNotHaveDuplicates();
            assertThat(chosen.stream().map(NodeRef::rack).distinct()).hasSize(Math.min(chosen.size(), racks));
            chosen.forEach(node -> replicas.merge(node, 1, Integer::sum));
        }

        assertThat(replicas).hasSize(count);
        if (count % racks == 0) {
            assertThat(Collections.max(replicas.values()) - Collections.min(replicas.values()))
                    .isLessThanOrEqualTo(1);
        }
    }
}
