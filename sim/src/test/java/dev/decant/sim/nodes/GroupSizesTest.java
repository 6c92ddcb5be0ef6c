package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.sim.World;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A ring gets as many groups as its disks call for, and then rebuilds a dead node without a spare. */
class GroupSizesTest {
    private static final long GB = 1_000_000_000;

    private record Impatient(Duration replaceAfter) implements Limits {}

    @Test
    void smallDisksKeepTwoReplicasEach() {
        StoreWorld store = ringOf(12, 250 * GB);
        nodesOf(store).forEach(it -> it.drive().sayThatEachFolderTakes(5 * GB));

        store.world().runFor(ofSeconds(30));

        assertThat(replicasOf(store)).containsOnly(2);
    }

    @Test
    void largeDisksBeginWithEightAndShareADeadNodesAmongThem() {
        StoreWorld store = ringOf(12, 5400 * GB);
        assertThat(replicasOf(store)).containsOnly(8);
        store.create("t", "hot", 32);
        IntStream.range(0, 100).forEach(it -> store.put("east", "t", "k" + it, "" + it));
        for (SimulatedNode node : nodesOf(store)) {
            node.drive().sayThatEachFolderTakes(500 * GB);
            node.drive().resize(5400 * GB, 1400 * GB);
        }
        SimulatedNode dead = store.node("east-hot1");

        dead.kill();
        store.world().runFor(ofMinutes(1));

        assertThat(nodesOf(store).stream()
                        .filter(it -> it != dead)
                        .mapToInt(it -> it.node().report().replicas().size())
                        .sum())
                .isEqualTo(8 * 12);
        store.node("east-hot2").kill();
        IntStream.range(0, 100)
                .forEach(it -> assertThat(store.get("east", "t", "k" + it)).contains("" + it));
        store.end();
    }

    @Test
    void aRingThatFillsGetsMoreGroups() {
        StoreWorld store = ringOf(6, 250 * GB);
        store.create("t", "hot", 4);
        store.put("east", "t", "k", "1");

        nodesOf(store).forEach(it -> it.drive().sayThatEachFolderTakes(20 * GB));
        store.world().runFor(ofSeconds(30));

        assertThat(replicasOf(store)).containsOnly(8);
        store.end();
    }

    private static StoreWorld ringOf(int nodes, long diskBytes) {
        World world = new World(
                1,
                List.of("east"),
                new SimulatedStore.Shape(Map.of("catalog", 3, "hot", nodes), ofSeconds(10), StoreLimits.STANDARD));
        world.nodes().nodesOf("hot", 0).forEach(it -> it.drive().resize(diskBytes, diskBytes));
        world.found();
        return new StoreWorld(world, new Impatient(ofSeconds(20)));
    }

    private static List<SimulatedNode> nodesOf(StoreWorld store) {
        return store.world().nodes().nodesOf("hot", 0);
    }

    private static List<Integer> replicasOf(StoreWorld store) {
        return nodesOf(store).stream()
                .map(it -> it.node().report().replicas().size())
                .toList();
    }
}
