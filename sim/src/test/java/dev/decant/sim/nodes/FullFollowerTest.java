package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Each new stream brings a full replica the same rows again. */
class FullFollowerTest {
    private final StoreWorld store = new StoreWorld(1, "east");
    private final SimulatedNode node = store.node("east-hot1");
    private int pulls;

    @Test
    void itPullsLessThanAnIdleOneUntilItHasRoom() {
        store.create("t", "hot", 1);
        store.world().nodes().network().intercept(call -> {
            pulls += call.call().kind().name().equals("pull") && call.caller().equals(node.machine()) ? 1 : 0;
            return false;
        });
        store.world().runFor(ofMinutes(1));
        int idle = pulls;
        node.drive().leaveOnlyTheReserve();
        store.put("east", "t", "k", "1");
        store.world().runFor(ofSeconds(30));

        pulls = 0;
        store.world().runFor(ofMinutes(1));

        assertThat(pulls).isBetween(1, idle);
        store.end();
    }
}
