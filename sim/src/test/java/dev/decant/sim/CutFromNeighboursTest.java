package dev.decant.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.agreement.RepairRequests.State;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.nodes.Drive;
import dev.decant.sim.nodes.SimulatedNetwork.Exchange;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No step waits for a node that answers its mover, but reaches no other node of tables. */
class CutFromNeighboursTest {
    private final StoreWorld store = new StoreWorld(1, "east", "west");
    private final World world = store.world();
    private final SimulatedNode node = store.node("east-hot1");
    private final List<SimulatedNode> neighbours = Stream.of("hot", "cold")
            .flatMap(ring -> Stream.of(0, 1).flatMap(site -> world.nodes().nodesOf(ring, site).stream()))
            .filter(it -> !it.equals(node))
            .toList();
    private final Storage old = create();

    @Test
    void aMoveEndsAndTheNodeIsPurgedOnceItIsBack() {
        world.nodes().network().intercept(this::crossesTheCut);

        store.await(store.move("t", "cold", 4), Step.PURGED);
        assertThat(world.backend().visible(0, old)).isNotEmpty();

        requirePurgeAfterHealing();
    }

    @Test
    void soItIsIfItIsBackBeforeTheOtherSiteHasPurged() {
        world.nodes().network().intercept(call -> crossesTheCut(call) || isPurgeInWest(call));
        MoveStatus move = store.move("t", "cold", 4);
        store.await(move, Step.DROPPED);
        world.runFor(ofMinutes(1));
        world.nodes().network().intercept(CutFromNeighboursTest::isPurgeInWest);
        world.runFor(ofMinutes(1));

        requirePurgeAfterHealing();
    }

    @Test
    void aRepairThatCarriesFromARetainedCopyEnds() {
        MoveRequest retaining = new MoveRequest(
                Optional.of("cold"), Optional.of(4), new Order.Terms(ofMinutes(60), false, 0, ""), Optional.empty());
        store.await(store.ask(role -> role.moves().start(TableRef.named("t"), retaining, "test")), Step.PROMOTED);
        store.ask("east", role -> role.sites().retire(List.of("west")));
        world.runFor(ofMinutes(2));
        world.nodes().network().intercept(this::crossesTheCut);

        String repair = store.ask(role -> role.repairs().start(Optional.of(List.of("t"))));
        world.runFor(ofMinutes(3));

        State state = store.ask(role -> role.repairs().status(repair, ""));
        assertThat(state).isEqualTo(State.DONE);
    }

    @Test
    void butAMoveIsNotPurgedWhileThatFailsAtTwoReplicas() {
        world.nodes().network().intercept(call -> {
            boolean fails = call.call().kind().equals(TransferCalls.PURGE)
                    && call.address().matches("east-hot[23].*");
            if (fails) {
                call.fail("it reaches no quorum");
            }
            return fails;
        });
        MoveStatus move = store.move("t", "cold", 4);
        store.await(move, Step.DROPPED);
        world.runFor(ofMinutes(2));

        assertThat(store.ask(role -> role.tables().describe("t")).storages()).contains(old);

        requirePurgeAfterHealing();
    }

    @Test
    void aCollectionEndsThoughOnlyThatNodeHasKeptItsTerm() {
        world.nodes().network().intercept(call -> call.call().kind().equals(TransferCalls.SEND));
        MoveRequest collecting = new MoveRequest(
                Optional.of("cold"),
                Optional.of(4),
                new Order.Terms(Duration.ZERO, false, 0, "", Optional.of(ofSeconds(5))),
                Optional.empty());
        MoveStatus move = store.ask(role -> role.moves().start(TableRef.named("t"), collecting, "test"));
        world.runFor(ofMinutes(2));
        Stream.of("east-hot2", "east-hot3").map(store::node).forEach(it -> {
            it.cutPower();
            it.restart();
            store.awaitNodes();
        });
        world.nodes().network().intercept(this::crossesTheCut);

        store.await(move, Step.PROMOTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aLostShardIsCopiedWhicheverSiteThatNodeIsIn(int site) {
        store.await(store.move("t", "hot", 1), Step.PURGED);
        stopMovers();
        putBack(world.nodes().nodesOf("hot", site), any -> Drive.Copy.EMPTY);
        cutOffTheFirstToAnswer();

        assertThat(store.get(world.sites().get(site), "t", "k1")).contains("document 1");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void soAreTheRowsOfDisksThatAreFoundAfterAReopening(int site) {
        store.await(store.move("t", "hot", 1), Step.PURGED);
        world.runFor(ofSeconds(20));
        List<SimulatedNode> found = world.nodes().nodesOf("hot", site);
        List<Drive.Copy> disks = found.stream().map(it -> it.drive().copy()).toList();
        putBack(
                Stream.of(0, 1)
                        .flatMap(it -> world.nodes().nodesOf("hot", it).stream())
                        .toList(),
                any -> Drive.Copy.EMPTY);
        store.ask(role -> role.reopen("t"));
        world.runFor(ofMinutes(2));
        stopMovers();
        putBack(found, it -> disks.get(found.indexOf(it)));
        cutOffTheFirstToAnswer();

        assertThat(store.get(world.sites().get(1 - site), "t", "k1")).contains("document 1");
    }

    private void stopMovers() {
        store.deployment().movers().forEach(it -> it.machine().crash());
    }

    private void putBack(List<SimulatedNode> nodes, Function<SimulatedNode, Drive.Copy> disk) {
        nodes.forEach(it -> it.putBack(disk.apply(it)));
        nodes.forEach(SimulatedNode::restart);
        store.awaitNodes();
    }

    private void cutOffTheFirstToAnswer() {
        world.nodes().network().intercept(call -> {
            if (!call.address().equals(node.self().address())) {
                call.holdAnswer(send -> world.timeline().after(ofMillis(50).toNanos(), send));
            }
            return crossesTheCut(call);
        });
        store.restartMovers();
        world.runFor(ofMinutes(3));
    }

    private void requirePurgeAfterHealing() {
        world.nodes().network().intercept(call -> false);
        world.runFor(ofMinutes(2));
        assertThat(world.backend().visible(0, old)).isEmpty();
        store.end();
    }

    private boolean crossesTheCut(Exchange call) {
        return neighbours.stream().anyMatch(it -> goes(call, node, it) || goes(call, it, node));
    }

    private static boolean goes(Exchange call, SimulatedNode from, SimulatedNode to) {
        return call.caller().equals(from.machine())
                && call.address().equals(to.self().address());
    }

    private static boolean isPurgeInWest(Exchange call) {
        return call.address().startsWith("west-hot") && call.call().kind().equals(TransferCalls.PURGE);
    }

    private Storage create() {
        store.create("t", "hot", 4);
        IntStream.range(0, 20).forEach(key -> store.put("east", "t", "k" + key, "document " + key));
        world.runFor(ofSeconds(2));
        return store.ask(role -> role.tables().describe("t")).primary().orElseThrow();
    }
}
