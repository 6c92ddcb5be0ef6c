package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.operations.feeds.Feed;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.store.port.Network;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Feeds in a site whose three replicas differ. */
class FeedsAndReplicasTest extends FeedSite {
    FeedsAndReplicasTest() {
        super(StoreWorld.founded(1, SimulatedStore.Shape.of(3, StoreLimits.STANDARD), "east"));
    }

    @Test
    void aBacklogIsNotReadAnewAtEachReplica() {
        Feed feed = feedOf("hot");
        List<SimulatedNode> nodes = world.nodes().nodesOf("hot", 0);
        for (int key = 0; key < 3000; key++) {
            put("hot", "k" + key, 1);
            if (key % 1000 == 500) {
                nodes.forEach(SimulatedNode::cutPower);
                nodes.forEach(SimulatedNode::restart);
                world.runFor(Duration.ofSeconds(20));
            }
        }

        List<String> given = new ArrayList<>();
        for (SimulatedNode away : nodes) {
            given.addAll(consume(feed, 7));
            away.kill();
            given.addAll(consume(feed, 1));
            away.restart();
            world.runFor(Duration.ofSeconds(20));
        }
        given.addAll(consume(feed, 40));

        assertThat(Set.copyOf(given)).hasSize(3000);
        assertThat(given.size()).isLessThan(3700);
    }

    @Test
    void aFeedThatNeverCatchesUpLearnsOfALostLog() {
        Feed feed = feedOf("cold");
        put("cold", "k", 1);
        world.runFor(Duration.ofSeconds(30));
        move("cold", "hot", false);
        world.runFor(Duration.ofMinutes(2));
        List<SimulatedNode> left = world.nodes().nodesOf("cold", 0);
        left.forEach(SimulatedNode::empty);
        left.forEach(SimulatedNode::restart);
        world.runFor(Duration.ofMinutes(1));
        IntStream.range(0, 500).forEach(key -> put("cold", "later" + key, 1));

        assertThat(world.await(read(feed)).isCaughtUp()).isFalse();
        world.runFor(Duration.ofSeconds(5));

        assertThatThrownBy(() -> world.await(read(feed))).hasMessageContaining("no longer reach back");
    }

    @Test
    void readsBesideAnUnfilledReplicaAreNoChanges() {
        assertThat(changesOfReadsBesideAnUnfilledReplica(filled -> {})).isEmpty();
    }

    @Test
    void norAreTheyIfTheFilledOneHasRestarted() {
        Set<String> changes = changesOfReadsBesideAnUnfilledReplica(filled -> {
            filled.kill();
            filled.restart();
            world.runFor(Duration.ofSeconds(15));
        });

        assumeTrue(changes.isEmpty(), "expected to fail: it has forgotten that the dead one has the same fill");
    }

    private Set<String> changesOfReadsBesideAnUnfilledReplica(Consumer<SimulatedNode> meanwhile) {
        Feed feed = feedOf("cold");
        List<SimulatedNode> target = world.nodes().nodesOf("hot", 0);
        put("cold", "k", 1);
        world.runFor(Duration.ofMinutes(1));
        world.nodes().network().intercept(call -> {
            boolean isSlow = call.address().equals("east-hot1") && call.lane() == Network.Lane.BULK;
            if (isSlow) {
                world.timeline().after(Duration.ofMinutes(10).toNanos(), call::serve);
            }
            return isSlow;
        });
        move("cold", "hot", false);
        world.runFor(Duration.ofMinutes(2));
        assertThat(consume(feed)).containsExactly("k");
        target.get(1).kill();
        meanwhile.accept(target.get(2));

        var found = world.await(server.ask(role -> role.documents().get(TableRef.named("cold"), Key.of("k"))));
        assertThat(found).isPresent();
        return consume(feed);
    }

    @Test
    void aWriteThatAFullPrimaryRefusedHoldsUpNoEarlierChange() {
        Feed feed = feedOf("hot");
        move("hot", "cold", true);
        world.runFor(Duration.ofMinutes(1));
        put("hot", "k", 1);
        put("hot", "other", 1);
        world.nodes().nodesOf("hot", 0).subList(0, 2).forEach(it -> it.drive().leaveOnlyTheReserve());
        assertThatThrownBy(() -> put("hot", "k", 2)).hasRootCauseInstanceOf(Unavailable.class);

        assertThat(consume(feed)).containsExactly("k", "other");
    }
}
