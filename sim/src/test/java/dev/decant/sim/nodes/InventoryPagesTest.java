package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.sim.World;
import dev.decant.sim.store.CallOutcome;
import dev.decant.store.port.StoreLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Each replica has three pages of shards. */
class InventoryPagesTest {
    private static final List<String> TABLES = List.of("a", "b", "c", "d", "e");

    private record SmallPages(int inventoryShards) implements StoreLimits {}

    private final StoreWorld store =
            new StoreWorld(1, SimulatedStore.Shape.of(3, new SmallPages(2)), Limits.STANDARD, "east");
    private final World world = store.world();

    @Test
    void aMoverAsksForNoPageUntilItHasBeenThroughTheLast() {
        TABLES.forEach(table -> store.create(table, "hot", 256));
        world.runFor(ofSeconds(2));
        List<Object> asked = new ArrayList<>();
        // A mover that starts asks for every shard only of the replicas that have restarted too.
        store.deployment().movers().forEach(mover -> mover.machine().crash());
        world.nodes().nodesOf("hot", 0).forEach(node -> {
            node.restartGently();
            world.runFor(ofSeconds(1));
            store.awaitNodes();
        });
        store.restartMovers();
        world.backend()
                .setFaultInjector(call -> Optional.of(CallOutcome.PARKED).filter(it -> TABLES.contains(call.table())));
        world.nodes().network().intercept(request -> {
            if (request.address().contains("hot")
                    && request.call().kind().name().equals("inventory")) {
                asked.add(request.call().head().replica().orElseThrow());
            }
            return false;
        });
        world.runFor(ofMinutes(1));
        assertThat(asked).isNotEmpty().doesNotHaveDuplicates();

        int replicas = asked.size();
        world.backend().setFaultInjector(call -> Optional.empty());
        world.backend().releaseParked();
        world.runFor(ofSeconds(1));
        assertThat(asked).hasSizeGreaterThanOrEqualTo(3 * replicas);
    }
}
