package dev.decant.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Limits;
import dev.decant.mover.nodes.DeadMachines;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.operations.tables.TableStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.nodes.SimulatedNetwork;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a mover does, and what a status says, beside nodes that do not answer. */
class MoverWaitsTest {
    private static final TableRef TABLE = TableRef.named("t");

    private World world;
    private Deployment deployment;

    @Test
    void aMoverThatStartsHoldsOnlyAFewWholeInventories() {
        start(18, "east");
        Set<Object> asked = new HashSet<>();
        deployment.movers().get(0).machine().crash();
        world.nodes().network().intercept(request -> {
            if (request.address().contains("hot")
                    && request.call().kind().name().equals("inventory")) {
                asked.add(request.call().head().replica().orElseThrow());
                request.holdAnswer(world.backend()::park);
            }
            return false;
        });
        deployment.movers().get(0).restart();
        world.runUntil(() -> !asked.isEmpty(), ofSeconds(60));
        world.runFor(ofSeconds(1));
        assertThat(asked).hasSize(16);

        world.backend().releaseParked();
        world.runFor(ofSeconds(1));
        assertThat(asked).hasSizeGreaterThan(16);
    }

    @Test
    void aRetentionStandsWhileOnlyTheLastGroupOfItsTableIsDown() {
        start(9, "east");
        List<Storage.Run> runs = table().primary().orElseThrow().runs();
        long last = runs.get(runs.size() - 1).group();
        assertThat(runs.get(0).group()).isNotEqualTo(last);
        ask(role -> role.tables()
                .delete(TABLE, ofSeconds(60), Optional.empty(), "test")
                .thenApply(done -> true));

        refuse(request ->
                request.call().head().replica().filter(it -> it.group() == last).isPresent());
        world.runFor(ofMinutes(3));
        assertThat(world.backend().factsOf("t", 0).retained()).hasSize(1);

        refuse(request -> false);
        world.runFor(ofMinutes(2));
        assertThat(world.backend().factsOf("t", 0).retained()).isEmpty();
    }

    /** Each begins just after a probe, and has ended before the next. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outagesBetweenProbesDoNotUseARetentionUp(boolean isUnseen) {
        start(3, "east");
        ask(role -> role.tables()
                .delete(TABLE, ofMinutes(16), Optional.empty(), "test")
                .thenApply(done -> true));
        long deletedAt = world.timeline().now();
        world.runFor(ofMinutes(2));
        List<SimulatedNode> two = world.nodes().nodesOf("hot", 0).subList(0, 2);
        for (int outage = 0; outage < 5; outage++) {
            awaitProbe();
            if (isUnseen) {
                deployment.movers().get(0).machine().pause(ofSeconds(25).toNanos());
                two.forEach(SimulatedNode::kill);
            } else {
                two.forEach(it -> it.machine().pause(ofSeconds(20).toNanos()));
            }
            world.runFor(ofSeconds(20));
            two.forEach(SimulatedNode::recover);
        }

        while (world.backend().factsOf("t", 0).retained().findAny().isPresent()) {
            assertThat(Duration.ofNanos(world.timeline().now() - deletedAt)).isLessThan(ofMinutes(25));
            world.runFor(ofSeconds(5));
        }
        assertThat(Duration.ofNanos(world.timeline().now() - deletedAt))
                .isGreaterThan(ofMinutes(16).plusSeconds(5 * 20));
    }

    @Test
    void aMoveNamesItsDeadDestination() {
        start(3, "east");
        deployment.listen((machine, event, subject, detail) -> {
            if (event == Event.STEP_REACHED && detail.equals("mirroring")) {
                refuse(request -> request.address().contains("cold"));
            }
        });
        holdMove();

        assertThat(move().step()).isEqualTo(Step.MIRRORING);
        assertThat(move().waitingFor().orElseThrow()).contains("ring cold in east");
    }

    @Test
    void aCancelNamesTheSiteThatIsCutOff() {
        start(3, "east", "west");
        String id = holdMove();
        refuse(request -> request.address().contains("cold"));
        world.backend().cutOff(1, true, true);
        ask(role -> role.moves().cancel("t", id, true, "test"));
        world.runFor(ofSeconds(30));

        assertThat(move().waitingFor().orElseThrow()).startsWith("west to ");
    }

    @Test
    void aPromotionSaysWhyItNeedsItsDeadSource() {
        start(3, "east");
        String id = holdMove();
        refuse(request -> request.address().contains("hot"));
        world.nodes().nodesOf("cold", 0).forEach(SimulatedNode::cutPower);
        world.nodes().nodesOf("cold", 0).forEach(SimulatedNode::recover);
        ask(role -> role.moves().promote("t", id));
        world.runFor(ofSeconds(60));

        assertThat(move().waitingFor().orElseThrow()).contains("a last carry from the old copy", "ring hot in east");
    }

    @Test
    void givingUpInACutAfterALossOfPowerNamesWhatComesFirst() {
        start(3, "east", "west");
        world.backend().cutOff(1, true, true);
        world.nodes().nodesOf("hot", 0).subList(0, 2).forEach(SimulatedNode::die);
        List<SimulatedNode> catalog = world.nodes().nodesOf("catalog", 0);
        catalog.forEach(SimulatedNode::cutPower);
        catalog.forEach(SimulatedNode::recover);
        world.runFor(ofSeconds(30));
        DeadMachines machines = new DeadMachines(world.nodes().clientIn(0));
        assertThatThrownBy(() -> world.await(machines.find())).hasMessageContaining("`decant node go-on` first");

        catalog.forEach(it -> it.machine().accept(it.node()::goOn));
        world.runFor(ofSeconds(30));
        assertThat(world.await(machines.find()).nodes()).hasSize(2);
    }

    private void start(int nodes, String... sites) {
        world = new World(1, List.of(sites), SimulatedStore.Shape.of(nodes, StoreLimits.STANDARD));
        world.found();
        deployment = new Deployment(world, new Deployment.Shape(1, 1, ofSeconds(10), Limits.STANDARD)).ready();
        ask(role -> role.tables().create("t", "hot", 256, Optional.empty(), "test"));
        world.runFor(ofSeconds(10));
    }

    private void awaitProbe() {
        boolean[] hasProbed = {false};
        world.backend().setFaultInjector(call -> {
            hasProbed[0] |= call.target() instanceof Storage;
            return Optional.empty();
        });
        world.runUntil(() -> hasProbed[0], ofMinutes(2));
        world.runFor(ofSeconds(1));
    }

    private String holdMove() {
        Order.Terms held = new Order.Terms(ofSeconds(60), true, 0, "");
        ask(role -> role.moves()
                .start(TABLE, new MoveRequest(Optional.of("cold"), Optional.empty(), held, Optional.empty()), "test"));
        world.runFor(ofSeconds(30));
        return move().id();
    }

    private void refuse(Predicate<SimulatedNetwork.Exchange> which) {
        world.nodes().network().intercept(request -> {
            boolean isRefused = which.test(request);
            if (isRefused) {
                request.fail("it is dead");
            }
            return isRefused;
        });
    }

    private MoveStatus move() {
        return table().move().orElseThrow();
    }

    private TableStatus table() {
        return ask(role -> role.tables().describe("t"));
    }

    private <T> T ask(Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.servers().get(0).ask(call));
    }
}
