package dev.decant.store.replica;

import static dev.decant.store.replica.TestGroup.SHARD;
import static dev.decant.store.replica.TestGroup.SOON;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.FileImages;
import dev.decant.store.replica.LocalReplica.Piece;
import dev.decant.store.replica.TestGroup.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SingleReplicaTest {
    private static final Optional<WorkPriority> PACED = Optional.of(WorkPriority.MOVE);

    private final TestGroup group = new TestGroup(1, 1, 1, new TinyLimits(1 << 20));
    private final TestLoop loop = group.loop;
    private final Node node = group.node(0);

    @AfterEach
    void nothingWasABug() {
        assertThat(group.bugs).isEmpty();
    }

    private ReplicaCalls.Found read(Shard shard, List<Row> rows, boolean headsOnly) {
        return node.ask(
                ReplicaCalls.READ,
                new ReplicaCalls.Read(shard, rows.stream().map(Row::key).toList(), headsOnly));
    }

    private List<Key> loggedBeyond(LogVector since) {
        List<Key> keys = new ArrayList<>();
        try (ReplicaSnapshot snapshot = loop.await(node.run().snapshot())) {
            for (Optional<LogVector> next = Optional.of(since); next.isPresent(); ) {
                ReplicaSnapshot.LoggedKeys page =
                        snapshot.loggedBeyond(SHARD, next.get(), 2).orElseThrow();
                keys.addAll(page.keys());
                next = page.next();
            }
        }
        return keys;
    }

    @Test
    void readsAndScansComeInPagesThatMissNothing() {
        List<Row> rows = new ArrayList<>(group.rows("small", 10, 5));
        rows.addAll(group.rows("large", 10, 400));
        rows.sort(Comparator.comparing(Row::key));
        loop.await(group.write("site0", rows));

        List<Row> scanned = new ArrayList<>();
        for (Optional<Key> next = Optional.of(Key.first(0)); next.isPresent(); ) {
            ReplicaCalls.Found page =
                    node.ask(ReplicaCalls.SCAN, new ReplicaCalls.Scan(SHARD, next.get(), HashRange.ALL.to(), 4, false));
            assertThat(page.rows()).hasSizeBetween(1, 4);
            scanned.addAll(page.rows());
            next = page.next();
        }
        assertThat(scanned).isEqualTo(rows);

        List<Row> read = new ArrayList<>();
        while (read.size() < rows.size()) {
            ReplicaCalls.Found page = read(SHARD, rows.subList(read.size(), rows.size()), false);
            read.addAll(page.rows());
            assertThat(page.next())
                    .isEqualTo(rows.stream().skip(read.size()).findFirst().map(Row::key));
        }
        assertThat(read).isEqualTo(rows);
    }

    @Test
    void theVersionOfALargeDocumentIsReadWithoutIt() {
        List<Row> large = List.of(group.row("k", 100_000));
        loop.await(group.write("site0", large));
        node.disk.rowBytesRead = 0;
        assertThat(read(SHARD, large, true).heads())
                .containsExactly(large.get(0).head());
        assertThat(node.disk.rowBytesRead).isLessThan(100);

        loop.await(group.write("site0", List.of(group.row("k", 1))));
        assertThat(node.disk.column(Disk.Column.ROWS)).hasSize(1);
    }

    @Test
    void aHotKeysWritesShareSyncsAndTheGreatestWins() {
        List<Row> rows = new ArrayList<>(
                Stream.generate(() -> group.row("hot", 5)).limit(200).toList());
        Row greatest = rows.get(199);
        Collections.shuffle(rows, loop.random);
        node.disk.syncs = 0;
        loop.await(Async.map(rows, it -> node.run().write(SHARD, List.of(it), true)));
        assertThat(node.disk.syncs).isLessThan(10);
        assertThat(read(SHARD, List.of(greatest), false).rows()).containsExactly(greatest);
    }

    @Test
    void onlyAFilledShardServesAndOnlyIntactRowsAreTaken() {
        List<Row> rows = group.rows("k", 1, 5);
        assertThatThrownBy(() -> read(TestGroup.shard(2), rows, false)).hasMessageContaining("not here");
        Row torn = new Row(rows.get(0).key(), 77, rows.get(0).cell());
        assertThatThrownBy(() -> loop.await(group.write("site0", List.of(torn))))
                .hasMessageContaining("checksum");
        loop.await(node.run().seal(SHARD));
        assertThatThrownBy(() -> read(SHARD, rows, false)).hasMessageContaining("not here");
        assertThatThrownBy(() -> loop.await(group.write("site0", rows))).hasMessageContaining("not here");
        assertThatThrownBy(() -> loop.await(node.run().markFilled(SHARD, "t", Lineage.NONE)))
                .hasMessageContaining("sealed");
    }

    @Test
    void aPurgeNeedsTheSealAndSparesOtherShards() {
        List<Row> rows = group.rows("k", 3, 100);
        loop.await(group.write("site0", rows));
        loop.await(node.run().write(TestGroup.shard(2), rows, false));
        assertThatThrownBy(() -> loop.await(node.run().purge(SHARD))).hasMessageContaining("not sealed");
        loop.await(node.run().seal(SHARD));
        loop.await(node.run().purge(SHARD));
        assertThat(node.disk.column(Disk.Column.ROWS)).hasSize(6);
        assertThat(node.run().shards()).extracting(ShardRecord::shard).containsExactly(TestGroup.shard(2));
    }

    @Test
    void aFillIsNotLoggedUntilAWriteMeetsIt() {
        List<Row> rows = group.rows("k", 8, 5);
        loop.await(node.run().load(List.of(new Piece(SHARD, rows)), PACED));
        assertThat(node.disk.ingests).isOne();
        assertThat(loggedBeyond(LogVector.EMPTY)).isEmpty();

        loop.await(group.write("site0", rows.subList(0, 5)));
        LogVector then = node.run().vector();
        loop.await(group.write("site0", rows));
        assertThat(loggedBeyond(then))
                .isEqualTo(rows.stream().skip(5).map(Row::key).toList());
        assertThat(loggedBeyond(LogVector.EMPTY)).hasSize(8);
    }

    @Test
    void aFileDoesNotLandAfterASeal() {
        node.disk.hold = new CompletableFuture<>();
        CompletableFuture<Void> loaded = node.run().load(List.of(new Piece(SHARD, group.rows("k", 8, 5))), PACED);
        loop.await(node.run().seal(SHARD).thenCompose(done -> node.run().purge(SHARD)));
        node.disk.hold.complete(null);
        loop.await(loaded);
        assertThat(node.disk.column(Disk.Column.ROWS)).isEmpty();
    }

    @Test
    void aParcelDoesNotLandAfterASeal() {
        node.disk.hold = new CompletableFuture<>();
        CompletableFuture<?> loaded =
                node.run().load(SHARD, parcelOf(node.run(), group.rows("k", 8, 5)), PACED, () -> {});
        loop.await(node.run().seal(SHARD).thenCompose(done -> node.run().purge(SHARD)));
        node.disk.hold.complete(null);
        loop.await(loaded);
        assertThat(node.disk.column(Disk.Column.ROWS)).isEmpty();
    }

    @Test
    void parcelsThatWaitShareAnIngestUnlessTheyOverlap() {
        List<Row> rows = group.rows("k", 24, 5).stream()
                .sorted(Comparator.comparing(Row::key))
                .toList();
        List<List<Row>> parts = IntStream.range(0, 12)
                .mapToObj(it -> rows.subList(2 * it, 2 * it + 2))
                .toList();
        node.disk.hold = new CompletableFuture<>();
        CompletableFuture<List<List<Row>>> loaded = Async.map(
                Stream.concat(parts.stream(), Stream.of(parts.get(7))).toList(),
                it -> node.run().load(SHARD, parcelOf(node.run(), it), PACED, () -> {}));
        loop.await(Async.sleep(node.disk.process, Duration.ofSeconds(1)));
        node.disk.hold.complete(null);

        assertThat(loop.await(loaded)).filteredOn(it -> !it.isEmpty()).containsExactly(parts.get(7));
        assertThat(node.disk.ingests).isBetween(1, 3);
        assertThat(rows).allMatch(it -> node.has(SHARD, it));
    }

    @Test
    void besideClientsParcelsThatComeOneByOneShareIngestsToo() {
        node.disk.syncTakes = Duration.ofMillis(5);
        List<Row> rows = group.rows("k", 40, 5).stream()
                .sorted(Comparator.comparing(Row::key))
                .toList();
        List<CompletableFuture<List<Row>>> loads = new ArrayList<>();
        for (int i = 0; i < rows.size(); i += 2) {
            read(SHARD, rows.subList(0, 1), true);
            loads.add(node.run().load(SHARD, parcelOf(node.run(), rows.subList(i, i + 2)), PACED, () -> {}));
            loop.pass(Duration.ofMillis(50));
        }

        assertThat(loop.await(Async.map(loads, it -> it))).allMatch(List::isEmpty);
        assertThat(node.disk.ingests).isBetween(2, 6);
        assertThat(rows).allMatch(it -> node.has(SHARD, it));
    }

    @Test
    void aGlanceTellsWhatTheWholeRowDoes() {
        Row claimed = group.row("claimed", 9);
        Row torn = new Row(Key.of("torn"), 77, claimed.cell());
        List<Row> rows = List.of(
                group.row("aé€𝄞", 5),
                group.row("apart", 400),
                Row.deletion(Key.of("gone"), claimed.version()),
                claimed.merge(Row.claiming(claimed.key(), claimed.micros() + 9)),
                group.row("expiring", 5).until(new Amendments.Deadline(1, 99)),
                group.row("amended", 5).until(new Amendments.Deadline(1, 99)).until(Amendments.Deadline.NONE),
                group.row("amended and apart", 400).until(new Amendments.Deadline(1, 99)),
                torn);
        loop.await(node.run().write(SHARD, rows, true));

        List<Row> seen = new ArrayList<>();
        loop.await(node.run().snapshot()).glance(SHARD, KeySpan.ALL, glance -> {
            Glance whole = new Glance.Whole(glance.row());
            assertThat(glance.bytes()).isEqualTo(whole.bytes());
            assertThat(glance.digest(1)).isEqualTo(whole.digest(1));
            assertThat(glance.isMarkerUpTo(Long.MAX_VALUE)).isEqualTo(whole.isMarkerUpTo(Long.MAX_VALUE));
            assertThat(glance.isIntact()).isEqualTo(!glance.key().equals(torn.key()));
            return seen.add(glance.row());
        });
        assertThat(seen).containsExactlyInAnyOrderElementsOf(rows);
    }

    @Test
    void aFileThatIsBuiltInPlaceHasTheEntriesOfOneBuiltFromRows() {
        Amendments.Deadline soon = new Amendments.Deadline(1, 99);
        List<Row> rows = Stream.of(5, 400)
                .flatMap(bytes -> Stream.of(
                        group.row("plain" + bytes, bytes),
                        group.row("expiring" + bytes, bytes).until(soon),
                        group.row("amended" + bytes, bytes).until(soon).until(Amendments.Deadline.NONE)))
                .toList();
        loop.await(node.run().write(SHARD, rows, true));

        FileImages images = node.run().images();
        try (Parcel.Builder inPlace = new Parcel.Builder(SHARD, () -> images.builder(false), new TinyLimits(0));
                Parcel.Builder fromRows = new Parcel.Builder(SHARD, () -> images.builder(false), new TinyLimits(0))) {
            loop.await(node.run().snapshot()).glance(SHARD, KeySpan.ALL, glance -> {
                fromRows.add(new Glance.Whole(glance.row()));
                inPlace.add(glance);
                return true;
            });
            Parcel built = inPlace.finish(KeySpan.of(SHARD.range()));
            Parcel expected = fromRows.finish(built.span());

            assertThat(built.images()).allMatch(it -> it.bytes() > 0);
            assertThat(built.images().stream().map(it -> it.parts(1 << 20).get(0)))
                    .containsExactlyElementsOf(expected.images().stream()
                            .map(it -> it.parts(1 << 20).get(0))
                            .toList());
            assertThat(built.sum()).isEqualTo(expected.sum());
            assertThat(built.unpack(images)).containsExactlyInAnyOrderElementsOf(rows);
        }
    }

    @Test
    void smallTablesShareAFileAndAnUrgentCopyPassesAHold() {
        node.disk.hold = new CompletableFuture<>();
        List<Piece> pieces = IntStream.range(2, 32)
                .mapToObj(it -> new Piece(TestGroup.shard(it), group.rows("k", 1, 5)))
                .toList();
        CompletableFuture<?> loaded = Async.map(pieces, it -> node.run().load(List.of(it), PACED));
        loop.await(node.run().load(List.of(new Piece(SHARD, group.rows("k", 1, 5))), Optional.empty()));
        assertThat(node.disk.column(Disk.Column.ROWS)).hasSize(1);
        node.disk.hold.complete(null);
        loop.await(loaded);
        assertThat(node.disk.ingests).isOne();
        assertThat(node.run().shards()).hasSize(31);
        assertThat(pieces).allMatch(it -> node.has(it.shard(), it.rows().get(0)));
    }

    @Property(seed = "1", tries = 300)
    void atNoMomentDoesALoadOrAWriteHideANewerRow(@ForAll long seed) {
        race(seed, 0);
    }

    @Property(seed = "1", tries = 300)
    void norDoesAParcel(@ForAll long seed, @ForAll int parcels) {
        race(seed, parcels);
    }

    private static Parcel parcelOf(LocalReplica run, List<Row> rows) {
        NavigableMap<Key, Row> sorted = new TreeMap<>();
        rows.forEach(it -> sorted.merge(it.key(), it, Row::merge));
        try (Parcel.Builder parcel =
                new Parcel.Builder(SHARD, () -> run.images().builder(false), new TinyLimits(0))) {
            sorted.values().forEach(it -> parcel.add(new Glance.Whole(it)));
            return parcel.finish(new KeySpan(sorted.firstKey(), KeySpan.ALL.cutAfter(sorted.lastKey())));
        }
    }

    /** @param parcels a bit for each call */
    private static void race(long seed, int parcels) {
        TestGroup racing = new TestGroup(seed, 1, 1, new TinyLimits(1 << 20));
        Random random = racing.loop.random;
        LocalReplica run = racing.node(0).run();
        List<Row> stored = new ArrayList<>();
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            boolean isLoad = random.nextBoolean();
            boolean asParcel = (parcels >> i & 1) == 1;
            Optional<WorkPriority> pace = random.nextBoolean() ? PACED : Optional.empty();
            List<Row> rows = Stream.generate(() -> racing.row("k" + random.nextInt(25), random.nextInt(90)))
                    .limit(isLoad ? 6 : 2)
                    .toList();
            calls.add(Async.sleep(
                            racing.node(0).disk.process, racing.loop.moment().multipliedBy(8))
                    .thenCompose(due -> isLoad
                            ? asParcel
                                    ? run.load(SHARD, parcelOf(run, rows), pace, () -> {})
                                            .thenAccept(merged -> {})
                                    : run.load(List.of(new Piece(SHARD, rows)), pace)
                            : run.write(SHARD, rows, true))
                    .thenRun(() -> stored.addAll(rows)));
        }
        CompletableFuture<Void> all = Futures.all(calls);
        racing.loop.until(
                () -> {
                    assertThat(stored).allMatch(it -> racing.node(0).has(SHARD, it));
                    return all.isDone();
                },
                SOON);
        all.join();
        ReplicaSnapshot end = racing.loop.await(run.snapshot());
        assertThat(stored).allMatch(it -> end.get(SHARD, it.key()).orElseThrow().isIntact());
    }

    @Test
    void aRestartFindsAllThatWasSynced() {
        loop.await(group.write("site0", group.rows("k", 3, 5)));
        loop.await(node.run().markFilled(SHARD, "t", Lineage.NONE.raise("earlier", LogVector.of(1, 2))));
        LocalReplica before = node.run();
        node.kill();
        node.start();
        group.awaitVotes(SOON);
        assertThat(node.run().voice().term()).isEqualTo(before.voice().term());
        assertThat(node.run().shards()).isEqualTo(before.shards());
        assertThat(node.run().lastLogged(SHARD))
                .isEqualTo(before.vector())
                .isEqualTo(node.run().vector());
    }

    @Test
    void aFullDiskServesReadsAndRecovers() {
        List<Row> rows = group.rows("k", 1, 5);
        loop.await(group.write("site0", rows));
        node.disk.freeBytes = 0;
        assertThatThrownBy(() -> loop.await(group.write("site0", group.rows("k", 1, 5))))
                .hasMessageContaining("disk is full");
        assertThat(read(SHARD, rows, false).rows()).isEqualTo(rows);
        node.disk.freeBytes = node.disk.bytes / 25;
        loop.await(group.write("site0", group.rows("k", 1, 5)));
    }

    @Test
    void aLargeDiskKeepsThreePercent() {
        node.disk.freeBytes = node.disk.bytes / 34;

        assertThatThrownBy(() -> loop.await(group.write("site0", group.rows("k", 1, 5))))
                .hasMessageContaining("disk is full");
    }

    @Test
    void aSmallDiskKeepsRoomForACompactionThatIsSlowToStop() {
        node.disk.bytes = 400 << 20;
        node.disk.freeBytes = 80 << 20;

        assertThatThrownBy(() -> loop.await(group.write("site0", group.rows("k", 1, 5))))
                .hasMessageContaining("disk is full");
    }

    @Test
    void theOnlyCopyIsNeverSetAside() {
        List<Row> rows = group.rows("k", 1, 5);
        loop.await(group.write("site0", rows));
        for (DiskFailure.Kind kind : DiskFailure.Kind.values()) {
            node.disk.fault = Optional.of(kind);
            assertThatThrownBy(() -> loop.await(group.write("site0", group.rows("k", 1, 5))))
                    .hasCauseInstanceOf(Unavailable.class);
            loop.pass(ofSeconds(30));
            assertThat(node.replica.waitingFor()).contains("a test's fault");
            node.disk.fault = Optional.empty();
            group.awaitVotes(ofSeconds(5));
            assertThat(read(SHARD, rows, false).rows()).isEqualTo(rows);
        }
    }

    @Test
    void aChangeThatMeetsABugIsNotSyncedInPart() {
        Row old = group.row("old", 5);
        loop.await(group.write("site0", List.of(old)));
        Row first = group.row("first", 5);
        // Its head is missing, so the action throws once it has forgotten the row before.
        List<RowHead> heads = new ArrayList<>(List.of(old.head(), first.head()));
        node.disk.syncTakes = SOON;
        CompletableFuture<Void> before = node.run().write(SHARD, List.of(first), true);
        loop.pass(SOON.dividedBy(2));
        CompletableFuture<Void> forgotten = node.run().forget(SHARD, heads);
        heads.set(1, null);

        loop.await(before);
        assertThatThrownBy(() -> loop.await(forgotten));
        assertThat(node.has(SHARD, old)).isTrue();
        assertThat(group.bugs).singleElement().asString().contains("NullPointerException");
        group.bugs.clear();
    }
}
