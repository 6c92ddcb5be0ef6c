package dev.decant.sim.nodes;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.sim.World;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each replica of the catalog forgets an erased row at its own next read. If they took it back from each other, it would go round for ever. */
class ErasedLinesTest {
    private static final MetadataPartition ERASED = MetadataPartition.everywhere("erased");
    private static final MetadataPartition OTHER = MetadataPartition.everywhere("other");
    private static final int MORE_THAN_A_LOG = 50;

    /** Erasures last so long that no sweep comes. */
    private record ShortLogs(long logBytes, int keysAtOnce, Duration erasuresLast) implements StoreLimits {}

    private final World world = StoreWorld.founded(
            1, SimulatedStore.Shape.of(1, new ShortLogs(1000, 2, Duration.ofDays(30))), "east", "west");
    private final SimulatedStore store = world.nodes();
    private final MetadataStore east = store.clientIn(0).metadata();
    private final MetadataStore west = store.clientIn(1).metadata();

    @Test
    void aComparisonBringsBackNoRowThatWasErasedAndForgotten() {
        write(east, ERASED, "k", 1);
        world.runFor(ofSeconds(5));
        world.await(east.erase(ERASED, "a", "z", 1));
        world.await(east.read(ERASED, "", 1));
        write(east, OTHER, "e", MORE_THAN_A_LOG);
        assertThat(store.visible(0, ERASED)).isEmpty();

        store.cutOff(1, true, true);
        world.runFor(ofSeconds(30));
        write(west, OTHER, "w", MORE_THAN_A_LOG);
        store.heal();
        world.runFor(ofSeconds(30));

        assertThat(store.visible(0, OTHER)).hasSize(2 * MORE_THAN_A_LOG);
        assertThat(store.visible(1, ERASED)).hasSize(1);
        assertThat(store.visible(0, ERASED)).isEmpty();
    }

    private void write(MetadataStore catalog, MetadataPartition partition, String prefix, int rows) {
        for (int i = 0; i < rows; i++) {
            world.await(catalog.write(partition, List.of(new MetadataRow(prefix + i, 1, new byte[0]))));
        }
    }
}
