package dev.decant.sim.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.sim.World;
import dev.decant.sim.machine.Machine;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class GuestLeaseTest {
    private static final Group IN_THE_WEST =
            new Group(Group.FIRST_DRAWN, "far", false, 1, List.of(), List.of("west"), "");

    @Test
    void aGuestWhoseClockStepsWhileItAsksForItsHostAsksAgain() {
        World world = StoreWorld.founded(1, SimulatedStore.Shape.of(1, StoreLimits.STANDARD), "east", "west");
        StoreClient guest = world.nodes().clientIn(0);

        CompletableFuture<Optional<String>> host = guest.directory().findHost(IN_THE_WEST, "east");
        ((Machine) guest.loop()).clocks().stepWall(Duration.ofHours(1).toNanos());

        assertThat(world.await(host)).contains("west");
    }
}
