package dev.decant.sim.nodes;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.agreement.RepairRequests.State;
import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Placement;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.World;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every message between the sites takes from once to twice the lag, a mover's too, and that never ends. */
@Tag("slow")
class LastingLagTest {
    /** Hours pass, which roll calls would make dear. */
    private record Quiet(Duration rollCallEvery) implements StoreLimits {}

    private static final SimulatedStore.Shape THREE_HOT = new SimulatedStore.Shape(
            Map.of("catalog", 1, "hot", 3, "cold", 1), ofSeconds(10), new Quiet(ofSeconds(30)));

    private StoreWorld store = StoreWorld.small(Limits.STANDARD, "east", "west");
    private Duration lag = Duration.ZERO;

    @ParameterizedTest
    @ValueSource(ints = {30, 120, 600})
    void writesCross(int seconds) {
        store = new StoreWorld(1, THREE_HOT, Limits.STANDARD, "east", "west");
        lagWithATableOn("hot", seconds);
        for (String value : List.of("2", "3", "4", "5", "6", "7", "8", "9")) {
            store.put("east", "t", "k", value);
            assertWithinLags(12, () -> store.get("west", "t", "k").equals(Optional.of(value)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 120, 600})
    void aRepairEnds(int seconds) {
        lagWithATableOn("hot", seconds);
        store.put("west", "t", "k", "2");
        String repair = store.ask(role -> role.repairs().start(Optional.empty()));
        assertWithinLags(100, () -> store.ask(role -> role.repairs().status(repair, "")) != State.RUNNING);
        assertThat(store.<State>ask(role -> role.repairs().status(repair, ""))).isEqualTo(State.DONE);
        assertThat(store.get("east", "t", "k")).contains("2");
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 120, 600})
    void aSiteThatHasLostItsDisksJoinsFromAfar(int seconds) {
        store = new StoreWorld(1, THREE_HOT, Limits.STANDARD, "east", "west");
        lagWithATableOn("hot", seconds);
        Storage storage =
                store.ask(role -> role.tables().describe("t")).primary().orElseThrow();
        store.world().nodes().nodesOf("hot", 1).forEach(SimulatedNode::empty);
        store.world().nodes().nodesOf("hot", 1).forEach(SimulatedNode::recover);
        assertWithinLags(
                100,
                () -> store.world().nodes().unready().isEmpty()
                        && store.world().nodes().isReadable(1, storage, Key.of("k")));
        assertThat(store.get("west", "t", "k")).contains("1");
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 120, 600})
    void aSiteReturnsFromALossOfPower(int seconds) {
        lagWithATableOn("hot", seconds);
        List<SimulatedNode> nodes = store.world().nodes().nodes().stream()
                .filter(it -> it.site() == 1)
                .toList();
        nodes.forEach(SimulatedNode::cutPower);
        nodes.forEach(SimulatedNode::recover);
        assertWithinLags(100, () -> store.world().nodes().unready().isEmpty());
        assertThat(store.get("west", "t", "k")).contains("1");
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 120, 600})
    void aSiteIsAdded(int seconds) {
        World world = new World(1, List.of("east", "west"), SimulatedStore.Shape.of(1, StoreLimits.STANDARD));
        world.nodes().leaveOutLastSite();
        world.found();
        store = new StoreWorld(world, Limits.STANDARD);
        store.ask(role -> role.tables().create("t", "hot", 1, Optional.empty(), "test"));
        world.runFor(ofSeconds(20));
        store.put("east", "t", "k", "1");
        store.ask(role -> role.siteCommands().add("west", world.nodes().refsIn("west"), false));
        beginLag(seconds);
        assertWithinLags(300, store::haveAllSitesJoined);
        assertThat(store.get("west", "t", "k")).contains("1");
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 120, 600})
    void aMoveEnds(int seconds) {
        lagWithATableOn("hot", seconds);
        assertMoves();
    }

    /** Its errands call the other site themselves, and so outlast their first calls. */
    @Test
    void aTableMovesFromTheOtherSiteToBoth() {
        Placement far = new Placement(new PlacementName("far", "hot").fullName(), false, false).onlyIn(List.of("west"));
        store.ask(role -> store.deployment().addPlacement(role, far));
        store.world().runFor(ofSeconds(15));
        lagWithATableOn("far", 30);
        assertMoves();
    }

    private void lagWithATableOn(String placement, int seconds) {
        store.create("t", placement, 1);
        store.put("east", "t", "k", "1");
        store.world().runFor(ofSeconds(5));
        beginLag(seconds);
    }

    private void beginLag(int seconds) {
        lag = ofSeconds(seconds);
        store.world().nodes().network().setDistance(lag);
    }

    private void assertMoves() {
        MoveStatus move = store.move("t", "cold", 1);
        assertWithinLags(
                600,
                () -> store.ask(role -> role.moves().status("t", move.id())).step() == Step.PURGED);
        assertThat(store.get("west", "t", "k")).contains("1");
    }

    private void assertWithinLags(int most, BooleanSupplier isDone) {
        for (int lags = 0; !isDone.getAsBoolean(); lags++) {
            assertThat(lags).as("lags that have passed").isLessThan(most);
            store.world().runFor(lag);
        }
    }
}
