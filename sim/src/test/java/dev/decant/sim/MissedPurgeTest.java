package dev.decant.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.sim.nodes.Drive;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.StoreWorld;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However a replica comes by the rows of a purged table, they go. */
class MissedPurgeTest {
    private final StoreWorld store = new StoreWorld(1, "east");
    private final World world = store.world();
    private final SimulatedNode node = store.node("east-hot1");
    private final Storage storage = create();

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "movers restart", "placement removed", "site's catalog lost", "other ring dies"})
    void aReplicaThatMissedThePurgeLosesTheRowsAllTheSame(String meanwhile) {
        node.kill();
        delete();
        switch (meanwhile) {
            case "movers restart" -> store.restartMovers();
            case "placement removed" ->
                store.ask(role -> role.plans().remove("hot").thenApply(done -> true));
            case "site's catalog lost" -> world.nodes().loseSiteCatalog(0);
            case "other ring dies" -> world.nodes().killRing("cold", 0);
            default -> {}
        }
        world.runFor(ofMinutes(2));
        assertThat(rows()).isNotEmpty();

        node.restart();
        world.runFor(ofMinutes(1));
        assertThat(rows()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void soDoOldDisksThatReturnAfterEveryReplicaWasPurged(int disks) {
        List<SimulatedNode> nodes = world.nodes().nodesOf("hot", 0).subList(0, disks);
        List<Drive.Copy> copies = nodes.stream().map(it -> it.drive().copy()).toList();
        delete();
        assertThat(rows()).isEmpty();
        IntStream.range(0, disks).forEach(it -> nodes.get(it).putBack(copies.get(it)));
        assertThat(rows()).isNotEmpty();

        nodes.forEach(SimulatedNode::restart);
        world.runFor(ofMinutes(1));
        assertThat(rows()).isEmpty();
    }

    @Test
    void aWriteThatLandsAfterThePurgeIsRefused() {
        delete();
        List<Row> late = List.of(Row.document(Key.of("k0"), new Version(1L << 52, 1), new byte[2]));

        assertThatThrownBy(() -> world.await(world.nodes().clientIn(0).rows().write(storage, late, true)))
                .hasCauseInstanceOf(Unavailable.class);
        assertThat(rows()).isEmpty();
    }

    @Test
    void aPurgeThatIsMadeUpSparesTheNextTableOfThatName() {
        node.kill();
        delete();
        create();
        node.restart();
        world.runFor(ofMinutes(1));

        assertThat(rows()).isEmpty();
        assertThat(store.get("east", "t", "k0")).isPresent();
    }

    private Storage create() {
        store.create("t", "hot", 4);
        IntStream.range(0, 20)
                .forEach(key -> store.put(
                        "east", "t", "k" + key, "at " + world.timeline().now()));
        world.runFor(ofSeconds(2));
        return store.ask(role -> role.tables().describe("t")).primary().orElseThrow();
    }

    private void delete() {
        store.ask(role -> role.tables()
                .delete(TableRef.named("t"), Duration.ZERO, Optional.empty(), "test")
                .thenApply(done -> true));
        world.runFor(ofMinutes(2));
    }

    private List<Row> rows() {
        return world.backend().visible(0, storage);
    }
}
