package dev.decant.store.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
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

    @Property(seed = "1")
    void aGroupSpansItsRacksAndEqualRacksGetEqualShares(
            @ForAll @IntRange(min = 1, max = 24) int count, @ForAll @IntRange(min = 1, max = 4) int racks) {
        List<NodeRef> nodes = IntStream.range(0, count)
                .mapToObj(i -> new NodeRef("n%02d".formatted(i), "east", "hot", "rack" + i % racks, ""))
                .toList();
        GroupPlanner planner = new GroupPlanner(nodes, "hot", List.of("east"));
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
