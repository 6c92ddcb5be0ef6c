package dev.decant.store.replica;

import static dev.decant.store.replica.TestGroup.ID;
import static dev.decant.store.replica.TestGroup.SHARD;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.LogCalls;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.LogVector;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.Quorums;
import dev.decant.store.transfer.Barriers;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Four sites, each of which takes a write every 20 ms. All times are the test's own. */
class SpacedStreamsTest {
    private record Unspaced(Duration spacedBatchEvery) implements StoreLimits {}

    private static final Duration PROMPT = ofMillis(200);

    private TestGroup group = flowing(StoreLimits.STANDARD);

    private static TestGroup flowing(StoreLimits limits) {
        TestGroup group = new TestGroup(1, 4, 3, limits);
        for (int site = 0; site < 4; site++) {
            keepWriting(group, group.client("site" + site));
        }
        group.loop.pass(ofSeconds(15));
        return group;
    }

    private static void keepWriting(TestGroup group, Quorums client) {
        List<Row> rows = List.of(group.row("k" + group.loop.random.nextInt(), 1_000));
        Async.detach(client.askAll(
                ID, client.peers().site(), ReplicaCalls.WRITE, new ReplicaCalls.Write(SHARD, rows, true)));
        group.loop.after(ofMillis(20), () -> keepWriting(group, client));
    }

    @AfterEach
    void nothingWasABug() {
        assertThat(group.bugs).isEmpty();
    }

    private record Cost(long streamCalls, long farBytes) {}

    private Cost costOfSixSeconds() {
        group.calls = 0;
        group.farBytes = 0;
        group.loop.pass(ofSeconds(6));
        return new Cost(group.calls - 4 * 3 * 300, group.farBytes);
    }

    @Test
    void aLastingFlowTakesUnderHalfAsManyCallsAndNoRowCrossesTwice() {
        Cost spaced = costOfSixSeconds();
        group = flowing(new Unspaced(Duration.ZERO));
        Cost usual = costOfSixSeconds();
        assertThat(spaced.streamCalls).isLessThan(usual.streamCalls / 2);
        assertThat(spaced.farBytes).isLessThanOrEqualTo(usual.farBytes);
    }

    private Duration longestOf(Supplier<Runnable> prepared) {
        Duration longest = Duration.ZERO;
        for (int i = 0; i < 12; i++) {
            group.loop.pass(ofMillis(300 + group.loop.random.nextInt(300)));
            Runnable step = prepared.get();
            Duration began = group.loop.now();
            step.run();
            Duration took = group.loop.now().minus(began);
            longest = took.compareTo(longest) > 0 ? took : longest;
        }
        return longest;
    }

    private Runnable arrivalOfAWrite() {
        Row row = group.row("k" + group.loop.random.nextInt(), 10);
        group.loop.await(group.write("site1", List.of(row)));
        return () -> group.loop.until(
                () -> group.nodes.subList(0, 3).stream().allMatch(it -> it.has(SHARD, row)), ofSeconds(1));
    }

    @Test
    void aWriteThatNobodyWaitsForStillCrossesWithinOnePeriod() {
        assertThat(longestOf(this::arrivalOfAWrite)).isBetween(PROMPT, ofMillis(400));
    }

    @Test
    void aFeedAtAnyOneReplicaEndsTheSpacingUntilItHasGone() {
        for (int seat = 0; seat < 3; seat++) {
            TestGroup.Node asked = group.node(seat);
            assertThat(longestOf(() -> {
                        group.loop.await(group.client("site0")
                                .peers()
                                .call(
                                        asked.self,
                                        LogCalls.AWAIT_ENTRIES,
                                        new LogCalls.AwaitEntries(LogVector.EMPTY, Duration.ZERO),
                                        ofSeconds(1)));
                        return arrivalOfAWrite();
                    }))
                    .isLessThan(PROMPT);
            group.loop.pass(ofSeconds(15));
            assertThat(longestOf(this::arrivalOfAWrite)).isGreaterThan(PROMPT);
        }
    }

    @Test
    void aBarrierTakesNoLongerThanWithoutSpacing() {
        Duration spaced = longestBarrier();
        group = flowing(new Unspaced(Duration.ZERO));
        assertThat(spaced).isLessThanOrEqualTo(longestBarrier().plus(ofMillis(20)));
    }

    /** As a move does for each piece. No call tells the senders of it. */
    @Test
    void aReplicaThatWaitsForANeighboursVectorWaitsNoLongerThanWithoutSpacing() {
        Duration spaced = longestWaitForANeighbour();
        group = flowing(new Unspaced(Duration.ZERO));
        assertThat(spaced).isLessThanOrEqualTo(longestWaitForANeighbour().plus(ofMillis(20)));
    }

    private Duration longestWaitForANeighbour() {
        return longestOf(() -> () ->
                group.loop.await(group.node(0).run().cover(group.node(1).run().vector(), ofSeconds(5))));
    }

    private Duration longestBarrier() {
        Barriers barriers = new Barriers(group.client("site0"), StoreLimits.STANDARD);
        return longestOf(() -> () -> group.loop.await(barriers.pass(ID, "site1", "site0")));
    }
}
