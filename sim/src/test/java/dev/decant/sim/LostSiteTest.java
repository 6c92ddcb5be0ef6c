package dev.decant.sim;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.store.port.StoreLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the other sites keep of one that is dead or retired, and how they get on without it. */
@Tag("slow")
class LostSiteTest {
    private static final int EAST = 0;
    private static final int WEST = 1;
    private static final int NORTH = 2;

    /** West writes on, and east's slow disk always has some of that still to store. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aFenceWaitsForRowsThatAreBeingStored(long seed) {
        StoreWorld store =
                new StoreWorld(seed, SimulatedStore.Shape.of(1, StoreLimits.STANDARD), Limits.STANDARD, "east", "west");
        World world = store.world();
        Storage storage = create(store);
        List<Integer> atTheFence = new ArrayList<>();
        store.deployment().listen((machine, event, subject, detail) -> {
            if (event == Event.SITE_FENCED) {
                atTheFence.add(world.backend().visible(EAST, storage).size());
            }
        });
        store.node("east-hot1").drive().setSlow(ofSeconds(1).toNanos());

        for (int key = 0; atTheFence.isEmpty(); key++) {
            assertThat(key).isLessThan(2_000);
            if (key == 50) {
                store.ask("east", role -> role.sites().retire(List.of("west")));
            }
            store.put("west", "t", "k" + key, "v" + key);
            world.runFor(ofMillis(50));
        }
        world.runFor(ofSeconds(30));

        assertThat(world.backend().visible(EAST, storage).size()).isPositive().isEqualTo(atTheFence.get(0));
    }

    @Test
    void aDeletionAndARevocationThatOneReplicaGotFromItShowEverywhere() {
        StoreWorld store = new StoreWorld(1, "east", "west", "north");
        World world = store.world();
        create(store);
        MetadataPartition tokens = MetadataPartition.everywhere("tokens");
        MetadataRow revoked = new MetadataRow("token", 2, new byte[0]);
        List<SimulatedNode> others = List.of(store.node("west-catalog1"), store.node("west-catalog2"));
        SimulatedNode only = store.node("west-catalog3");
        world.backend().cutOff(EAST, true, true);
        others.forEach(SimulatedNode::kill);
        store.ask(
                "north",
                role -> role.tables()
                        .delete(TableRef.named("t"), ofDays(1), Optional.empty(), "test")
                        .thenApply(done -> true));
        world.await(world.nodes().clientIn(NORTH).metadata().write(tokens, List.of(revoked)));
        world.runFor(ofSeconds(30));
        assertThat(world.backend().visible(WEST, tokens)).containsExactly(revoked);
        only.kill();
        world.backend().cutOff(EAST, false, false);
        world.backend().cutOff(NORTH, true, true);
        others.forEach(SimulatedNode::restart);
        world.runFor(ofSeconds(30));
        store.ask("east", role -> role.sites().retire(List.of("north")));
        world.runFor(ofMinutes(1));
        assertThat(world.backend().isFenced(NORTH)).isTrue();
        assertThat(world.backend().visible(EAST, tokens)).isEmpty();

        only.restart();
        world.runFor(ofMinutes(1));

        for (int site : List.of(EAST, WEST)) {
            assertThat(world.await(world.nodes().clientIn(site).metadata().read(tokens, "", 1)))
                    .containsExactly(revoked);
            List<?> deleted =
                    store.ask(world.sites().get(site), role -> role.tables().listDeleted("t"));
            assertThat(deleted).hasSize(1);
        }
    }

    /** No log of east tells west of the rows any more. */
    @Test
    void whileItIsDeadTheOthersMakeUpForTrimmedLogs() {
        StoreWorld store = new StoreWorld(
                1, SimulatedStore.Shape.of(3, new ShortLogs(2_000)), Limits.STANDARD, "east", "west", "north");
        World world = store.world();
        Storage storage = create(store);
        List<String> keys = IntStream.range(0, 300).mapToObj(it -> "k" + it).toList();
        world.nodes().nodes().stream().filter(it -> it.site() == NORTH).forEach(SimulatedNode::kill);
        world.backend().cutOff(WEST, true, true);
        keys.forEach(key -> store.put("east", "t", key, key));
        world.runFor(ofMinutes(2));
        assertThat(world.backend().visible(WEST, storage)).isEmpty();
        List<Event> seen = new ArrayList<>();
        store.deployment().listen((machine, event, subject, detail) -> seen.add(event));

        store.restartMovers();
        world.backend().cutOff(WEST, false, false);
        world.runFor(ofMinutes(1));

        assertThat(keys).allMatch(key -> store.get("west", "t", key).isPresent());
        assertThat(seen).contains(Event.SHARD_COMPARED);
    }

    private record ShortLogs(long logBytes) implements StoreLimits {}

    private static Storage create(StoreWorld store) {
        store.create("t", "hot", 4);
        return store.ask(role -> role.tables().describe("t")).primary().orElseThrow();
    }
}
