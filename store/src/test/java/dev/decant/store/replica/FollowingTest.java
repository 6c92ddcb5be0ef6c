package dev.decant.store.replica;

import static dev.decant.store.replica.TestGroup.SHARD;
import static dev.decant.store.replica.TestGroup.SOON;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardState;
import dev.decant.store.port.Disk;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.LocalReplica.Piece;
import dev.decant.store.replica.TestGroup.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are the test's own. */
class FollowingTest {
    private TestGroup group = new TestGroup(1, 3, 3, StoreLimits.STANDARD);

    @AfterEach
    void nothingWasABug() {
        assertThat(group.bugs).isEmpty();
    }

    private Row writeOnlyTo(int node) {
        Row row = group.row("k" + group.loop.random.nextInt(), 10);
        group.loop.await(group.node(node).run().write(SHARD, List.of(row), true));
        return row;
    }

    @Test
    void whatOneReplicaHasReachesAllAndThenTheStreamsRest() {
        IntStream.range(0, 9).forEach(node -> group.awaitEverywhere(writeOnlyTo(node), ofMillis(400)));
        group.loop.pass(ofSeconds(2));
        assertThat(group.nodes)
                .extracting(it -> it.run().vector())
                .containsOnly(group.node(0).run().vector());

        group.calls = 0;
        group.nodes.forEach(it -> it.disk.syncs = 0);
        group.loop.pass(ofSeconds(100));
        assertThat(group.nodes).allMatch(it -> it.disk.syncs == 0);
        assertThat(group.calls)
                .as("18 streams within sites and 6 between, every 2 s")
                .isLessThanOrEqualTo(24 * 51);
    }

    @Test
    void ofAKeyInSeveralLogsTheNewestEntryCounts() {
        for (int seed = 0; seed < 8; seed++) {
            group = new TestGroup(seed, 1, 1, StoreLimits.STANDARD);
            Node node = group.node(0);
            group.loop.await(group.write("site0", List.of(group.row("k", 1))));
            node.losePower();
            node.start();
            group.awaitVotes(SOON);
            Row newer = group.row("k", 1);
            group.loop.await(group.write("site0", List.of(newer)));
            Snapshot snapshot = (Snapshot) group.loop.await(node.run().snapshot());
            PeerCalls.Batch batch = new BatchReader(snapshot, LogVector.EMPTY, Optional.empty(), 1000).read();
            assertThat(batch.changes()).flatExtracting(PeerCalls.Changes::heads).containsExactly(newer.head());
        }
    }

    @Test
    void aBacklogGivesWayToTheClientsOfALateLoopAndStillArrivesWhole() {
        assertThat(timeForABacklog(true)).isGreaterThan(timeForABacklog(false).multipliedBy(2));
    }

    private void keepTheLoopLate() {
        group.loop.stall(ofMillis(30));
        group.loop.after(Duration.ZERO, this::keepTheLoopLate);
    }

    private Duration timeForABacklog(boolean hasClients) {
        group = new TestGroup(1, 3, 1, StoreLimits.STANDARD);
        group.isCut = true;
        List<Row> rows = new ArrayList<>();
        for (int i = 0; i < 16; i++) {
            List<Row> some = group.rows("k" + i + "-", 1_000, 1_000);
            rows.addAll(some);
            group.loop.await(group.write("site0", some));
        }
        ReplicaCalls.Read read = new ReplicaCalls.Read(
                SHARD, rows.stream().limit(20).map(Row::key).toList(), true);
        Duration healed = group.loop.now().plusSeconds(2);
        keepTheLoopLate();
        while (!group.nodes.stream()
                .allMatch(it -> it.run().vector().covers(group.node(0).run().vector()))) {
            assertThat(group.loop.now()).isLessThan(healed.plusMinutes(2));
            group.isCut = group.loop.now().compareTo(healed) < 0;
            if (hasClients) {
                group.nodes.forEach(it -> it.ask(ReplicaCalls.READ, read));
            }
            group.loop.pass(ofMillis(1));
        }
        assertThat(group.nodes).allMatch(node -> rows.stream().allMatch(row -> node.has(SHARD, row)));
        return group.loop.now().minus(healed);
    }

