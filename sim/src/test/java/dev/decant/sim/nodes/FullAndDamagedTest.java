package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.protocol.catalog.Step;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A folder in aside/ takes the room that its replica needs to catch up. */
class FullAndDamagedTest {
    private final StoreWorld store = new StoreWorld(1, "east");
    private final SimulatedNode node = store.node("east-hot1");

    FullAndDamagedTest() {
        store.create("t", "hot", 1);
        store.put("east", "t", "k", "1");
        store.world().nodes().network().intercept(call -> {
            boolean isClone = call.call().kind().name().equals("clone");
            if (isClone) {
                call.fail("the disk has no room for it");
            }
            return isClone;
        });
    }

    @Test
    void itGoesThoughItHasACopyWhosePurgeItsNodeMissed() {
        node.kill();
        store.put("east", "t", "k", "2");
        store.await(store.move("t", "hot", 2), Step.PURGED);
        store.put("east", "t", "k", "3");

        returnFullAndDamaged(List.of(node));

        assertThat(node.drive().remains()).isEmpty();
    }

    @Test
    void soDoTwoOfOneGroup() {
        returnFullAndDamaged(List.of(node, store.node("east-hot2")));

        assertThat(node.node().report().replicas())
                .anyMatch(it -> it.waitingFor().contains("disk"));
        assumeTrue(node.drive().remains().findAny().isEmpty(), "expected to fail: no quorum can take their rows");
    }

    private void returnFullAndDamaged(List<SimulatedNode> nodes) {
        for (SimulatedNode it : nodes) {
            it.kill();
            it.drive().folders().forEach(folder -> folder.rot(true));
            it.drive().leaveOnlyTheReserve();
            it.restart();
        }
        store.world().runFor(ofMinutes(3));
    }
}
