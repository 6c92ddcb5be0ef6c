package dev.decant.sim.machine;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.sim.World;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.store.port.StoreLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MachineTest {
    private final World world =
            new World(1, List.of("east"), new SimulatedStore.Shape(Map.of(), ofSeconds(10), StoreLimits.STANDARD));
    private final Machine machine = world.boot("m", "east");
    private final List<Long> firedAtSecond = new ArrayList<>();

    @Test
    void aPauseHoldsTimersWhileBothClocksRun() {
        long nanos = machine.nanos();
        setTimer();
        machine.pause(ofSeconds(30).toNanos());
        world.runFor(ofSeconds(60));
        assertThat(firedAtSecond).containsExactly(30L);
        assertThat(machine.nanos() - nanos).isEqualTo(ofSeconds(60).toNanos());
    }

    @Test
    void aSuspensionStopsOnlyTheMonotonicClock() {
        long nanos = machine.nanos();
        long wall = machine.wallMicros();
        setTimer();
        machine.suspend(ofSeconds(30).toNanos());
        world.runFor(ofSeconds(60));
        assertThat(firedAtSecond).containsExactly(40L);
        assertThat(machine.nanos() - nanos).isEqualTo(ofSeconds(30).toNanos());
        assertThat(machine.wallMicros() - wall).isEqualTo(60_000_000);
    }

    @Test
    void timersFollowADriftingClock() {
        setTimer();
        machine.clocks().drift(0.5);
        world.runFor(ofSeconds(60));
        assertThat(firedAtSecond).containsExactly(20L);
    }

    @Test
    void nothingRunsAfterACrash() {
        setTimer();
        machine.crash();
        world.runFor(ofSeconds(60));
        assertThat(firedAtSecond).isEmpty();
    }

    private void setTimer() {
        machine.after(ofSeconds(10), () -> firedAtSecond.add(world.timeline().now() / 1_000_000_000));
    }
}
