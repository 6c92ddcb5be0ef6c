package dev.decant.sim.nodes;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.sim.World;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.Founder;
import dev.decant.store.catalog.GroupSizes;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node of west dies just as a further group is founded on it. That group does not vote in west, so no table can use it. */
class UnusedGroupsTest {
    private final StoreWorld store = new StoreWorld(1, "east", "west");
    private final World world = store.world();
    private final StoreClient client = world.nodes().clientIn(0);
    private final SimulatedNode node = store.node("east-hot1");

    UnusedGroupsTest() {
        store.create("t", "hot", 2);
        Group model = world.await(client.directory()
                .groupIdsFor("hot")
                .thenCompose(ids -> client.directory().group(ids.get(0))));
        List<NodeRef> nodes = world.await(client.nodes().open());
        store.node("west-hot2").die();
        world.await(new Founder(client).addGroups(List.of(model), nodes, GroupSizes.FEWEST));
        world.runFor(ofSeconds(40));
    }

    @ParameterizedTest
    @CsvSource({"east-hot1, 0", "west-hot1, 1"})
    void theOtherNodesAreReadyAndFinishArriving(String name, int joining) {
        SimulatedNode other = store.node(name);
        world.await(client.nodes().set(other.self(), Standing.FOUNDING.ordered(Standing.Stage.ARRIVING)));
        assertThat(stageOf(other)).isEqualTo(Standing.Stage.ARRIVING);
        world.runFor(ofSeconds(30));

        assertThat(stageOf(other)).isEqualTo(Standing.Stage.SETTLED);
        NodeCalls.Report report = other.node().report();
        assertThat(report.waitingFor()).isEmpty();
        assertThat(report.replicas()).filteredOn(it -> !it.votes()).hasSize(joining);
    }

    @Test
    void anEmptiedNodeStillWaitsForTheGroupsInUse() {
        store.node("east-hot2").kill();
        store.node("east-hot3").kill();
        node.empty();
        node.restart();
        world.runFor(ofSeconds(60));

        assertThat(node.node().report().isReady()).isFalse();
    }

    private Standing.Stage stageOf(SimulatedNode one) {
        return world.await(client.nodes().standingOf(one.self())).stage();
    }
}
