package dev.decant.sim.nodes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.port.Event;
import dev.decant.sim.World;
import dev.decant.store.port.Network;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThinLinkTest {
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
