package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Placement;
import dev.decant.operations.role.ClusterFounder;
import dev.decant.protocol.RequestRefused;
import dev.decant.sim.nodes.SimulatedStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class InitAgainTest {
    private final World world = World.small(1, List.of("east"));

    @Test
    void aPlacementWithAnotherRingOrProfileIsRefused() {
        init(new Placement("hot", false, false));
        init(new Placement("more@cold", false, false));

        for (Placement changed : List.of(new Placement("hot@cold", false, false), new Placement("hot", true, false))) {
            assertThatThrownBy(() -> init(changed))
                    .hasCauseInstanceOf(RequestRefused.class)
                    .hasMessageContaining("choose another name");
        }
    }

    private void init(Placement placement) {
        var store = world.connect(world.boot("init", "east"), (event, subject, detail) -> {})
                .client();
        world.await(new ClusterFounder(store)
                .found(world.sites(), world.nodes().refsIn("east"), SimulatedStore.CATALOG, List.of(placement)));
    }
}
