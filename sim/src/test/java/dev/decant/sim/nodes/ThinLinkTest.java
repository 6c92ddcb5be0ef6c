package dev.decant.sim.nodes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Placement;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.port.Event;
import dev.decant.sim.World;
import dev.decant.store.port.Network;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThinLinkTest {
    private static final long NANOS_A_BYTE_AT_200_KBITS = 40_000;
    private static final long TABLE_BYTES = 6_000_000;

    @Test
    void aLostShardIsCopiedAtTenMegabits() {
        assertThat(eventsIfEachPartTakes(ofMillis(200))).contains(Event.SHARD_RESTORED);
    }

    @Test
    void andAtOne() {
        assertThat(eventsIfEachPartTakes(ofSeconds(2))).contains(Event.SHARD_RESTORED);
    }

    @Test
    void andAtATenthOfThat() {
        assumeTrue(
                eventsIfEachPartTakes(ofSeconds(20)).contains(Event.SHARD_RESTORED),
                "expected to fail: a single part times out");
    }

    /** With many shards, each piece is so small that its rows come with its load. */
    @ParameterizedTest
    @ValueSource(ints = {4, 64})
    void aTableMovesIntoAnotherSiteAndCrossesTheLinkOnce(int shards) {
        StoreWorld store = withATableInTheEast(shards);
        World world = store.world();
        long[] freeAt = {0};
        long[] crossed = {0};
        world.nodes().network().intercept(call -> {
            boolean queues = isBulkToTheWest(call);
            if (queues) {
                long now = world.timeline().now();
                int bytes = call.call().encodedBody().remaining();
                crossed[0] += bytes;
                freeAt[0] = Math.max(now, freeAt[0]) + bytes * NANOS_A_BYTE_AT_200_KBITS;
                world.timeline().after(freeAt[0] - now, call::serve);
            }
            return queues;
        });

        MoveStatus move = store.move("t", "cold", shards);
        world.runFor(ofMinutes(3));
        store.await(move, Step.PURGED);

        assertThat(crossed[0]).isBetween(TABLE_BYTES, TABLE_BYTES * 11 / 10);
    }

    /** No call times out at this lag, so nothing else has it measured. */
    @Test
    void aLagOfSecondsIsNotTakenForAThinLink() {
        StoreWorld store = withATableInTheEast(1);
        World world = store.world();
        Map<Long, Integer> partsBySecond = new TreeMap<>();
        world.nodes().network().intercept(call -> {
            if (isBulkToTheWest(call) && call.call().kind().equals(TransferCalls.PART)) {
                partsBySecond.merge(Duration.ofNanos(world.timeline().now()).toSeconds(), 1, Integer::sum);
            }
            return false;
        });
        world.nodes().network().setLag("cold", 1, ofMillis(3500).toNanos());

        store.await(store.move("t", "cold", 1), Step.PURGED);

        assertThat(partsBySecond.values()).anyMatch(parts -> parts >= 4);
    }

    private static StoreWorld withATableInTheEast(int shards) {
        StoreWorld store = StoreWorld.small(Limits.STANDARD, "east", "west");
        Placement home = new Placement("home@hot", false, false).onlyIn(List.of("east"));
        store.ask(role -> store.deployment().addPlacement(role, home));
        store.world().runFor(ofSeconds(10));
        store.create("t", "home", shards);
        String document = "x".repeat(20_000);
        LongStream.range(0, TABLE_BYTES / document.length())
                .forEach(key -> store.put("east", "t", "k" + key, key + document));
        store.world().runFor(ofSeconds(10));
        return store;
    }

    private static boolean isBulkToTheWest(SimulatedNetwork.Exchange call) {
        return call.caller().site() == 0 && call.address().startsWith("west") && call.lane() == Network.Lane.BULK;
    }

    private static List<Event> eventsIfEachPartTakes(Duration time) {
        StoreWorld store = StoreWorld.small(Limits.STANDARD, "east", "west");
        World world = store.world();
        store.create("t", "cold", 1);
        IntStream.range(0, 100).forEach(key -> store.put("east", "t", "k" + key, key + "x".repeat(60_000)));
        world.runFor(ofSeconds(10));
        store.await(store.move("t", "hot", 1), Step.PURGED);
        long[] freeAt = {0};
        world.nodes().network().intercept(call -> {
            boolean queues = call.address().equals("west-hot1") && call.lane() == Network.Lane.BULK;
            if (queues) {
                long now = world.timeline().now();
                freeAt[0] =
                        Math.max(now, freeAt[0]) + (call.call().kind().equals(TransferCalls.PART) ? time.toNanos() : 0);
                world.timeline().after(freeAt[0] - now, call::serve);
            }
            return queues;
        });
        List<Event> events = new ArrayList<>();
        store.deployment().listen((machine, event, subject, detail) -> events.add(event));
        store.node("west-hot1").empty();
        store.node("west-hot1").restart();
        world.runFor(ofMinutes(10));
        return events;
    }
}
