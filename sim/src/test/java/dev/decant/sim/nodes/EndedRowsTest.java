package dev.decant.sim.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.sim.World;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A row that ends, in a partition whose other rows do not, as that of a token which expires. */
class EndedRowsTest {
    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("mixed");
    private static final Duration JUMP = Duration.ofDays(400);

    private final World world = StoreWorld.founded(
            1,
            SimulatedStore.Shape.of(3, new StoreLimits() {
                @Override
                public Duration endedRowsStay() {
                    return Duration.ofMinutes(10);
                }
            }),
            "east");
    private final MetadataStore catalog = world.ports(world.boot("server", "east"), (event, subject, detail) -> {})
            .metadata();

    @Test
    void clocksThatAreAheadForAWhileOnlyHideIt() {
        assertThat(readAfterClocksWereAheadFor(Duration.ofMinutes(5))).containsExactly("k");
    }

    @Test
    void itIsForgottenInTheEnd() {
        assertThat(readAfterClocksWereAheadFor(Duration.ofMinutes(35))).isEmpty();
    }

    private List<String> readAfterClocksWereAheadFor(Duration time) {
        world.await(
                catalog.write(PARTITION.keptFor(Duration.ofDays(30)), List.of(new MetadataRow("k", 1, new byte[1]))));
        world.runFor(Duration.ofMinutes(8));
        world.nodes().nodes().forEach(node -> node.skew(JUMP.toNanos()));
        assertThat(keys()).isEmpty();
        world.runFor(time);
        assertThat(keys()).isEmpty();
        world.runFor(Duration.ofSeconds(1));
        world.nodes().nodes().forEach(node -> node.skew(-JUMP.toNanos()));
        return keys();
    }

    private List<String> keys() {
        return world.await(catalog.read(PARTITION, "", 10)).stream()
                .map(MetadataRow::key)
                .toList();
    }
}
