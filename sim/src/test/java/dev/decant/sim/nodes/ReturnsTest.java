package dev.decant.sim.nodes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Step;
import dev.decant.sim.World;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.transfer.TransferCalls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A node has lost its power, and a table has been moved into its groups meanwhile. It cannot copy that one yet. */
@Tag("slow")
class ReturnsTest {
    private final StoreWorld store = new StoreWorld(1, "east");
    private final World world = store.world();
    private final SimulatedNode returned = store.node("east-hot1");
    private final SimulatedNode neighbour = store.node("east-hot2");
    private boolean mayCopy;
    private int written = 2;

    ReturnsTest() {
        store.create("old", "hot", 1);
        store.create("moved", "cold", 1);
        store.put("east", "moved", "k", "2");
        world.runFor(ofSeconds(5));
        returned.cutPower();
        store.put("east", "old", "k", "1");
        store.await(store.move("moved", "hot", 16), Step.PURGED);
        world.nodes().network().intercept(call -> {
            boolean isRefused = !mayCopy && call.call().kind().equals(TransferCalls.SEND);
            if (isRefused) {
                call.fail("the test refuses it");
            }
            return isRefused;
        });
        returned.restart();
        world.runFor(ofSeconds(3));
    }

    @Test
    void itServesItsOtherShardsAndSecondsForThatOneAlsoAfterAKill() {
        assertThat(returned.node().report().replicas()).isNotEmpty().allMatch(NodeCalls.ReplicaReport::votes);
        assertThat(returned.node().report().waitingFor()).contains("copying the shards that it missed");
        assertThat(shardsOn(returned)).isEqualTo(shardsOn(neighbour));
        neighbour.kill();
        for (int kills = 0; kills < 2; kills++) {
            assertThat(store.get("east", "old", "k")).contains("1");
            assertThat(store.get("east", "moved", "k")).contains("2");
            assertThat(returned.node().report().isReady()).isFalse();
            returned.kill();
            returned.restart();
            world.runFor(ofSeconds(3));
        }
        mayCopy = true;
        assertThat(store.get("east", "moved", "k")).contains("2");
        store.end();
    }

    @Test
    void itIsNotReadyAndItsNeighbourDoesNotStopUntilItHasTheShards() {
        CompletableFuture<Void> stopped =
                neighbour.node().awaitSafeStop(obstacle -> {}).thenRun(neighbour::kill);
        world.runFor(ofSeconds(30));
        assertThat(returned.node().report().isReady()).isFalse();
        assertThat(stopped).isNotDone();
        mayCopy = true;
        world.await(stopped);
        mayCopy = false;
        assertThat(returned.node().report().isReady()).isTrue();
        assertThat(store.get("east", "moved", "k")).contains("2");
    }

    @Test
    void rebootsInTurnAmidMovesFailNoRequest() {
        mayCopy = true;
        int shards = 2;
        for (SimulatedNode node : List.of(neighbour, store.node("east-hot3"), returned)) {
            CompletableFuture<Void> stopped =
                    node.node().awaitSafeStop(obstacle -> {}).thenRun(node::cutPower);
            serveUntil(stopped::isDone);
            shards *= 2;
            MoveStatus move = store.move("moved", "hot", shards);
            serveUntil(() ->
                    store.ask(role -> role.moves().status("moved", move.id())).step() == Step.PURGED);
            node.restart();
        }
        store.end();
    }

    private void serveUntil(BooleanSupplier isOver) {
        for (int rounds = 0; !isOver.getAsBoolean(); rounds++) {
            assertThat(rounds).isLessThan(3000);
            String document = Integer.toString(++written);
            store.put("east", "moved", "k", document);
            assertThat(store.get("east", "moved", "k")).contains(document);
            world.runFor(ofMillis(10));
        }
    }

    private static List<Shard> shardsOn(SimulatedNode node) {
        return node.node().replicas().stream()
                .flatMap(it -> it.shards().stream())
                .map(ShardRecord::shard)
                .toList();
    }
}
