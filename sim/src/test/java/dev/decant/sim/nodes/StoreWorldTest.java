package dev.decant.sim.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.catalog.Step;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StoreWorldTest {
    @Test
    void aTableMovesWhileNodesAreKilledRebootedAndEmptied() {
        StoreWorld store = new StoreWorld(1, "east", "west");
        store.create("t", "hot", 2);
        store.put("east", "t", "k", "1");
        store.node("east-hot1").empty();
        store.put("east", "t", "k", "2");
        store.node("east-hot1").restart();
        store.awaitNodes();
        store.node("east-hot2").kill();
        store.node("west-cold1").cutPower();
        store.await(store.move("t", "cold", 4), Step.PURGED);
        assertThat(store.get("west", "t", "k")).contains("2");
        store.end();
    }

    @Test
    void aNodeThatKeptItsDiskIsReadyWithoutTheCatalogAndAnEmptiedOneIsNot() {
        StoreWorld store = new StoreWorld(1, "east");
        SimulatedNode intact = store.node("east-hot1");
        SimulatedNode emptied = store.node("east-cold1");
        store.awaitNodes();
        store.world().runFor(Duration.ofSeconds(30));
        store.world().nodes().nodes().forEach(SimulatedNode::kill);
        emptied.empty();
        intact.restart();
        emptied.restart();
        store.world().runFor(Duration.ofSeconds(30));
        assertThat(intact.node().report().waitingFor()).isEmpty();
        assertThat(emptied.node().report().waitingFor()).isNotEmpty();
    }
}
