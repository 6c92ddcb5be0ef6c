package dev.decant.mover.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.sim.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConvoyTest {
    private final World world = new World(1, List.of("a", "b", "c"), Map.of("hot", true));
    private final Convoy slow = moverIn("a");
    private final Convoy middling = moverIn("b");
    private final Convoy fast = moverIn("c");

    @Test
    void eachHearsOfTheSlowestOfTheOthers() {
        holdBack(Map.of(slow, 10L, middling, 20L, fast, 30L));

        assertThat(fast.slowest()).hasValue(10);
        assertThat(slow.slowest()).hasValue(20);
    }

    @Test
    void oneThatFallsSilentSoonHoldsNobodyBack() {
        holdBack(Map.of(slow, 10L, middling, 20L));
        holdBack(Map.of(middling, 20L));

        assertThat(fast.slowest()).hasValue(20);
        assertThat(middling.slowest()).isEmpty();
    }

    private void holdBack(Map<Convoy, Long> rates) {
        for (int beat = 0; beat < 12; beat++) {
            rates.forEach(Convoy::heldBackAt);
            world.runFor(Limits.STANDARD.heartbeat());
        }
    }

    private Convoy moverIn(String site) {
        String name = "mover-" + site;
        Convoy convoy =
                new Convoy(world.ports(world.boot(name, site), (event, subject, detail) -> {}), Limits.STANDARD, name);
        convoy.routine().start();
        return convoy;
    }
}
