package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.port.Event;
import dev.decant.sim.World;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HealingTest {
    private final StoreWorld store = StoreWorld.small(Limits.STANDARD, "east", "west");
    private final World world = store.world();
    private boolean wasCut;

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "QUEUED")
    void aMoveEndsWithinTwoMinutesOfTheHealingWhereverALongCutHasMetIt(Step step) {
        store.create("t", "hot", 2);
        store.deployment().listen((machine, event, subject, detail) -> {
            if (!wasCut && event == Event.STEP_REACHED && detail.equals(step.toString())) {
                wasCut = true;
                world.backend().cutOff(1, true, true);
            }
        });
        store.move("t", "cold", 4);
        world.runFor(ofMinutes(10));
        store.put("east", "t", "e", "1");
        store.put("west", "t", "w", "2");
        assertThat(move().isPurgedIn(world.sites())).isFalse();

        world.backend().cutOff(1, false, false);
        world.runFor(ofMinutes(2));
        assertThat(move().isPurgedIn(world.sites())).isTrue();
    }

    private OrderState move() {
        return world.backend().factsOf("t", 0).current().orElseThrow().top();
    }
}
