package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.sim.World;
import dev.decant.store.port.StoreLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica of the shared catalog is damaged while a neighbour has to join too. */
class DamagedCatalogTest {
    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("lines");

    private final World world = StoreWorld.founded(1, SimulatedStore.Shape.of(3, StoreLimits.STANDARD), "east");
    private final MetadataStore catalog = world.ports(world.boot("server", "east"), (event, subject, detail) -> {})
            .metadata();
    private final List<SimulatedNode> nodes = world.nodes().nodesOf("catalog", 0);

    @Test
    void aRowWhoseErasureHasLapsedStaysErased() {
        write("erased");
        world.await(catalog.erase(PARTITION, "a", "z", 2));
        world.runFor(ofMinutes(35));
        nodes.get(1).cutPower();

        assertThat(keysAfterDamage()).isEmpty();
    }

    @Test
    void aRowThatOnlyTheDamagedFolderHasIsTakenBack() {
        nodes.get(2).kill();
        write("last");
        nodes.get(1).empty();

        assertThat(keysAfterDamage()).containsExactly("last");
    }

    private void write(String key) {
        world.await(catalog.write(PARTITION, List.of(new MetadataRow(key, 1, new byte[1]))));
    }

    private List<String> keysAfterDamage() {
        nodes.get(0).kill();
        nodes.get(0).drive().folders().forEach(it -> it.rot(true));
        nodes.forEach(SimulatedNode::recover);
        world.runUntil(() -> nodes.stream().allMatch(it -> it.node().report().isReady()), ofSeconds(60));
        return world.await(catalog.read(PARTITION, "", 10)).stream()
                .map(MetadataRow::key)
                .toList();
    }
}
