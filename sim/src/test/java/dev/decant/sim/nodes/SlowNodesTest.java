package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.decant.mover.config.Limits;
import dev.decant.mover.nodes.LateReports;
import dev.decant.mover.nodes.NodeReports;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.BackgroundPolicy;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.World;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.NodeRef;
import dev.decant.store.port.Network;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SlowNodesTest {
    private record Narrow(int lanes, int movesAtOnce, int batchQueue) implements Limits {}

    private record Impatient(Duration replaceAfter) implements Limits {}

    @Test
    void aSlowNodeHasAReportUntilItFallsSilent() {
        World world = StoreWorld.founded(1, SimulatedStore.Shape.of(1, StoreLimits.STANDARD), "east");
        SimulatedNode slow = world.nodes().node("east-hot1");
        world.nodes().network().intercept(call -> {
            if (call.address().equals(slow.self().address())) {
                call.holdAnswer(send -> world.timeline().after(ofSeconds(20).toNanos(), send));
            }
            return false;
        });
        StoreClient client = world.nodes().clientIn(0);
        world.await(client.charters().get());
        NodeReports prompt = new NodeReports(client);
        LateReports late = new LateReports(client);
        List<NodeRef> asked = List.of(slow.self());
        Supplier<Map<String, NodeCalls.Report>> look = () -> late.addTo(world.await(prompt.ask(asked)), asked);

        assertThat(look.get()).isEmpty();
        for (int looks = 0; looks < 4; looks++) {
            world.runFor(ofSeconds(25));
            assertThat(look.get()).containsOnlyKeys("east-hot1");
        }
        slow.machine().pause(ofMinutes(10).toNanos());
        world.runFor(ofSeconds(55));
        assertThat(look.get()).isEmpty();
    }

    @Test
    void aNodeThatStaysSlowIsRelievedOfItsReplicasAndFailsNoRequest() {
        StoreWorld store = new StoreWorld(
                1,
                new SimulatedStore.Shape(
                        Map.of("catalog", 1, "hot", 4, "cold", 1), ofSeconds(10), StoreLimits.STANDARD),
                new Impatient(ofMinutes(1)),
                "east");
        World world = store.world();
        store.create("t", "hot", 16);
        SimulatedNode slow = store.node("east-hot1");
        world.nodes().network().intercept(call -> {
            if (call.address().equals("east-hot1")) {
                call.holdAnswer(send -> world.timeline().after(ofSeconds(20).toNanos(), send));
            }
            return false;
        });
        for (int second = 0; second < 240; second++) {
            store.put("east", "t", "k" + second, "v" + second);
            assertThat(store.get("east", "t", "k" + second / 2)).contains("v" + second / 2);
            world.runFor(ofSeconds(1));
        }
        assertThat(slow.node().report().replicas()).isEmpty();

        world.nodes().network().intercept(call -> false);
        world.runFor(ofMinutes(4));
        assertThat(slow.node().report().replicas())
                .as("it takes its share again")
                .isNotEmpty();
        store.end();
    }

    @Test
    void aServerThatIsWokenAllTheTimeKeepsItsLeaseOverSlowCalls() {
        assertThat(lapsesAmidCreations(Duration.ofMillis(1400))).isZero();
    }

    @Test
    void andOverSlowerOnes() {
        assertThat(lapsesAmidCreations(ofSeconds(4))).isZero();
    }

    /** A call times out after 5 s. One lapse comes as they slow down, since a log that is new to the server takes two calls. */
    @Test
    void andGetsItBackForGoodOverCallsThatNearlyTimeOut() {
        assertThat(lapsesAmidCreations(Duration.ofMillis(4800))).isLessThanOrEqualTo(1);
    }

    private static int lapsesAmidCreations(Duration eachCall) {
        StoreWorld store = StoreWorld.small(Limits.STANDARD, "east");
        World world = store.world();
        List<Event> events = new ArrayList<>();
        store.deployment().listen((machine, event, subject, detail) -> events.add(event));
        world.nodes().network().intercept(call -> {
            if (call.caller().toString().equals("east-s2")) {
                call.holdAnswer(send -> world.timeline().after(eachCall.toNanos(), send));
            }
            return false;
        });
        for (int number = 0; number < 150; number++) {
            String table = "t" + number;
            store.ask(role -> role.tables().create(table, "hot", 1, Optional.empty(), "test"));
            world.runFor(Duration.ofMillis(400));
        }
        return Collections.frequency(events, Event.LEASE_LAPSED);
    }

    /** The stuck moves come first, and are enough to fill the lanes of chunks, the mover's admission and the batch's queue. */
    @Test
    void theMovesOfASlowGroupDoNotHoldUpABatchsOthers() {
        StoreWorld store = new StoreWorld(
                1,
                new SimulatedStore.Shape(
                        Map.of("catalog", 1, "hot", 9, "cold", 3), ofSeconds(10), StoreLimits.STANDARD),
                new Narrow(1, 4, 2),
                "east");
        Map<Long, List<String>> byGroup = new TreeMap<>();
        for (int number = 0; byGroup.values().stream().allMatch(it -> it.size() < 7); number++) {
            String table = "t" + number;
            store.create(table, "hot", 1);
            Storage storage =
                    store.ask(role -> role.tables().describe(table)).primary().orElseThrow();
            byGroup.computeIfAbsent(storage.runs().get(0).group(), first -> new ArrayList<>())
                    .add(table);
        }
        long slow = byGroup.entrySet().stream()
                .filter(it -> it.getValue().size() == 7)
                .findAny()
                .orElseThrow()
                .getKey();
        Function<Long, List<SimulatedNode>> nodesOf =
                group -> store.world().nodes().trios().of(group, 0).members().stream()
                        .map(Member::node)
                        .toList();
        List<String> others = byGroup.entrySet().stream()
                .filter(it -> Collections.disjoint(nodesOf.apply(it.getKey()), nodesOf.apply(slow)))
                .flatMap(it -> it.getValue().stream())
                .toList();
        assertThat(others).isNotEmpty();
        nodesOf.apply(slow)
                .forEach(it -> it.workers()
                        .follow(new BackgroundPolicy(0, 0, 1, ofMinutes(4).toMillis())));

        String plan = Stream.concat(byGroup.get(slow).stream(), others.stream())
                .map(table -> table + " placement=cold retain=0s")
                .collect(Collectors.joining("\n", "batch b\n", ""));
        store.ask(role -> role.batches().apply(MovePlan.parse(plan), "test"));
        IntSupplier promoted = () ->
                store.ask(role -> role.batches().status("b")).progress().moves().promoted();
        store.world().runFor(ofSeconds(200));
        assertThat(promoted.getAsInt()).isEqualTo(others.size());
        store.world().runFor(ofSeconds(100));
        assertThat(promoted.getAsInt()).isEqualTo(others.size() + 7);
    }

    @Test
    void aDeathFailsNoRequestWhileASlowNodeLacksAFill() {
        StoreWorld store = new StoreWorld(1, "east");
        World world = store.world();
        store.create("t", "cold", 1);
        store.put("east", "t", "k", "1");
        world.nodes().network().intercept(call -> {
            boolean isSlow = call.address().equals("east-hot1") && call.lane() == Network.Lane.BULK;
            if (isSlow) {
                world.timeline().after(ofMinutes(5).toNanos(), call::serve);
            }
            return isSlow;
        });
        store.await(store.move("t", "hot", 1), Step.PURGED);
        store.put("east", "t", "early", "2");
        store.node("east-hot2").kill();

        assertThat(store.get("east", "t", "k")).contains("1");
        assertThat(store.get("east", "t", "early")).contains("2");
        store.put("east", "t", "late", "3");

        // The slow node then has that write's last copy.
        store.node("east-hot3").empty();
        store.node("east-hot2").restart();
        world.runFor(ofSeconds(1));
        assertThat(store.get("east", "t", "late")).contains("3");
        world.nodes().network().intercept(call -> false);
        store.end();
    }

    @Test
    void norWhileAFullOneLacksIt() {
        StoreWorld store = new StoreWorld(1, "east");
        store.create("t", "cold", 1);
        store.put("east", "t", "k", "1");
        store.node("east-hot1").kill();
        store.await(store.move("t", "hot", 1), Step.PURGED);
        store.node("east-hot1").drive().leaveOnlyTheReserve();
        store.node("east-hot1").restart();
        store.world().runFor(ofSeconds(30));
        assertThat(store.get("east", "t", "k")).contains("1");
        store.node("east-hot2").kill();

        try {
            assertThat(store.get("east", "t", "k")).contains("1");
        } catch (CompletionException failure) {
            assertThat(Unavailable.Reason.of(failure)).isEqualTo(Unavailable.Reason.FULL);
            abort("expected to fail: no second disk can be given the row");
        }
    }

    /** The retained copy makes servers check each new term against the switch's proof. */
    @Test
    void norWhileOneThatHasJoinedAnewLacksIt() {
        StoreWorld store = new StoreWorld(1, "east");
        World world = store.world();
        store.create("t", "cold", 1);
        store.put("east", "t", "k", "1");
        store.node("east-hot1").cutPower();
        MoveRequest retaining = new MoveRequest(
                Optional.of("hot"), Optional.of(1), new Order.Terms(ofMinutes(30), false, 0, ""), Optional.empty());
        store.await(store.ask(role -> role.moves().start(TableRef.named("t"), retaining, "test")), Step.PROMOTED);
        world.runFor(ofSeconds(30));
        store.put("east", "t", "early", "2");

        world.nodes().network().intercept(call -> {
            boolean isHeld =
                    call.address().equals("east-hot1") && call.call().kind().equals(TransferCalls.LOAD);
            if (isHeld) {
                world.timeline().after(ofMinutes(5).toNanos(), call::serve);
            }
            return isHeld;
        });
        store.node("east-hot1").restart();
        world.runFor(ofSeconds(5));
        store.node("east-hot2").kill();

        assertThat(store.get("east", "t", "k")).contains("1");
        assertThat(store.get("east", "t", "early")).contains("2");
        store.put("east", "t", "late", "3");
        assertThat(store.get("east", "t", "late")).contains("3");
    }
}
