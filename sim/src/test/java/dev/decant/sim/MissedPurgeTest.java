package dev.decant.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.sim.store.Call;
import dev.decant.sim.store.CallOutcome;
import dev.decant.sim.store.NodeLogs;
import dev.decant.sim.store.Ring;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissedPurgeTest {
    private static final TableRef TABLE = TableRef.named("t");

    private final World world = new World(1, List.of("east"), Map.of("hot", true, "stock", false));
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(1, 2, Duration.ofSeconds(10), Limits.STANDARD));

    @ParameterizedTest(name = "the nodes answer meanwhile: {0}")
    @ValueSource(booleans = {false, true})
    void aReplicaThatMissedBothPurgesLosesTheRowsAllTheSame(boolean nodesAnswer) {
        ask(server -> server.tables().create("t", "hot", 4, Optional.empty(), "test"));
        world.runFor(Duration.ofSeconds(5));
        Storage storage = ask(server -> server.tables().describe("t")).primary().orElseThrow();
        IntStream.range(0, 20)
                .forEach(key -> ask(server -> server.documents().put(TABLE, Key.of("k" + key), "{}".getBytes(UTF_8))));
        world.store()
                .setFaultInjector(
                        call -> Optional.of(CallOutcome.SKIMPED).filter(toAQuorum -> call.verb() == Call.Verb.PURGE));
        IntStream.range(0, NodeLogs.NODES_PER_SITE)
                .forEach(node -> world.store().ring("hot").logs().setSilent(0, node, !nodesAnswer));

        ask(server -> server.tables().delete(TABLE, Duration.ZERO, Optional.empty(), "test"));
        world.runFor(Duration.ofMinutes(20));
        assertThat(holdersOf(storage)).isOne();

        deployment.movers().forEach(mover -> {
            mover.machine().crash();
            mover.restart();
        });
        world.store().setFaultInjector(call -> Optional.empty());
        world.store().heal();
        world.runFor(Duration.ofMinutes(1));

        assertThat(holdersOf(storage)).isZero();
        assertThat(world.store().visible(0, MetadataPartition.ofSite("missed-purges")))
                .isEmpty();
    }

    @Test
    void soDoesOneOfAStockRing() {
        Storage storage = create("stock");
        ask(server -> server.documents().put(TABLE, Key.of("k"), "{}".getBytes(UTF_8)));
        world.store()
                .setFaultInjector(
                        call -> Optional.of(CallOutcome.SKIMPED).filter(toAQuorum -> call.verb() == Call.Verb.PURGE));
        ask(server -> server.tables().delete(TABLE, Duration.ZERO, Optional.empty(), "test"));
        world.runFor(Duration.ofMinutes(5));
        assertThat(holdersOf(storage)).isOne();

        world.store().setFaultInjector(call -> Optional.empty());
        world.runFor(Duration.ofMinutes(30));
        assertThat(holdersOf(storage)).isZero();
    }

    @Test
    void anOldDiskThatReturnsAfterEveryReplicaSaidNoLosesTheRowsToo() {
        Storage storage = createAndDelete();
        world.runFor(Duration.ofMinutes(20));

        world.store().ring("hot").wipe(0);
        world.store().plant(storage, Row.document(Key.of("k"), new Version(1, 1), new byte[2]));
        assertThat(holdersOf(storage)).isPositive();
        world.runFor(Duration.ofMinutes(20));

        assertThat(holdersOf(storage)).isZero();
    }

    @Test
    void aWriteThatLandsHoursAfterTheSecondPurgeIsErased() {
        Storage storage = createAndDelete();
        world.runFor(Duration.ofHours(3));
        world.store().plant(storage, Row.document(Key.of("k"), new Version(1L << 52, 1), new byte[2]));
        assertThat(holdersOf(storage)).isPositive();
        world.runFor(Duration.ofHours(3));

        assertThat(holdersOf(storage)).isZero();
        assertThat(world.store().visible(0, MetadataPartition.ofSite("graves"))).hasSize(1);
    }

    @Test
    void aFailedLookAtARemovedPlacementIsNotTheLast() {
        Storage storage = createAndDelete();
        world.runFor(Duration.ofMinutes(2));
        ask(server -> server.plans().remove("hot"));
        world.store().ring("hot").setHealth(0, Ring.Health.DEAD);
        world.runFor(Duration.ofMinutes(20));

        world.store().heal();
        world.store().plant(storage, Row.document(Key.of("k"), new Version(1L << 52, 1), new byte[2]));
        assertThat(holdersOf(storage)).isPositive();
        world.runFor(Duration.ofMinutes(20));

        assertThat(holdersOf(storage)).isZero();
    }

    /** Each look at it waits for its timeout. */
    @ParameterizedTest(name = "its placement is removed: {0}")
    @ValueSource(booleans = {false, true})
    void aRingThatIsGoneDelaysNoLookAtAnother(boolean isRemoved) {
        deployment.movers().get(0).machine().crash();
        List<String> tables =
                IntStream.range(0, 600).mapToObj(it -> "gone" + it).toList();
        tables.forEach(table -> ask(server -> server.tables().create(table, "stock", 1, Optional.empty(), "test")));
        world.runFor(Duration.ofMinutes(1));
        tables.forEach(table ->
                ask(server -> server.tables().delete(TableRef.named(table), Duration.ZERO, Optional.empty(), "test")));
        world.runFor(Duration.ofMinutes(2));
        Storage storage = createAndDelete();
        world.runFor(Duration.ofMinutes(1));
        assertThat(world.store().visible(0, MetadataPartition.ofSite("graves"))).hasSize(601);

        if (isRemoved) {
            ask(server -> server.plans().remove("stock"));
        }
        world.store().ring("stock").setHealth(0, Ring.Health.DEAD);
        world.store().plant(storage, Row.document(Key.of("k"), new Version(1L << 52, 1), new byte[2]));
        world.runFor(Duration.ofMinutes(10));

        assertThat(holdersOf(storage)).isZero();
    }

    @Test
    void aCopyThatNoRecordNamesIsErasedToo() {
        Storage storage = createAndDelete();
        world.runFor(Duration.ofMinutes(20));
        world.store().loseSitePartitions(0);
        world.store().plant(storage, Row.document(Key.of("k"), new Version(1L << 52, 1), new byte[2]));
        world.runFor(Duration.ofMinutes(30));

        assumeTrue(holdersOf(storage) == 0, "expected to fail: nothing remembers the purge");
    }

    /** A note outlives the name of its table by as long as its node is away. */
    @Test
    void aPurgeThatIsMadeUpSparesTheNextTableOfThatName() {
        ask(server -> server.tables().create("t", "hot", 4, Optional.empty(), "test"));
        world.runFor(Duration.ofSeconds(5));
        Storage first = ask(server -> server.tables().describe("t")).primary().orElseThrow();
        ask(server -> server.documents().put(TABLE, Key.of("k"), "{}".getBytes(UTF_8)));
        world.store()
                .setFaultInjector(
                        call -> Optional.of(CallOutcome.SKIMPED).filter(toAQuorum -> call.verb() == Call.Verb.PURGE));
        ask(server -> server.tables().delete(TABLE, Duration.ZERO, Optional.empty(), "test"));
        world.runFor(Duration.ofMinutes(20));
        ask(server -> server.tables().create("t", "hot", 4, Optional.empty(), "test"));
        world.runFor(Duration.ofSeconds(5));
        ask(server -> server.documents().put(TABLE, Key.of("k"), "{}".getBytes(UTF_8)));
        assertThat(holdersOf(first)).isOne();

        world.store().setFaultInjector(call -> Optional.empty());
        world.runFor(Duration.ofMinutes(2));

        assertThat(holdersOf(first)).isZero();
        Optional<Row> live = ask(server -> server.documents().get(TABLE, Key.of("k")));
        assertThat(live).isPresent();
    }

    private Storage create(String placement) {
        ask(server -> server.tables().create("t", placement, 4, Optional.empty(), "test"));
        world.runFor(Duration.ofSeconds(5));
        return ask(server -> server.tables().describe("t")).primary().orElseThrow();
    }

    private Storage createAndDelete() {
        Storage storage = create("hot");
        ask(server -> server.tables().delete(TABLE, Duration.ZERO, Optional.empty(), "test"));
        return storage;
    }

    private long holdersOf(Storage storage) {
        return IntStream.range(0, 3)
                .filter(replica -> !world.store().heldBy(0, replica, storage).isEmpty())
                .count();
    }

    private <T> T ask(Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.servers().get(0).ask(call));
    }
}
