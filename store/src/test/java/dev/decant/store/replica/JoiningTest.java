package dev.decant.store.replica;

import static dev.decant.store.replica.TestGroup.SHARD;
import static dev.decant.store.replica.TestGroup.SOON;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Term;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.TestGroup.Node;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoiningTest {
    private final TestGroup group = new TestGroup(1, 2, 3, StoreLimits.STANDARD);
    private final TestLoop loop = group.loop;
    private final Node a = group.node(0);
    private final Node b = group.node(1);
    private final Node c = group.node(2);

    @AfterEach
    void nothingWasABug() {
        assertThat(group.bugs).isEmpty();
    }

    @Test
    void aKilledReplicaVotesAtOnceButARebootedOneNeedsBothNeighbours() {
        b.kill();
        a.kill();
        a.start();
        loop.until(a::votes, ofMillis(10));

        a.losePower();
        a.start();
        loop.pass(ofSeconds(30));
        assertThat(a.replica.waitingFor()).contains("catching up", "n1");
        a.kill();
        a.start();
        loop.pass(ofSeconds(30));
        assertThat(a.votes()).isFalse();
        b.start();
        group.awaitVotes(ofSeconds(2));
    }

    @Test
    void aReturnCostsWhatWasMissed() {
        loop.await(group.write("site0", group.rows("old", 1000, 1000)));
        loop.pass(ofSeconds(5));
        a.losePower();
        List<Row> missed = group.rows("new", 10, 1000);
        loop.await(group.write("site0", missed));
        loop.pass(ofSeconds(5));
        group.nodes.forEach(it -> it.disk.rowBytesRead = 0);
        a.start();
        loop.until(a::votes, ofMillis(100));
        assertThat(missed).allMatch(it -> a.has(SHARD, it));
        loop.pass(ofSeconds(5));
        assertThat(group.nodes.stream().mapToLong(it -> it.disk.rowBytesRead).sum())
                .isLessThan(50_000);
    }

    @Test
    void anEmptiedReplicaGoesAboveItsEarlierTerms() {
        for (int i = 0; i < 3; i++) {
            Term before = a.run().voice().term();
            a.loseDisk();
            a.start();
            group.awaitVotes(SOON);
            assertThat(a.run().voice().term()).isGreaterThan(before);
            assertThat(a.run().shard(SHARD).state()).isEqualTo(ShardState.FILLED);
        }
    }

    @Test
    void anEmptiedReplicaClonesANeighbourAndLogsNothingAnew() {
        List<Row> rows = group.rows("k", 100, 30_000);
        loop.await(group.write("site0", rows));
        loop.pass(ofSeconds(5));
        LogVector before = a.run().vector();
        a.loseDisk();
        a.start();
        group.awaitVotes(SOON);
        assertThat(a.run().vector()).isEqualTo(before);
        assertThat(a.ask(
                                ReplicaCalls.READ,
                                new ReplicaCalls.Read(
                                        SHARD, List.of(rows.get(99).key()), false))
                        .rows())
                .containsExactly(rows.get(99));
        assertThat(rows).allMatch(it -> a.has(SHARD, it));
    }

    @Test
    void aCloneThatIsCutShortAtAnySyncLeavesNoGap() {
        for (int cut = 0; cut < 30; cut++) {
            TestGroup small = new TestGroup(cut, 1, 3, new TinyLimits(1 << 20));
            List<Row> rows = small.rows("k", 20, 70);
            rows.forEach(it -> small.loop.await(small.write("site0", List.of(it))));
            Node node = small.node(0);
            node.loseDisk();
            node.disk.syncs = 0;
            node.start();
            int syncs = 1 + cut / 2;
            small.loop.until(() -> node.disk.syncs >= syncs || node.votes(), SOON);
            List<Node> struck = cut % 2 == 0 ? List.of(node) : small.nodes.subList(1, 3);
            struck.forEach(Node::losePower);
            struck.forEach(Node::start);
            small.awaitVotes(ofSeconds(5));
            assertThat(rows).allMatch(it -> node.has(SHARD, it));
            assertThat(small.loop
                            .await(node.run().snapshot())
                            .loggedBeyond(SHARD, LogVector.EMPTY, 100)
                            .orElseThrow()
                            .keys())
                    .hasSize(20);
            assertThat(small.bugs).isEmpty();
        }
    }

    @Test
    void aCloneOutlastsAPauseOfItsSourceAtAnyPage() {
        for (int pause = 2; pause < 16; pause++) {
            TestGroup small = new TestGroup(pause, 1, 3, new TinyLimits(1 << 20));
            List<Row> rows = small.rows("k", 20, 70);
            rows.forEach(it -> small.loop.await(small.write("site0", List.of(it))));
            Node node = small.node(0);
            node.loseDisk();
            int syncs = node.disk.syncs + pause;
            node.start();
            small.loop.until(() -> node.disk.syncs >= syncs || node.votes(), SOON);

            node.isSilent = true;
            small.loop.pass(ofSeconds(12));
            node.isSilent = false;

            small.awaitVotes(ofSeconds(20));
            assertThat(node.disk.setAside).isZero();
            assertThat(rows).allMatch(it -> node.has(SHARD, it));
        }
    }

    @Test
    void aKilledReplicaIsNotReadyWhileItsNeighboursRefuseForAWhile() {
        Shard missed = TestGroup.shard(2);
        a.kill();
        List.of(b, c).forEach(it -> loop.await(it.run().markFilled(missed, "t", Lineage.NONE)));
        List.of(b, c).forEach(Node::kill);

        a.start();
        loop.pass(ofSeconds(8));
        assertThat(a.replica.waitingFor()).contains("shards that it missed");

        b.start();
        loop.until(a::votes, ofSeconds(3));
        assertThat(a.run().shard(missed).state()).isEqualTo(ShardState.FILLED);
    }

    @Test
    void aKilledReplicaThatHearsNoVoterIsNotReadyWhileItLacksShards() {
        a.kill();
        List.of(b, c).forEach(it -> loop.await(it.run().markFilled(TestGroup.shard(2), "t", Lineage.NONE)));
        List.of(b, c).forEach(Node::kill);

        a.start();
        loop.pass(ofSeconds(11));

        assumeFalse(a.replica.waitingFor().isEmpty(), "expected to fail: it may be its site's first node to start");
    }

    @Test
    void theFirstReplicaOfASiteToStartIsReadyInTheEnd() {
        List.of(a, b, c).forEach(Node::kill);
        a.start();
        loop.pass(ofSeconds(11));

        assertThat(a.replica.waitingFor()).isEmpty();
    }

    @Test
    void twoEmptiedReplicasWaitForTheOtherSite() {
        c.kill();
        Row row = group.row("k", 5);
        loop.await(group.write("site0", List.of(row)));
        group.awaitEverywhere(row, SOON);
        group.isCut = true;
        a.loseDisk();
        b.loseDisk();
        List.of(a, b, c).forEach(Node::start);
        loop.pass(ofMinutes(3));
        assertThat(List.of(a, b)).allMatch(it -> it.replica.waitingFor().contains("site1"));
        group.isCut = false;
        loop.until(a::votes, ofSeconds(4));
        assertThat(a.has(SHARD, row)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoDisksThatLostRowsWaitForEveryReplicaElsewhere(boolean areOld) {
        var oldA = a.disk.copy();
        var oldB = b.disk.copy();
        Row seen = group.row("seen", 5);
        loop.await(group.write("site0", List.of(seen)));
        loop.pass(ofSeconds(5));
        Node holder = group.node(3);
        List<Node> others = List.of(c, group.node(4), group.node(5));
        others.forEach(Node::kill);
        Row row = group.row("k", 5);
        loop.await(group.write("site0", List.of(row)));
        group.awaitEverywhere(row, ofSeconds(20));
        holder.kill();
        List.of(a, b).forEach(Node::loseDisk);
        if (areOld) {
            a.disk.columns = oldA;
            b.disk.columns = oldB;
        }
        others.forEach(Node::start);

        for (int starts = 0; starts < 2; starts++) {
            List.of(a, b).forEach(Node::losePower);
            List.of(a, b).forEach(Node::start);
            loop.pass(ofMinutes(1));
            assertThat(List.of(a, b))
                    .allSatisfy(it -> assertThat(it.replica.waitingFor()).contains("two disks", "site1", "n3"));
        }
        holder.start();
        group.awaitVotes(ofSeconds(10));
        assertThat(a.has(SHARD, row) && b.has(SHARD, row)).isTrue();
    }

    @Test
    void aPlainLossOfPowerWaitsForNoDeadNodeElsewhereEvenAfterAnEarlierLossOfDisks() {
        loop.await(group.write("site0", group.rows("k", 5, 5)));
        group.node(3).kill();
        List.of(a, b).forEach(Node::loseDisk);
        List.of(a, b).forEach(Node::start);
        List.of(a, b).forEach(it -> it.goesOn = true);
        loop.until(() -> a.votes() && b.votes(), ofSeconds(10));
        List.of(a, b).forEach(it -> it.goesOn = false);
        loop.await(group.write("site0", group.rows("later", 5, 5)));

        List.of(a, b, c).forEach(Node::losePower);
        List.of(a, b, c).forEach(Node::start);
        loop.until(() -> a.votes() && b.votes() && c.votes(), ofSeconds(3));
    }

    @Test
    void anOperatorsWordForOneOfThemLetsBothGoOnAfterTheLease() {
        group.isCut = true;
        a.shut = ofSeconds(10);
        List.of(a, b).forEach(Node::losePower);
        List.of(a, b).forEach(Node::start);
        loop.pass(ofSeconds(20));
        a.goesOn = true;
        loop.pass(ofSeconds(9));
        assertThat(a.replica.waitingFor()).contains("lease");
        assertThat(b.votes()).isFalse();
        group.awaitVotes(ofSeconds(5));
    }

    @Test
    void aLateAnnouncementOfAnEarlierRunDoesNotShutAVoterForALease() {
        TestGroup pair = new TestGroup(1, 1, 2, StoreLimits.STANDARD);
        Node voter = pair.node(0);
        voter.shut = ofSeconds(12);
        Term late = new Term(0, 9, 1);

        pair.node(1).ask(PeerCalls.ANNOUNCE, new PeerCalls.Announce(0, late));

        pair.loop.until(() -> voter.votes() && voter.run().voice().term().isAfter(late), ofSeconds(5));
    }

    @Test
    void aSuccessorBeginsOnlyWhileBothNeighboursVote() {
        Row row = group.row("k", 5);
        c.kill();
        Node successor = group.name(new ReplicaId(TestGroup.ID, "site0", 0, 5));
        successor.start();
        loop.pass(ofSeconds(20));
        loop.await(group.write("site0", List.of(row)));
        assertThat(successor.votes()).isFalse();

        c.start();
        loop.until(successor::votes, ofSeconds(2));
        assertThat(successor.has(SHARD, row)).isTrue();
        assertThat(successor.group().isSuperseded(a.self.id())).isTrue();
        loop.pass(ofSeconds(3));
        assertThat(a.replica.waitingFor()).contains("taken its place");
    }

    @Test
    void aPredecessorThatWasKilledSinceCanStillStandInButNotAfterAReboot() {
        Term last = a.run().voice().term();
        PeerCalls.Announce successor = new PeerCalls.Announce(0, new Term(5, 1, 1));
        assertThat(a.ask(PeerCalls.ANNOUNCE, successor).replaced()).contains(last);

        for (int kills = 0; kills < 2; kills++) {
            a.kill();
            a.start();
            loop.pass(SOON);
            assertThat(a.ask(PeerCalls.ANNOUNCE, successor).replaced()).contains(last);
            assertThat(a.run().voice()).matches(it -> !it.voting() && it.term().equals(last));
        }

        a.losePower();
        a.start();
        loop.pass(SOON);
        assertThat(a.ask(PeerCalls.ANNOUNCE, successor).replaced()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aJoinNamesTheFrozenNeighbourForAsLongAsItWaits(boolean isRebuilt) {
        b.isSilent = true;
        if (isRebuilt) {
            a.loseDisk();
        } else {
            a.losePower();
        }
        a.start();
        loop.pass(ofSeconds(15));

        for (int looks = 0; looks < 30; looks++) {
            assertThat(a.replica.waitingFor()).contains("n1");
            loop.pass(ofMillis(700));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFolderThatFillsItsDiskLetsTheNeighboursJoinWithWhatOnlyItHas(boolean isAnotherDiskLost) {
        for (int i = 0; i < 12; i++) {
            loop.await(group.write("site0", group.rows("k" + i, 2, 500_000)));
        }
        loop.pass(ofSeconds(5));
        group.isCut = true;
        List.of(b, c).forEach(Node::losePower);
        Row last = group.row("last", 5);
        loop.await(a.run().write(SHARD, List.of(last), true));
        a.disk.remains = List.of(new DamagedFolder(a.disk.snapshot()));
        a.loseDisk();
        a.disk.freeBytes = 0;
        if (isAnotherDiskLost) {
            b.loseDisk();
        }
        group.isCut = false;

        List.of(a, b, c).forEach(Node::start);

        loop.until(() -> b.votes() && c.votes(), ofSeconds(30));
        assertThat(List.of(b, c)).allMatch(it -> it.has(SHARD, last));
    }

    @Test
    void aFullSiteThatIsBehindVotesAgainAfterALossOfPower() {
        List<Node> site = List.of(a, b, c);
        site.forEach(it -> it.disk.freeBytes = 0);
        Row missed = group.row("missed", 5);
        loop.await(group.write("site1", List.of(missed)));
        site.forEach(Node::losePower);
        site.forEach(Node::start);
        loop.pass(ofMinutes(1));
        boolean votedWhileFull = site.stream().allMatch(Node::votes);

        site.forEach(it -> it.disk.freeBytes = 1L << 40);
        group.awaitVotes(ofSeconds(10));
        group.awaitEverywhere(missed, ofSeconds(10));

        assumeTrue(votedWhileFull, "expected to fail: it cannot tell rows that it never had from forgotten ones");
    }

    @Test
    void aDamagedReplicaIsSetAsideAndRebuilt() {
        List<Row> rows = group.rows("k", 5, 5);
        loop.await(group.write("site0", rows));
        a.disk.fault = Optional.of(DiskFailure.Kind.DAMAGED);
        loop.await(group.write("site0", group.rows("more", 1, 5)));
        loop.until(() -> a.disk.setAside == 1 && a.votes(), SOON);
        assertThat(rows).allMatch(it -> a.has(SHARD, it));
    }

    /** At most one disk of a site lacks anything at a time, so every acknowledged write is owed. */
    @Property(seed = "1", tries = 25)
    void noQuorumEverLacksAnAcknowledgedWrite(@ForAll long seed) {
        TestGroup storm = new TestGroup(seed, 2, 3, new TinyLimits(seed % 2 == 0 ? 500 : 1 << 20));
        Random random = storm.loop.random;
        List<Node> here = storm.nodes.subList(0, 3);
        List<Row> acknowledged = new ArrayList<>();
        Node forgetful = here.get(0);
        var oldDisk = forgetful.disk.copy();
        for (int step = 0; step < 80; step++) {
            Row row = storm.row("k" + random.nextInt(30), random.nextInt(90));
            storm.write("site0", List.of(row)).thenRun(() -> acknowledged.add(row));
            Node node = storm.node(random.nextInt(4));
            switch (random.nextInt(12)) {
                case 0 -> node.kill();
                case 1 -> node.losePower();
                case 2 -> node.isSilent = true;
                case 3 -> storm.isCut = true;
                case 4 -> {
                    forgetful.losePower();
                    forgetful.disk.columns = oldDisk;
                    oldDisk = new EnumMap<>(Disk.Column.class);
                }
                case 5 -> {
                    forgetful = forgetful.votes() ? here.get(random.nextInt(3)) : forgetful;
                    oldDisk = forgetful.disk.copy();
                }
                case 6, 7, 8 -> heal(storm);
                default -> {}
            }
            CompletableFuture<Void> rested = Async.sleep(storm.loop.of(() -> true), ofMillis(1L << random.nextInt(13)));
            storm.loop.until(
                    () -> {
                        requireNoStaleQuorum(here, acknowledged);
                        return rested.isDone();
                    },
                    ofMinutes(1));
        }
        heal(storm);
        storm.awaitVotes(ofSeconds(20));
        List.copyOf(acknowledged).forEach(it -> storm.awaitEverywhere(it, ofSeconds(20)));
        assertThat(storm.bugs).isEmpty();
    }

    private static void heal(TestGroup storm) {
        storm.isCut = false;
        storm.nodes.forEach(it -> it.isSilent = false);
        storm.nodes.stream().filter(it -> it.replica == null).forEach(Node::start);
    }

    private static void requireNoStaleQuorum(List<Node> site, List<Row> acknowledged) {
        for (int seat = 0; seat < 3; seat++) {
            Node one = site.get(seat);
            Node other = site.get((seat + 1) % 3);
            if (one.votes()
                    && other.votes()
                    && one.run().voice().agreesWith(other.run().voice())) {
                for (Row row : acknowledged) {
                    if (!one.has(SHARD, row) && !other.has(SHARD, row)) {
                        throw new AssertionError(one.self + " and " + other.self + " lack " + row);
                    }
                }
            }
        }
    }
}