    @Test
    void batchesOfFewEntriesTogetherHaveTheWholeLog() {
        group = new TestGroup(1, 1, 1, StoreLimits.STANDARD);
        List<Row> rows = group.rows("k", 25, 10);
        group.loop.await(group.write("site0", rows));
        Snapshot snapshot = (Snapshot) group.loop.await(group.node(0).run().snapshot());
        List<Row> sent = new ArrayList<>();
        List<Integer> sums = new ArrayList<>();
        for (LogVector since = LogVector.EMPTY; !since.covers(snapshot.vector()); ) {
            PeerCalls.Batch batch = new BatchReader(snapshot, since, Optional.of(Origin.ORIGINAL), 1 << 20)
                    .upTo(10)
                    .read();
            batch.changes().forEach(it -> sent.addAll(it.rows()));
            sums.add(sent.size());
            since = batch.reaches();
        }
        assertThat(sums).containsExactly(10, 20, 25);
        assertThat(sent).containsExactlyInAnyOrderElementsOf(rows);
    }

    @Test
    void theLogsTailInMemoryGivesTheBatchesThatTheDiskGives() {
        group = new TestGroup(1, 1, 1, new TinyLimits(1 << 20));
        Random random = group.loop.random;
        List<LogVector> vectors = new ArrayList<>();
        int fromMemory = 0;
        for (int i = 0; i < 300; i++) {
            if (i % 100 == 99) {
                group.node(0).losePower();
                group.node(0).start();
                group.awaitVotes(SOON);
            }
            Run run = (Run) group.node(0).run();
            vectors.add(run.vector());
            group.loop.await(run.write(SHARD, group.rows("k", 1 + random.nextInt(4), random.nextInt(50)), i % 3 > 0));
            group.loop.pass(ofMillis(random.nextInt(500)));
            LogVector since = vectors.get(Math.max(0, i - random.nextInt(12)));
            Optional<Origin> withRows = Optional.of(Origin.ORIGINAL).filter(it -> random.nextBoolean());
            Snapshot disk = (Snapshot) group.loop.await(run.snapshot());
            Optional<LogView> tail = run.tail().viewFor(since, withRows);
            if (tail.isPresent()) {
                fromMemory++;
                assertThat(new BatchReader(tail.get(), since, withRows, 300).read())
                        .isEqualTo(new BatchReader(disk, since, withRows, 300).read());
            }
        }
        assertThat(fromMemory).isBetween(50, 250);
    }

    @Test
    void aDocumentEntersEachSiteOnce() {
        group.loop.pass(ofSeconds(5));
        group.farBytes = 0;
        for (Row row : group.rows("k", 200, 10_000)) {
            group.loop.await(group.write("site" + row.micros() % 3, List.of(row)));
            group.loop.pass(ofMillis(10));
        }
        group.loop.pass(SOON);
        assertThat(group.farBytes).isBetween(4_000_000L, 4_400_000L);
    }

    @Test
    void anyOneReplicaOfEachSiteMayDieOrFallSilent() {
        for (int choice = 0; choice < 18; choice++) {
            group = new TestGroup(choice, 2, 3, StoreLimits.STANDARD);
            group.loop.pass(ofSeconds(5));
            boolean dies = choice < 9;
            for (Node node : List.of(group.node(choice % 3), group.node(3 + choice / 3 % 3))) {
                node.isSilent = !dies;
                node.kill();
            }
            group.awaitEverywhere(writeOnlyTo((choice + 1) % 3), dies ? SOON : ofSeconds(8));
        }
    }

    @Test
    void aStalledDiskKeepsNothingFromItsNeighbours() {
        for (int seat = 0; seat < 3; seat++) {
            group = new TestGroup(seat, 2, 3, StoreLimits.STANDARD);
            group.loop.pass(ofSeconds(5));
            group.node(seat).disk.isStalled = true;
            Row row = writeOnlyTo(3);
            Node neighbour = group.node((seat + 1) % 3);
            group.loop.until(() -> neighbour.has(SHARD, row), ofSeconds(7));
        }
    }

    @Test
    void streamsResumeWithinSecondsOfALongCut() {
        group.loop.pass(ofSeconds(5));
        group.isCut = true;
        Row row = writeOnlyTo(0);
        group.loop.pass(ofMinutes(10));
        group.isCut = false;
        group.awaitEverywhere(row, ofSeconds(3));
    }

