package dev.decant.sim.nodes;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.sim.World;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.Founder;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node of west dies just as a further group is founded on it. That group votes nowhere, so no table can use it. */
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
        world.await(new Founder(client).addGroups(List.of(model), nodes));
        world.runFor(ofSeconds(40));
    }

    @Test
    void theOtherNodesAreReadyAndFinishArriving() {
        world.await(client.nodes().set(node.self(), Standing.FOUNDING.ordered(Standing.Stage.ARRIVING)));
        assertThat(stage()).isEqualTo(Standing.Stage.ARRIVING);
        world.runFor(ofSeconds(30));

        assertThat(stage()).isEqualTo(Standing.Stage.SETTLED);
        for (String name : List.of("east-hot1", "west-hot1")) {
            NodeCalls.Report report = store.node(name).node().report();
            assertThat(report.waitingFor()).isEmpty();
            assertThat(report.replicas()).filteredOn(it -> !it.votes()).hasSize(1);
        }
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

    private Standing.Stage stage() {
        return world.await(client.nodes().standingOf(node.self())).stage();
    }
}
