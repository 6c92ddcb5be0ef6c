package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Limits;
import dev.decant.mover.nodes.DeadMachines;
import dev.decant.mover.nodes.NodeChanges;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.support.Async;
import dev.decant.sim.World;
import dev.decant.sim.machine.Machine;
import dev.decant.store.catalog.NodeRegister;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Standing;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MachinesTest {
    private record Impatient(Duration replaceAfter) implements Limits {}

    private final StoreWorld store =
            new StoreWorld(1, SimulatedStore.Shape.of(3, StoreLimits.STANDARD), new Impatient(ofSeconds(30)), "east");
    private final World world = store.world();
    private final SimulatedNode first = store.node("east-hot1");
    private final SimulatedNode second = store.node("east-hot2");
    private final List<Event> events = new ArrayList<>();

    MachinesTest() {
        store.create("t", "hot", 2);
        IntStream.range(0, 8).forEach(it -> store.put("east", "t", "k" + it, Integer.toString(it + 1)));
        world.listen((machine, event, subject, detail) -> events.add(event));
    }

    @Test
    void replicasSpreadOverRacksThatAreGivenLater() {
        List<SimulatedNode> added = List.of(addNode(), addNode());
        world.runFor(ofSeconds(60));
        List<SimulatedNode> together = List.of(first, second, store.node("east-hot3"));
        together.forEach(it -> it.configureRack("a"));
        added.get(0).configureRack("b");
        added.get(1).configureRack("c");
        for (SimulatedNode node :
                Stream.concat(together.stream(), added.stream()).toList()) {
            node.kill();
            node.restart();
            world.runFor(ofSeconds(10));
        }
        world.runFor(ofSeconds(60));

        assertThat(world.await(world.nodes().clientIn(0).directory().nodes()))
                .filteredOn(it -> it.ring().equals("hot"))
                .extracting(NodeRef::rack)
                .containsExactly("a", "a", "a", "b", "c");
        together.forEach(SimulatedNode::kill);
        IntStream.range(0, 8)
                .forEach(it -> assertThat(store.get("east", "t", "k" + it)).contains(Integer.toString(it + 1)));
        store.end();
    }

    @Test
    void noDrainTakesARingFromThreeRacksToTwo() {
        List<NodeRef> added = Stream.of("b", "c", "c")
                .map(rack -> world.nodes().addNode("east", "hot", rack).self())
                .toList();
        added.forEach(node -> store.ask(role -> role.nodes().add(node).thenCompose(role.nodes()::order)));
        world.runFor(ofSeconds(60));
        assertThatThrownBy(
                        () -> store.ask(role -> role.nodes().drain(added.get(0).name())))
                .hasMessageContaining("two racks");

        List<NodeChanges.Change> rivals = added.stream()
                .skip(1)
                .map(node -> store.ask(role -> role.nodes().drain(node.name())))
                .toList();
        store.ask(role -> role.nodes().order(rivals.get(0)));
        assertThatThrownBy(() -> store.ask(role -> role.nodes().order(rivals.get(1))))
                .hasMessageContaining("two racks");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ping", "fills"})
    void aDrainEndsInACutThatBeganWhileItsRingGotMoreGroups(String lastCall) {
        StoreWorld both = new StoreWorld(1, "east", "west");
        SimulatedStore nodes = both.world().nodes();
        both.create("t", "hot", 2);
        List<Long> old = nodes.groupsOf("hot");
        CompletableFuture<Void> cut = new CompletableFuture<>();
        nodes.network().intercept(call -> {
            if (call.caller().site() == 0
                    && call.address().startsWith("west-hot")
                    && call.call().kind().name().equals(lastCall)
                    && call.call()
                            .head()
                            .replica()
                            .filter(it -> !old.contains(it.group()))
                            .isPresent()
                    && cut.complete(null)) {
                nodes.cutOff(1, true, true);
            }
            return false;
        });
        NodeRef spare = nodes.addNode("east", "hot").self();
        both.ask(role -> role.nodes().add(spare).thenCompose(role.nodes()::order));
        both.world().await(cut);

        both.ask(role -> role.nodes().drain("east-hot1").thenCompose(role.nodes()::order));
        both.world().runFor(ofMinutes(1));

        Standing standing = both.world()
                .await(nodes.clientIn(0)
                        .nodes()
                        .standingOf(both.node("east-hot1").self()));
        assertThat(standing.stage()).isEqualTo(Standing.Stage.DRAINED);
        both.end();
    }

    @Test
    void aDeadNodeIsReplacedUnaskedOnceItsTimeIsUp() {
        first.die();
        SimulatedNode spare = addNode();
        world.runFor(ofSeconds(25));
        assertThat(spare.node().replicas()).isEmpty();

        world.runFor(ofSeconds(35));
        second.kill();

        assertThat(store.get("east", "t", "k0")).contains("1");
        store.end();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeadNodeThatIsAddedAgainIsStillReplaced(boolean byAnEarlierRelease) {
        addNode();
        store.ask(role -> role.nodes().drain("east-hot1").thenCompose(role.nodes()::order));
        first.die();
        NodeChanges.Change added = store.ask(role -> role.nodes().add(first.self()));
        assertThat(added.standing().stage()).isEqualTo(Standing.Stage.ARRIVING);
        Standing standing = byAnEarlierRelease ? added.standing().ordered(Standing.Stage.EXPECTED) : added.standing();
        store.ask(role -> role.nodes().order(new NodeChanges.Change(added.node(), standing, 0, 0, 0, false)));
        world.runFor(ofMinutes(1));
        second.kill();

        assertThat(store.get("east", "t", "k0")).contains("1");
        store.end();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void inATrialClusterOnlyADeadNodeIsReplaced(int nodes) {
        StoreWorld trial = new StoreWorld(
                1, SimulatedStore.Shape.of(nodes, StoreLimits.STANDARD), Limits.STANDARD, "east", "west");
        trial.create("t", "hot", 2);
        trial.put("east", "t", "k", "1");
        SimulatedNode spare = trial.world().nodes().addNode("east", "hot");
        trial.ask(role -> role.nodes().add(spare.self()).thenCompose(role.nodes()::order));
        trial.world().runFor(ofSeconds(1));
        assertThatThrownBy(() -> trial.ask(role -> role.nodes().drain("east-hot1")))
                .hasMessageContaining("fewer than three");

        trial.node("east-hot1").kill();
        if (nodes == 1) {
            assertThatThrownBy(() -> trial.ask(role -> role.nodes().remove("east-hot1", false)))
                    .hasMessageContaining("last copy");
        }
        trial.ask(role -> trial.world()
                .nodes()
                .operator()
                .remove(role.nodes(), "east-hot1", nodes == 1)
                .thenCompose(role.nodes()::order));
        trial.world().runFor(ofMinutes(1));

        assertThat(trial.get("east", "t", "k")).contains("1");
        trial.end();
    }

    @Test
    void aNodeThatIsRemovedWhileItIsBeingAddedStaysRemoved() {
        SimulatedNode silent = world.nodes().addNode("east", "hot");
        silent.die();
        CompletableFuture<?> added = world.nodes().operator().order(silent, changes -> changes.add(silent.self()));
        world.runFor(ofSeconds(1));
        world.await(world.nodes()
                .operator()
                .clientIn(0)
                .nodes()
                .add(silent.self(), Standing.FOUNDING.ordered(Standing.Stage.REMOVED)));

        assertThatThrownBy(() -> world.await(added)).hasMessageContaining("removed for good");
    }

    @Test
    void ofTwoDrainsThatRaceForOneSpareOneIsRefused() {
        addNode();
        world.runFor(ofSeconds(10));

        List<String> answers = world.await(Async.map(
                List.of(first, second),
                node -> world.nodes()
                        .operator()
                        .order(node, changes -> changes.drain(node.self().name()))
                        .handle((change, failure) ->
                                failure == null ? "ok" : ((RequestRefused) Async.cause(failure)).code())));

        assertThat(answers).containsExactlyInAnyOrder("ok", "nowhere-to-go");
        store.end();
    }

    @ParameterizedTest
    @ValueSource(strings = {"east-hot1", "east-hot2", "east-hot3"})
    void aDrainIsTakenWhileTheOnlySpareTakesItsShare(String name) {
        store.ask(role -> role.background().hold(ofSeconds(20)));
        world.runFor(ofSeconds(2));
        addNode();
        world.runFor(ofSeconds(5));
        assertThat(events).contains(Event.SUCCESSOR_NAMED).doesNotContain(Event.REPLICA_CLONED);

        expectDrain(name);
    }

    @Test
    void aDrainIsTakenAsSoonAsASpareAnswersThatWasAddedBeforeItRan() {
        SimulatedNode spare = world.nodes().addNode("east", "hot");
        spare.kill();
        store.ask(role -> role.nodes().add(spare.self()).thenCompose(role.nodes()::order));
        assertThatThrownBy(() -> store.ask(role -> role.nodes().drain("east-hot1")))
                .hasMessageContaining("nowhere to go");

        store.deployment()
                .movers()
                .forEach(it -> it.machine().pause(ofSeconds(8).toNanos()));
        spare.restart();
        world.runFor(ofSeconds(3));

        expectDrain("east-hot1");
    }

    @Test
    void aNodeIsNotCalledDrainedAsItIsNamedAgain() {
        addNode();
        world.runFor(ofSeconds(10));
        store.ask(role -> role.nodes().drain("east-hot1").thenCompose(role.nodes()::order));
        world.runUntil(
                () -> first.node().report().replicas().isEmpty()
                        && first.node().report().replaced().isEmpty(),
                ofMinutes(1));
        world.runFor(ofSeconds(2));
        store.deployment()
                .movers()
                .forEach(
                        it -> it.machine().pause(Limits.STANDARD.placementPoll().toNanos()));
        NodeRegister register = world.nodes().operator().clientIn(0).nodes();
        second.kill();
        world.await(register.set(second.self(), Standing.FOUNDING.ordered(Standing.Stage.REMOVED)));
        world.runFor(ofMinutes(1));

        assertThat(first.node().replicas()).isNotEmpty();
        assertThat(world.await(register.standingOf(first.self())).stage()).isEqualTo(Standing.Stage.DRAINING);
    }

    private void expectDrain(String name) {
        store.ask(role -> role.nodes().drain(name).thenCompose(role.nodes()::order));
        store.end();
        assertThat(store.node(name).node().replicas()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aDeadNodeOfTheCatalogIsGivenUpWhicheverSeatTheSpareIsNamedFor(int seat) {
        StoreOperator operator = world.nodes().operator();
        SimulatedNode spare = world.nodes().addNode("east", "catalog");
        SimulatedNode succeeded = store.node("east-catalog" + (seat + 1));
        world.runFor(ofSeconds(2));
        spare.kill();
        store.node("east-catalog1").die();
        world.nodes().trios().all().stream()
                .flatMap(it -> it.members().stream())
                .filter(it -> it.node().equals(succeeded))
                .toList()
                .forEach(it -> operator.nameSuccessor(it, spare));
        world.runFor(ofSeconds(5));
        store.node("east-catalog2").cutPower();
        store.node("east-catalog2").recover();
        spare.restart();
        world.runFor(ofSeconds(20));
        DeadMachines machines = new DeadMachines(world.nodes().clientIn(0));
        DeadMachines.Finding found = world.await(operator.agreeTo(machines));
        assertThat(found.isOfCatalog()).isTrue();

        assertThat(world.await(machines.replaceInCatalog(found))).contains(spare.self());
        world.runFor(ofMinutes(1));

        assertThat(store.get("east", "t", "k0")).contains("1");
        store.end();
    }

    @Test
    void aSpareIsListedThoughTheCommandThatGaveItTheCatalogWasKilled() {
        SimulatedNode spare = world.nodes().addNode("east", "catalog");
        world.runFor(ofSeconds(2));
        store.node("east-catalog1").die();
        store.node("east-catalog2").cutPower();
        store.node("east-catalog2").recover();
        world.runFor(ofSeconds(20));
        StoreClient client = world.nodes().clientIn(0);
        DeadMachines machines = new DeadMachines(client);

        world.await(
                machines.replaceInCatalog(world.await(world.nodes().operator().agreeTo(machines))));
        world.runFor(ofMinutes(1));

        assertThat(world.await(client.directory().nodes())).contains(spare.self());
    }

    @Test
    void aSpareThatWasNamedForALivingSeatTakesTheDeadOne() {
        store.ask(role -> role.background().hold(ofSeconds(20)));
        world.runFor(ofSeconds(2));
        addNode();
        world.runFor(ofSeconds(5));
        StoreClient client = world.nodes().clientIn(0);
        ReplicaId named =
                store.node("east-hot4").node().report().replicas().get(0).id();
        SimulatedNode dead = store.node(world.await(client.directory().group(named.group()))
                .admitted("east", (named.seat() + 1) % 3)
                .node()
                .name());

        dead.die();
        world.runFor(ofMinutes(2));

        Trio trio = world.nodes().trios().of(named.group(), 0);
        assertThat(trio.members().stream().filter(it -> it.vote().isPresent()).map(Member::node))
                .hasSize(3)
                .doesNotHaveDuplicates();
        store.end();
    }

    @Test
    void aHoldStopsTheCopiesOfAnArrivingNode() {
        store.ask(role -> role.background().hold(ofMinutes(2)));
        world.runFor(ofSeconds(2));
        addNode();
        world.runFor(ofSeconds(100));
        assertThat(events).contains(Event.SUCCESSOR_NAMED).doesNotContain(Event.REPLICA_CLONED);

        world.runFor(ofSeconds(30));
        assertThat(events).contains(Event.REPLICA_CLONED, Event.REPLACED_FOLDER_DELETED);
    }

    @Test
    void ofTwoNodesThatAreToldToStopOneWaitsUntilTheOtherIsBack() {
        CompletableFuture<Void> one = stopOnceSafe(first);
        CompletableFuture<Void> other = stopOnceSafe(second);
        world.runFor(ofSeconds(20));
        assertThat(List.of(one.isDone(), other.isDone())).containsExactlyInAnyOrder(true, false);

        first.restart();
        second.restart();
        world.await(CompletableFuture.allOf(one, other));

        assertThat(store.get("east", "t", "k0")).contains("1");
    }

    @Test
    void aNodeStopsOnlyOnceItsNeighbourHasTheShardsThatItMissed() {
        first.machine().setLink(Machine.Link.DEAF);
        store.create("new", "hot", 1);
        store.put("east", "new", "k", "9");
        world.nodes().network().reset(first.self().address());
        first.machine().setLink(Machine.Link.UP);
        Shard shard = Shard.allOf(store.ask(role -> role.tables().describe("new"))
                        .primary()
                        .orElseThrow())
                .get(0);
        Member behind = world.nodes().trios().of(shard.group(), 0).members().stream()
                .filter(it -> it.node().equals(first))
                .findFirst()
                .orElseThrow();
        assertThat(behind.serves(shard)).isFalse();

        world.await(stopOnceSafe(second));

        assertThat(store.get("east", "new", "k")).contains("9");
    }

    @Test
    void aCrowdedNodeDeletesItsDamagedFoldersBeforeItRebuildsThem() {
        world.runFor(ofSeconds(2));
        first.drive().setCrowded(true);
        first.drive().folders().get(0).rot(true);
        world.runFor(ofSeconds(20));

        assertThat(events)
                .containsSubsequence(
                        Event.REPLICA_SET_ASIDE, Event.REMAINS_CARRIED, Event.REPLICA_CLONED, Event.REPLICA_JOINED);
        store.end();
    }

    private CompletableFuture<Void> stopOnceSafe(SimulatedNode node) {
        return node.node().awaitSafeStop(obstacle -> {}).thenRun(node::kill);
    }

    private SimulatedNode addNode() {
        SimulatedNode node = world.nodes().addNode("east", "hot");
        store.ask(role -> role.nodes().add(node.self()).thenCompose(role.nodes()::order));
        return node;
    }

    @Test
    void aNodeDoesNotStopWhileANeighboursDiskIsFull() {
        StoreWorld site = new StoreWorld(1, "east");
        site.create("t", "hot", 1);
        site.world().runFor(ofSeconds(10));
        site.node("east-hot1").drive().setFull(true);
        CompletableFuture<Void> mayStop = site.node("east-hot2").node().awaitSafeStop(obstacle -> {});
        site.world().runFor(ofSeconds(10));
        assertThat(mayStop).isNotDone();
        site.node("east-hot1").drive().setFull(false);
        site.world().runFor(ofSeconds(10));
        assertThat(mayStop).isCompleted();
    }
}