    @Test
    void streamsKeepUpAtTenMinutesOfLagAndAreQuickOnceItEnds() {
        group.loop.pass(ofSeconds(5));
        group.lag = ofMinutes(10);
        group.awaitEverywhere(writeOnlyTo(0), ofMinutes(31));
        group.loop.pass(ofMinutes(60));
        for (int i = 0; i < 10; i++) {
            group.awaitEverywhere(writeOnlyTo(i % 9), ofMinutes(12));
        }
        group.lag = ofMillis(20);
        group.awaitEverywhere(writeOnlyTo(0), ofSeconds(6));
    }

    @Test
    void aStreamThatIsOnlySlowIsNotBegunAnewAgainAndAgain() {
        for (Duration slow : List.of(ofMillis(2_500), ofSeconds(6))) {
            group = new TestGroup(1, 2, 1, StoreLimits.STANDARD);
            group.loop.pass(ofSeconds(5));
            group.pageLag = slow;
            group.farBytes = 0;
            List<Row> rows = group.rows("k", 400, 10_000);
            for (Row row : rows) {
                group.loop.await(group.write("site0", List.of(row)));
                group.loop.pass(ofMillis(300));
            }

            group.awaitEverywhere(rows.get(399), slow.multipliedBy(2));
            assertThat(group.events).filteredOn(Event.STREAM_BEGUN_ANEW::equals).hasSizeLessThan(4);
            assertThat(group.farBytes).isLessThan(4_500_000L);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {15, 60, 600})
    void aStreamWhosePagesAlwaysTakeLongSettles(int seconds) {
        group = new TestGroup(1, 2, 1, StoreLimits.STANDARD);
        group.loop.pass(ofSeconds(5));
        group.pageLag = ofSeconds(seconds);
        List<Row> rows = group.rows("k", 400, 10_000);
        for (Row row : rows) {
            group.loop.await(group.write("site0", List.of(row)));
            group.loop.pass(group.pageLag.dividedBy(10));
            if (row.equals(rows.get(100))) {
                group.events.clear();
            }
        }

        group.awaitEverywhere(rows.get(399), group.pageLag.multipliedBy(4));
        assertThat(group.events).filteredOn(Event.STREAM_BEGUN_ANEW::equals).hasSizeLessThan(8);
    }

    private record SmallPages(int pageBytes) implements StoreLimits {}

    /** Probes overtake the pages. One takes 8 s, as a whole one does at 1 Mbit/s. */
    @Test
    void aBacklogCrossesAThinLink() {
        group = new TestGroup(1, 2, 3, new SmallPages(20_000));
        group.loop.pass(ofSeconds(5));
        group.byteTime = ofSeconds(8).dividedBy(20_000);
        List<Row> rows = group.rows("k", 60, 10_000);
        rows.forEach(row -> group.loop.await(group.write("site0", List.of(row))));

        group.loop.pass(group.byteTime.multipliedBy(5L * 60 * 10_000));

        assertThat(rows).allMatch(it -> group.node(3).has(SHARD, it));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 8, 32, 128})
    void andItCrossesLittleMoreThanOnce(int secondsAPage) {
        List<Row> rows = backlogBehind(any -> true, ofSeconds(secondsAPage));

        group.loop.pass(ofSeconds(secondsAPage).multipliedBy(130));

        assertThat(group.nodes).allMatch(node -> rows.stream().allMatch(it -> node.has(SHARD, it)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aSenderWhoseOwnLinkIsThinIsLeft(int seat) {
        List<Row> rows = backlogBehind(it -> it.equals(group.node(seat)), ofSeconds(8));

        group.loop.pass(ofSeconds(20));

        assertThat(group.nodes).allMatch(node -> rows.stream().allMatch(it -> node.has(SHARD, it)));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void soIsOneThatFallsSilentOnAThinLink(int seat) {
        List<Row> rows = backlogBehind(any -> true, ofSeconds(8));
        group.loop.pass(ofSeconds(60));
        group.node(seat).isSilent = true;

        group.loop.pass(ofSeconds(8).multipliedBy(150));

        assertThat(rows).allMatch(it -> group.node(3).has(SHARD, it));
    }

    /** Of a hundred pages. */
    private List<Row> backlogBehind(Predicate<Node> thinLink, Duration eachPage) {
        group = new TestGroup(1, 2, 3, new SmallPages(20_000));
        group.loop.pass(ofSeconds(5));
        group.isBehindThinLink = thinLink;
        group.byteTime = eachPage.dividedBy(20_000);
        group.isCut = true;
        List<Row> rows = group.rows("k", 200, 10_000);
        rows.forEach(row -> group.loop.await(group.write("site0", List.of(row))));
        group.loop.pass(ofSeconds(30));
        group.isCut = false;
        return rows;
    }

    @Test
    void nothingOfAnotherSiteIsAppliedWhileItMayBeRetired() {
        List<Node> deaf = group.nodes.subList(0, 3);
        deaf.forEach(it -> it.hearsOthers = false);
        Row row = writeOnlyTo(3);
        group.loop.pass(ofSeconds(20));
        assertThat(deaf).noneMatch(it -> it.has(SHARD, row));
        deaf.forEach(it -> it.hearsOthers = true);
        group.awaitEverywhere(row, ofSeconds(2));
    }

    @Test
    void aTrimmedLogIsMadeUpForByAComparisonAndItsSealsStillTravel() {
        group = new TestGroup(1, 2, 3, new TinyLimits(600));
        Shard sealed = TestGroup.shard(2);
        List<Row> filled = group.rows("filled", 5, 10);
        group.isCut = true;
        group.loop.await(Async.map(
                group.nodes.subList(0, 3), it -> it.run().load(List.of(new Piece(SHARD, filled)), Optional.empty())));
        group.loop.await(group.node(0).run().seal(sealed));
        group.loop.pass(SOON);
        List<Row> rows = Stream.generate(() -> writeOnlyTo(0)).limit(30).toList();
        group.loop.pass(ofSeconds(5));
        assertThat(group.node(0).disk.column(Disk.Column.LOG)).hasSizeLessThan(8);

        group.isCut = false;
        group.loop.await(group.node(3).run().cover(group.node(0).run().vector(), ofSeconds(10)));
        assertThat(rows).allMatch(it -> group.node(3).has(SHARD, it));
        assertThat(filled).noneMatch(it -> group.node(3).has(SHARD, it));
        assertThat(group.node(3).run().shard(sealed).state()).isEqualTo(ShardState.SEALED);
        assertThat(group.events).contains(Event.SHARD_COMPARED);
    }

    @Test
    void aLogThatTurnsOverDuringAComparisonCausesNoOther() {
        group = new TestGroup(1, 2, 1, new TinyLimits(1500));
        group.lag = ofMillis(50);
        group.isCut = true;
        for (int i = 0; i < 200; i++) {
            writeOnlyTo(0);
        }
        group.isCut = false;
        for (int i = 0; i < 300; i++) {
            writeOnlyTo(0);
            group.loop.pass(ofMillis(200));
        }
        group.events.clear();
        for (int i = 0; i < 150; i++) {
            group.awaitEverywhere(writeOnlyTo(0), SOON);
        }
        assertThat(group.events).doesNotContain(Event.SHARD_COMPARED);
    }

    @Test
    void streamsThatHaveEndedLeaveNoComparisonsForTheNextToWaitFor() {
        group = new TestGroup(1, 2, 3, new TinyLimits(1500));
        for (int i = 0; i < 600; i++) {
            group.awaitEverywhere(writeOnlyTo(0), SOON);
        }
        group.lag = ofMillis(100);
        for (int breaks = 0; breaks < 3; breaks++) {
            group.nodes.subList(3, 6).forEach(it -> it.hearsOthers = false);
            turnTheLogsOver();
            group.nodes.forEach(it -> it.hearsOthers = true);
            group.loop.pass(ofSeconds(2));
        }
        // One comparison takes 30 s.
        group.loop.await(group.node(3).run().cover(group.node(0).run().vector(), ofSeconds(40)));
    }

    private void turnTheLogsOver() {
        for (int i = 0; i < 20; i++) {
            group.loop.await(group.write("site0", List.of(group.row("hot", 10))));
            group.loop.pass(ofMillis(50));
        }
    }

    @Test
    void aComparisonGoesOnWithAnotherSender() {
        group = new TestGroup(1, 2, 3, new TinyLimits(1500));
        group.isCut = true;
        for (int i = 0; i < 600; i++) {
            writeOnlyTo(0);
            group.loop.pass(ofMillis(50));
        }
        group.lag = ofMillis(100);
        group.isCut = false;
        LogVector all = group.node(0).run().vector();
        for (int restarts = 0; restarts < 30; restarts++) {
            group.loop.pass(ofSeconds(5));
            group.node(restarts % 3).kill();
            group.node(restarts % 3).start();
        }
        assertThat(group.node(3).run().vector().covers(all)).isTrue();
    }

    @Test
    void manySmallShardsShareTheRoundTripsOfTheirComparisons() {
        group = new TestGroup(1, 2, 1, new StoreLimits() {
            @Override
            public long logBytes() {
                return 1500;
            }
        });
        group.isCut = true;
        Row row = group.row("k", 10);
        List<Shard> shards = IntStream.range(2, 502).mapToObj(TestGroup::shard).toList();
        shards.forEach(it -> group.loop.await(group.node(0).run().write(it, List.of(row), true)));
        group.lag = ofMillis(100);
        group.isCut = false;
        group.loop.await(group.node(1).run().cover(group.node(0).run().vector(), ofSeconds(15)));
        assertThat(shards).allMatch(it -> group.node(1).has(it, row));
    }

    @Test
    void oldEntriesGoOnlyOnceEverySiteHasThem() {
        group = new TestGroup(1, 2, 3, new StoreLimits() {
            @Override
            public Duration logLasts() {
                return ofSeconds(16);
            }
        });
        group.nodes.subList(3, 6).forEach(it -> it.hearsOthers = false);
        writeOnlyTo(0);
        group.loop.pass(ofMinutes(1));
        assertThat(group.node(0).disk.column(Disk.Column.LOG)).isNotEmpty();
        group.nodes.forEach(it -> it.hearsOthers = true);
        group.loop.pass(ofSeconds(5));
        assertThat(group.node(0).disk.column(Disk.Column.LOG)).isEmpty();
        assertThat(group.node(3).disk.column(Disk.Column.LOG)).isNotEmpty();
        assertThat(group.events).doesNotContain(Event.SHARD_COMPARED);
    }

    @Test
    void theBackstopMendsAndReportsOnlyWhatNoLogHas() {
        group = new TestGroup(1, 2, 3, new StoreLimits() {
            @Override
            public Duration backstopEvery() {
                return ofMinutes(2);
            }

            @Override
            public int pageBytes() {
                return 100;
            }
        });
        group.loop.pass(ofMinutes(1));
        for (int i = 0; i < 40; i++) {
            writeOnlyTo(i % 6);
            group.loop.pass(ofMillis(200));
        }
        assertThat(group.events).doesNotContain(Event.REPLICAS_DIFFERED);

        List<Row> strays = group.rows("stray", 20, 10);
        group.loop.await(group.node(4).run().load(List.of(new Piece(SHARD, strays)), Optional.empty()));
        strays.forEach(it -> group.awaitEverywhere(it, ofMinutes(2)));
        assertThat(group.events).contains(Event.REPLICAS_DIFFERED).doesNotContain(Event.CORRUPT_ROW);

        Row rotten = new Row(Key.of("rotten"), 1, strays.get(0).cell());
        group.loop.await(group.node(4).run().load(List.of(new Piece(SHARD, List.of(rotten))), Optional.empty()));
        group.loop.pass(ofSeconds(30));
        assertThat(group.events).contains(Event.CORRUPT_ROW);
        assertThat(group.node(3).has(SHARD, rotten)).isFalse();

        Row sound = group.rows("flipped", 1, 10).get(0);
        byte[] cell = sound.cell().clone();
        cell[cell.length - 1] ^= 1;
        for (int i = 0; i < 6; i++) {
            Row held = i == 4 ? new Row(sound.key(), sound.micros(), cell) : sound;
            group.loop.await(group.node(i).run().load(List.of(new Piece(SHARD, List.of(held))), Optional.empty()));
        }
        ReplicaCalls.Read read = new ReplicaCalls.Read(SHARD, List.of(sound.key()), false);
        assertThat(group.node(4).ask(ReplicaCalls.READ, read).rows()).noneMatch(Row::isIntact);
        group.loop.pass(ofMinutes(2));
        assertThat(group.node(4).ask(ReplicaCalls.READ, read).rows()).containsExactly(sound);
    }

    @Test
    void aFollowerThatNeverCatchesUpStillComesToCoverThirdLogs() {
        group = new TestGroup(1, 2, 3, new TinyLimits(1 << 20));
        group.lag = ofMillis(200);
        group.node(1).kill();
        group.isCut = true;
        writeOnlyTo(2);
        group.loop.await(group.node(0).run().follow(group.node(2).self));
        group.node(2).kill();
        group.loop.await(group.node(0).run().write(SHARD, group.rows("first", 10, 300), true));
        group.isCut = false;
        CompletableFuture<Void> followed = group.node(3).run().follow(group.node(0).self);
        for (int second = 0; second < 10; second++) {
            group.loop.await(group.node(0).run().write(SHARD, group.rows("k" + second, 60, 300), true));
            group.loop.pass(SOON);
        }
        assertThat(followed).isCompleted();
        assertThat(group.node(3).run().vector().covers(group.node(0).run().vector()))
                .isFalse();
    }

    @Test
    void aMissedShardIsCopiedAtOnceForAClientAndBeforeARestartEnds() {
        group.node(2).kill();
        Shard shard = TestGroup.shard(2);
        group.loop.await(group.node(0).run().markFilled(shard, "t", Lineage.NONE));
        ReplicaCalls.Read read = new ReplicaCalls.Read(shard, List.of(Key.of("k")), false);
        assertThatThrownBy(() -> group.node(1).ask(ReplicaCalls.READ, read)).hasMessageContaining("not here");
        group.loop.pass(ofMillis(20));
        assertThat(group.node(1).ask(ReplicaCalls.READ, read).rows()).isEmpty();

        group.node(2).start();
        group.awaitVotes(SOON);
        assertThat(group.node(2).run().shard(shard).state()).isEqualTo(ShardState.FILLED);
    }

    @Test
    void aClientGetsAShardCopiedAtOnceThoughAPartOfItsFillHasJustArrived() {
        Shard shard = TestGroup.shard(2);
        group.loop.await(group.node(1).run().load(List.of(new Piece(shard, List.of())), Optional.empty()));
        group.loop.await(group.node(0).run().markFilled(shard, "t", Lineage.NONE));
        ReplicaCalls.Read read = new ReplicaCalls.Read(shard, List.of(Key.of("k")), false);
        assertThatThrownBy(() -> group.node(1).ask(ReplicaCalls.READ, read)).hasMessageContaining("not here");
        group.loop.pass(ofMillis(20));
        assertThat(group.node(1).ask(ReplicaCalls.READ, read).rows()).isEmpty();
    }

    @Test
    void aRestartWaitsForAMissedShardThoughTheFirstCallsAreLost() {
        group.node(2).kill();
        Shard shard = TestGroup.shard(2);
        group.nodes.subList(0, 2).forEach(it -> group.loop.await(it.run().markFilled(shard, "t", Lineage.NONE)));

        group.node(2).isSilent = true;
        group.node(2).start();
        group.loop.pass(ofSeconds(2));
        group.node(2).isSilent = false;

        group.loop.until(group.node(2)::votes, ofSeconds(10));
        assertThat(group.node(2).run().shard(shard).state()).isEqualTo(ShardState.FILLED);
    }

    @Test
    void aMissedFillIsCopiedWithinTheSiteAfterAGrace() {
        Shard shard = TestGroup.shard(2);
        Lineage lineage = Lineage.NONE.raise(SHARD.storage(), LogVector.of(1, 1));
        group.loop.await(group.node(0).run().markFilled(shard, "t", lineage));
        group.loop.pass(ofSeconds(3));
        assertThat(group.events).doesNotContain(Event.FILL_COPIED);
        group.loop.pass(ofSeconds(5));
        assertThat(group.nodes.subList(0, 3))
                .allMatch(it -> it.run().shard(shard).lineage().equals(lineage));
        assertThat(group.node(3).run().shard(shard).state()).isEqualTo(ShardState.UNFILLED);
    }
}
