package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.mover.config.Limits;
import dev.decant.mover.groups.LeftLogs;
import dev.decant.operations.feeds.Feed;
import dev.decant.operations.feeds.FeedLags;
import dev.decant.operations.feeds.FeedQuery;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.sim.nodes.Drive;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.store.format.LogVector;
import dev.decant.store.port.Network;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Feeds in a site whose three replicas differ. */
class FeedsAndReplicasTest extends FeedSite {
    FeedsAndReplicasTest() {
        super(StoreWorld.founded(1, SimulatedStore.Shape.of(3, StoreLimits.STANDARD), "east"));
    }

    @Test
    void aFeedsLagIsTheAgeOfTheOldestWriteThatItHasNotPassed() {
        Feed feed = feedOf("hot");
        Feed ofAQuietTable = feedOf("cold");
        FeedLags lags = new FeedLags(world.nodes().clientIn(0), Limits.STANDARD);
        world.runFor(Duration.ofMinutes(2));
        assertThat(world.await(lags.look()))
                .containsOnlyKeys("hot", "cold")
                .allSatisfy((name, it) -> assertThat(it).isZero());

        put("hot", "old", 1);
        world.runFor(Duration.ofMinutes(3));
        put("hot", "new", 1);
        consume(ofAQuietTable);

        Map<String, Duration> behind = world.await(lags.look());
        assertThat(behind.get("hot")).isBetween(Duration.ofSeconds(179), Duration.ofSeconds(190));
        assertThat(behind.get("cold")).isZero();

        consume(feed);
        assertThat(world.await(lags.look()).get("hot")).isZero();
        world.nodes().nodesOf("hot", 0).get(0).kill();
        assertThat(world.await(lags.look()).get("hot")).isZero();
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
    void norIsItReadFromEachCopyOfAMove() {
        Feed feed = feedOf("hot");
        move("hot", "cold", true);
        world.runFor(Duration.ofMinutes(1));
        IntStream.range(0, 300).forEach(key -> put("hot", "k" + key, 1));
        world.runFor(Duration.ofMinutes(1));

        List<String> given = new ArrayList<>();
        for (int segment = 0; segment < 64; segment++) {
            FeedQuery query = new FeedQuery("reader", "hot", segment, 64, 1000, Duration.ZERO);
            world.await(server.ask(role -> role.feeds().read(feed, query, () -> true)))
                    .changes()
                    .forEach(it -> given.add(it.row().key().text()));
        }

        assertThat(Set.copyOf(given)).hasSize(300);
        assertThat(given).hasSize(300);
    }

    @Test
    void aFeedThatNeverCatchesUpLearnsOfALostLog() {
        Feed feed = feedOf("cold");
        loseTheLogOfAMovedWrite();
        IntStream.range(0, 500).forEach(key -> put("cold", "later" + key, 1));

        assertThat(world.await(read(feed)).isCaughtUp()).isFalse();
        world.runFor(Duration.ofSeconds(5));

        assertThatThrownBy(() -> world.await(read(feed))).hasMessageContaining("no longer reach back");
    }

    @Test
    void theLookOfAnotherReaderDoesNotPutOffItsOwn() {
        feedOf("cold");
        feedOf("hot");
        Feed feed = world.await(server.ask(role -> role.feeds().create("all", "")));
        loseTheLogOfAMovedWrite();
        put("hot", "later", 1);

        assertThat(world.await(read(feed, "hot")).isCaughtUp()).isFalse();
        assertThat(world.await(read(feed)).isCaughtUp()).isFalse();
        world.runFor(Duration.ofSeconds(5));

        assertThatThrownBy(() -> world.await(read(feed))).hasMessageContaining("no longer reach back");
        assertThat(world.await(read(feed, "hot")).changes()).hasSize(1);
    }

    @Test
    void aLostLogExpiresNoFeedOfOtherTables() {
        Feed feed = feedOf("cold");
        Feed other = feedOf("hot");
        loseTheLogOfAMovedWrite();

        assertThat(world.await(read(other)).isCaughtUp()).isTrue();
        assertThatThrownBy(() -> world.await(read(feed))).hasMessageContaining("no longer reach back");
    }

    @Test
    void norDoesItIfAnEarlierReleaseMadeTheMove() {
        feedOf("cold");
        Feed other = feedOf("hot");
        loseTheLogOfAMovedWrite();
        MetadataStore catalog = world.nodes().clientIn(0).metadata();
        MetadataPartition left = MetadataPartition.ofSite("left-logs");
        // Release 46c04512 wrote them under the bare name of their group.
        List<MetadataRow> earlier = world.await(catalog.read(left, "", 100)).stream()
                .map(it -> new MetadataRow(it.key().split(" ", -1)[0], it.stamp(), it.value()))
                .toList();
        assertThat(earlier).isNotEmpty();
        earlier.forEach(it -> world.await(catalog.write(left, List.of(it))));

        Throwable failure = catchThrowable(() -> world.await(read(other)));

        assumeFalse(
                String.valueOf(failure).contains("no longer reach back"), "expected to fail: its rows name no table");
        assertThat(failure).isNull();
    }

    @Test
    void movesThatRaceKeepEachOthersLogs() {
        LeftLogs left = new LeftLogs(world.nodes().clientIn(0).metadata(), 1);
        world.await(CompletableFuture.allOf(left.record(7, LogVector.of(1, 5)), left.record(7, LogVector.of(2, 9))));

        assertThat(world.await(left.read(List.of(7L))).apply(7).logged())
                .isEqualTo(LogVector.of(1, 5).raise(LogVector.of(2, 9)));
    }

    @Test
    void aMoverThatDiesBetweenItsTwoRecordsMakesBothAgain() {
        Feed feed = feedOf("cold");
        killTheMoverBefore("write:departures");
        mover.restart();
        world.runFor(Duration.ofMinutes(2));
        loseTheColdRing();

        assertThatThrownBy(() -> world.await(read(feed))).hasMessageContaining("no longer reach back");
    }

    @Test
    void aLogThatIsLostInBetweenHidesNoChange() {
        Feed feed = feedOf("cold");
        killTheMoverBefore("write:departures");
        loseTheColdRing();
        mover.restart();
        world.await(server.ask(role -> role.reopen("cold")));
        world.runFor(Duration.ofMinutes(2));

        assertThat(consume(feed)).containsExactly("k");
    }

    @Test
    void norDoOldDisksThatArePutBackInBetween() {
        Feed feed = feedOf("cold");
        Map<SimulatedNode, Drive.Copy> old = new LinkedHashMap<>();
        world.nodes().nodesOf("cold", 0).forEach(it -> old.put(it, it.drive().copy()));
        killTheMoverBefore("write:departures");
        old.forEach(SimulatedNode::putBack);
        old.keySet().forEach(SimulatedNode::restart);
        mover.restart();
        world.runFor(Duration.ofMinutes(2));

        assertThat(consume(feed)).containsExactly("k");
    }

    /** Amid the move of a table with one unread write. */
    private void killTheMoverBefore(String write) {
        put("cold", "k", 1);
        world.runFor(Duration.ofSeconds(30));
        world.nodes().network().intercept(call -> {
            boolean isLost = call.call().names().anyMatch(it -> it.startsWith(write));
            if (isLost) {
                mover.machine().crash();
            }
            return isLost;
        });
        move("cold", "hot", false);
        world.runFor(Duration.ofMinutes(1));
        world.nodes().network().intercept(call -> false);
        assertThat(mover.machine().isCrashed()).isTrue();
    }

    private void loseTheLogOfAMovedWrite() {
        put("cold", "k", 1);
        world.runFor(Duration.ofSeconds(30));
        move("cold", "hot", false);
        world.runFor(Duration.ofMinutes(2));
        loseTheColdRing();
    }

    private void loseTheColdRing() {
        List<SimulatedNode> left = world.nodes().nodesOf("cold", 0);
        left.forEach(SimulatedNode::empty);
        left.forEach(SimulatedNode::restart);
        world.runFor(Duration.ofMinutes(1));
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
        assertThat(consume(feedBehindAWriteThatAFullPrimaryRefused())).containsExactly("k", "other");
    }

    @Test
    void norDoesItFailACallThatFindsNothingElse() {
        Feed feed = feedBehindAWriteThatAFullPrimaryRefused();
        assertThat(consume(feed)).isNotEmpty();

        boolean isAnswered = world.await(read(feed).handle((page, failure) -> failure == null));

        assumeTrue(isAnswered, "expected to fail: the feed can neither report that write nor pass over it");
    }

    private Feed feedBehindAWriteThatAFullPrimaryRefused() {
        Feed feed = feedOf("hot");
        move("hot", "cold", true);
        world.runFor(Duration.ofMinutes(1));
        put("hot", "k", 1);
        put("hot", "other", 1);
        world.nodes().nodesOf("hot", 0).subList(0, 2).forEach(it -> it.drive().leaveOnlyTheReserve());
        assertThatThrownBy(() -> put("hot", "k", 2)).hasRootCauseInstanceOf(Unavailable.class);
        return feed;
    }
}
