package dev.decant.lab.store;

import static dev.decant.lab.store.Samples.storage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.bulk.BulkNode;
import dev.decant.bulk.BulkNode.ChangePage;
import dev.decant.bulk.BulkNode.Load;
import dev.decant.bulk.BulkNode.Stamp;
import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.bulk.LoggedChange;
import dev.decant.bulk.RangeOwnership;
import dev.decant.bulk.ShardOwners;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.bulk.wire.RpcClient;
import dev.decant.bulk.wire.RpcCredentials;
import dev.decant.cassandra.RingConfig;
import dev.decant.cassandra.Schema;
import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.mover.capacity.StorageSizer;
import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.BulkTransfer;
import dev.decant.protocol.port.BulkTransfer.Chunk;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.CorruptRow;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestInstance.Lifecycle;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the bulk port does to each replica, on a ring of four, where no node holds every shard. */
@Timeout(300)
class BulkOnNodesIT {
    private static final int DOCUMENT_BYTES = 4_000;
    private static final long ALL_AT_ONCE = 1L << 30;

    private static RealStore store;
    private static RingConfig ring;
    private static RpcClient dialer;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        store = new RealStore(dir, 1, 4);
        ring = store.config(0).rings().values().iterator().next();
        dialer = new RpcClient(new RpcCredentials(ring.bulk().secret(), Optional.empty()), () -> {});
    }

    @AfterAll
    static void stop() {
        dialer.close();
        store.close();
    }

    @Test
    void aLargeTableIsSplitOntoEveryReplicaAndItsSpaceComesBackAfterAPurge() {
        List<Row> rows = incompressible(5_000);
        Storage from = filled("hot", 4, rows);
        Storage to = storage("cold", 64);
        long before = usedBytes();

        load(from, to);

        assertThat(Samples.scan(store, 0, to)).isEqualTo(rows);
        assertThat(doubts(from, to)).isEmpty();
        until(() -> copiesOfRows(to) == 3L * rows.size());
        assertThat(usedBytes() - before).isGreaterThan(2L * rows.size() * DOCUMENT_BYTES);

        purge(to);
        until(() -> usedBytes() - before < 1 << 20);
    }

    @Test
    void givingSpaceBackSparesTheRowsThatShareAFileAndThoseThatNoPurgeHides() {
        List<Row> rows = incompressible(500);
        Storage purged = filled("cold", 8, rows);
        Storage neighbour = filled("cold", 8, rows);
        ring.bulkAddresses().forEach(node -> node(node).quiesce("decant_cold"));
        long before = usedBytes();

        store.callUntilAnswered(0, ports -> ports.rows().purge(purged, 2));

        until(() -> before - usedBytes() > 2.5 * rows.size() * DOCUMENT_BYTES);
        assertThat(copiesOfRows(neighbour)).isEqualTo(3L * rows.size());
    }

    @Test
    void aSmallTableLeavesNoFileAndIsLoggedShardByShard() {
        List<Row> rows = Samples.rows(300, 1);
        Storage from = filled("hot", 4, rows);
        Storage to = storage("cold", 8);
        RpcAddress replica = layout(ref(to)).at(0).holders().replicas().get(0);
        ring.bulkAddresses().forEach(node -> node(node).quiesce("decant_cold"));
        long before = usedBytes();
        Mark mark = node(replica).mark("decant_cold");

        load(from, to);

        assertThat(copiesOfRows(to)).isEqualTo(3L * rows.size());
        assertThat(usedBytes()).isLessThanOrEqualTo(before);
        assertThat(node(replica)
                        .changes("decant_cold", to.id(), mark, 5_000)
                        .get(0)
                        .changes())
                .hasSizeBetween(1, to.shards())
                .allMatch(
                        change -> change.equals(LoggedChange.of(to.id(), change.shard(), change.range(), Source.FILE)));
    }

    /** The mark would be unknown if the node had taken its disk for damaged, and mended a loss from the others. */
    @Test
    void aNodeThatIsKilledWhileItSplitsOrDeletesFilesLosesNoRowAndBringsNoneBack() {
        List<Row> rows = incompressible(5_000);
        List<Storage> kept = List.of(filled("cold", 16, rows), filled("cold", 16, rows));
        RpcAddress victim = ring.bulkAddresses().get(0);
        Mark mark = node(victim).mark("decant_cold");
        killFirstNodeAmidACompaction("ADD:");

        Storage purged = storage("cold", 64);
        for (int part = 0; part < 8; part++) {
            HashRange range = HashRange.slice(part, 8);
            store.callUntilAnswered(0, ports -> ports.bulk().load(kept.get(0), purged, range, ALL_AT_ONCE));
        }
        purge(purged);
        killFirstNodeAmidACompaction("REMOVE:");

        ring.bulkAddresses().forEach(node -> node(node).quiesce("decant_cold"));
        assertThat(kept).allMatch(storage -> copiesOfRows(storage) == 3L * rows.size());
        assertThat(copiesOfRows(purged)).isZero();
        assertThat(footprint(purged).bytes()).isZero();
        assertThat(node(victim).changes("decant_cold", purged.id(), mark, 1)).isNotEmpty();
    }

    /** Has it flush {@code cold}, and restarts it once a compaction's log has such a record, or else once it is idle. */
    private static void killFirstNodeAmidACompaction(String record) {
        ClusterProcess member = store.nodes(0).get(0);
        Path keyspace = new DataFolderFaults(member).path().resolve("data/decant_cold");
        File table = DataFolderFaults.list(keyspace).get(0).toFile();
        CompletableFuture<Void> idle = CompletableFuture.runAsync(
                () -> node(ring.bulkAddresses().get(0)).quiesce("decant_cold"));
        while (!idle.isDone()
                && Stream.of(table.listFiles((folder, name) -> name.contains("_txn_compaction_")))
                        .noneMatch(log -> contains(log, record))) {
            Thread.onSpinWait();
        }
        store.cluster.kill(member.name());
        store.cluster.start(member.name());
        store.cluster.awaitReady(member.name());
    }

    private static boolean contains(File log, String record) {
        try {
            return Files.readString(log.toPath()).contains(record);
        } catch (IOException deleted) {
            return false;
        }
    }

    /** One table goes through the memtables, and one in files. */
    @ParameterizedTest
    @ValueSource(ints = {300, 2_000})
    void aPausedNodeStallsNothingAndGetsItsRowsOnceItWakes(int count) {
        List<Row> rows = count == 300 ? Samples.rows(count, 1) : incompressible(count);
        Storage from = filled("hot", 16, rows);
        Storage to = storage("hot", 8);
        ClusterProcess paused = store.nodes(0).get(1);

        store.cluster.pause(paused.name());
        try {
            load(from, to);
            assertThat(doubts(from, to)).isEmpty();
        } finally {
            store.cluster.resume(paused.name());
        }

        until(() -> copiesOfRows(to) == 3L * rows.size());
    }

    @Test
    void rowsOnTwoSourceReplicasMustBeOnTwoTargetReplicasWhicheverOnesLag() {
        List<Row> rows = Samples.rows(50, 1);
        Storage origin = filled("hot", 1, rows);
        for (int lagging = 0; lagging < 3; lagging++) {
            Storage from = storage("hot", 1);
            Storage to = storage("hot", 1);
            loadOnto(origin, from, lagging + 1);
            loadOnto(origin, from, lagging + 2);

            loadOnto(origin, to, lagging + 1);
            List<HashRange> doubts = doubts(from, to);
            assertThat(rows)
                    .allMatch(row ->
                            doubts.stream().anyMatch(it -> it.contains(row.key().hash())));

            loadOnto(origin, to, lagging + 2);
            until(() -> doubts(from, to).isEmpty());
        }
    }

    @Test
    void whatChangesAfterALoadIsFoundThoughItsDigestsAreRecalled() {
        List<Row> rows = incompressible(5_000);
        Storage from = filled("hot", 2, rows);
        Storage to = storage("hot", 8);
        load(from, to);
        Row onlyInSource = Row.deletion(rows.get(7).key(), new Version(2, 0));
        Row onlyInTarget = Samples.row("planted", 1, 1);
        store.callUntilAnswered(0, ports -> ports.rows().write(from, List.of(onlyInSource)));
        store.callUntilAnswered(0, ports -> ports.rows().write(to, List.of(onlyInTarget)));
        HashRange bucket = new HashRange(0, rows.get(5).key().hash());
        List<RpcAddress> replicas = layout(ref(to)).at(0).holders().replicas();

        assertThat(node(replicas.get(0)).recall(ref(to), List.of(bucket)))
                .containsExactly(node(replicas.get(1)).digest(ref(to), List.of(bucket)));
        assertThat(doubts(from, to).stream().map(HashRange::from))
                .containsExactlyInAnyOrder(
                        onlyInSource.key().hash(), onlyInTarget.key().hash());
    }

    @Test
    void aDamagedRowIsNeitherLoadedNorPassedInTheTarget() {
        Row good = Samples.row("damaged", 1, 1);
        byte[] cell = good.cell().clone();
        cell[cell.length - 1]++;
        Storage intact = filled("hot", 1, List.of(good));
        Storage damaged = filled("hot", 1, List.of(new Row(good.key(), good.micros(), cell)));

        assertThatThrownBy(() -> store.call(
                        0, ports -> ports.bulk().load(damaged, storage("hot", 1), HashRange.ALL, ALL_AT_ONCE)))
                .hasCauseInstanceOf(CorruptRow.class)
                .hasMessageContaining("\"damaged\"");
        assertThatThrownBy(() ->
                        store.call(0, ports -> ports.bulk().compare(intact, damaged, HashRange.ALL, ALL_AT_ONCE)))
                .hasCauseInstanceOf(CorruptRow.class)
                .hasMessageContaining(damaged.id());
    }

    @Test
    void aNodeSaysNothingOfAShardThatItDoesNotHold() {
        StorageRef ref = ref(storage("hot", 1));
        List<RpcAddress> others = new ArrayList<>(ring.bulkAddresses());
        others.removeAll(layout(ref).at(0).holders().replicas());

        assertThat(others).hasSize(1);
        assertThatThrownBy(() -> node(others.get(0)).digest(ref, List.of(HashRange.ALL)))
                .hasMessageContaining("not a replica");
        assertThatThrownBy(() -> node(others.get(0)).get(List.of(new BulkNode.RowRef(ref, Key.of("key"), 2))))
                .hasMessageContaining("not one of a quorum");
    }

    @Test
    void aReplicaGivesSmallRowsToACallerWhoseQuorumIsLargeEnough() {
        StorageRef ref = ref(storage("hot", 1));
        Row small = Row.document(Key.of("small"), new Version(5, 1), new byte[10]);
        Row large = Row.document(Key.of("large"), new Version(5, 1), new byte[BulkNode.LocalRow.MAX_BYTES]);
        store.callUntilAnswered(0, ports -> ports.rows().write(ref.storage(), List.of(small, large)));
        BulkNode replica = node(layout(ref).at(0).holders().replicas().get(0));
        List<BulkNode.RowRef> keys = Stream.of(small.key(), large.key(), Key.of("absent"))
                .map(key -> new BulkNode.RowRef(ref, key, 2))
                .toList();
        until(() -> replica.get(keys).get(1).isWithheld());

        List<BulkNode.LocalRow> found = replica.get(keys);
        assertThat(found.get(0).row(small.key())).contains(small);
        assertThat(found.get(2).row(Key.of("absent"))).isEmpty();
        assertThat(found).extracting(BulkNode.LocalRow::isWithheld).containsExactly(false, true, false);
        assertThatThrownBy(() -> replica.get(List.of(new BulkNode.RowRef(ref, small.key(), 1))))
                .hasMessageContaining("not one of a quorum");
    }

    @Test
    void aNodeThatHoldsNeitherStorageCanBuildTheFile() {
        List<Row> rows = incompressible(500);
        Storage from = filled("hot", 1, rows);
        ShardOwners holders = layout(ref(from)).at(0).holders();
        Storage to = Stream.generate(() -> storage("cold", 1))
                .filter(it -> layout(ref(it)).at(0).holders().equals(holders))
                .findFirst()
                .orElseThrow();
        List<RpcAddress> others = new ArrayList<>(ring.bulkAddresses());
        others.removeAll(holders.replicas());

        node(others.get(0)).load(new Load(ref(from), layout(ref(from)), ref(to), List.of(HashRange.ALL), holders, 0));

        assertThat(Samples.scan(store, 0, to)).isEqualTo(rows);
        until(() -> copiesOfRows(to) == 3L * rows.size());
    }

    @Test
    void aLoadThatWouldFillTheDiskIsRefused() {
        StorageRef from = ref(storage("hot", 1));
        StorageRef to = ref(storage("hot", 1));
        ShardOwners holders = layout(to).at(0).holders();
        Load petabyte = new Load(from, layout(from), to, List.of(HashRange.ALL), holders, 1L << 50);

        assertThatThrownBy(() -> node(holders.replicas().get(0)).load(petabyte))
                .isInstanceOf(Unavailable.class)
                .hasMessageContaining("its disk is nearly full");
    }

    @Test
    void theFirstRowsOfATableMisleadNeitherItsSizeNorItsLoads() {
        Storage from = filled("hot", 1, behindMarkers(incompressible(5_000)));
        long bytes = 5_000L * DOCUMENT_BYTES;
        assertThat(size(from)).as("partly in memory").isCloseTo(bytes, withinPercentage(5));

        ring.bulkAddresses().forEach(node -> node(node).quiesce("decant_hot"));
        assertThat(size(from)).as("in files").isCloseTo(bytes, withinPercentage(5));
        Chunk first = store.call(0, ports -> ports.bulk().load(from, storage("hot", 1), HashRange.ALL, bytes / 10));
        assertThat(first.bytes()).isLessThan(bytes / 3);
    }

    @Test
    void aLargeStorageShowsItsNewestRowAndNoneOfAnother() {
        long nextYear = Instant.now().plus(Duration.ofDays(365)).toEpochMilli() * 1000;
        ring.bulkAddresses().forEach(node -> node(node).quiesce("decant_hot"));
        Storage small = filled("hot", 64, Samples.rows(500, nextYear));
        Storage large = filled("hot", 1, incompressible(5_000));
        ring.bulkAddresses().forEach(node -> node(node).quiesce("decant_hot"));
        assertThat(footprint(large).newestMicros()).isEqualTo(1);

        store.callUntilAnswered(0, ports -> ports.rows().write(large, Samples.rows(1, nextYear)));
        ring.bulkAddresses().forEach(node -> node(node).quiesce("decant_hot"));

        assertThat(footprint(large).newestMicros()).isEqualTo(nextYear);
        assertThat(footprint(small).newestMicros()).isZero();
    }

    /** The room that a node leaves is more than 160 MiB, and less than 200, on this disk. */
    @Nested
    @TestInstance(Lifecycle.PER_CLASS)
    class WithOneSmallDisk {
        private static final long MIB = 1 << 20;
        private static final int ROWS = 25_000;

        private ClusterProcess member;
        private RpcAddress small;
        private DataFolderFaults disk;
        private Storage from;

        @BeforeAll
        void mount() {
            assumeTrue(
                    DataFolderFaults.canMount(store.cluster.dir().resolve("probe")), "only root can make a small disk");
            from = filled("hot", 1, behindMarkers(incompressible(ROWS)));
            ring.bulkAddresses().forEach(node -> node(node).quiesce("decant_hot"));
            member = store.nodes(0).get(0);
            small = ring.bulkAddresses().get(0);
            disk = new DataFolderFaults(member);
            store.cluster.kill(member.name());
            disk.mount();
            store.cluster.start(member.name());
            store.cluster.awaitReady(member.name());
        }

        @AfterEach
        void theNodeIncarnations() {
            disk.makeRoom();
            assertThat(store.cluster.isRunning(member.name())).isTrue();
        }

        @AfterAll
        void unmount() {
            if (disk != null) {
                DataFolderFaults.unmount(disk.path());
            }
        }

        @Test
        void aLoadThatOutgrowsItsEstimateStopsBeforeTheDiskIsFull() {
            Storage to = onTheSmallDisk();
            ShardOwners alone = new ShardOwners(List.of(small), 1, List.of());
            Load load = new Load(ref(from), layout(ref(from)), ref(to), List.of(HashRange.ALL), alone, 0);
            disk.leaveFree(200 * MIB);

            assertThatThrownBy(() -> node(small).load(load)).hasMessageContaining("nearly full");
        }

        @Test
        void aCopyWaitsForAFullReplicaThoughAQuorumHasRoom() {
            Storage to = onTheSmallDisk();
            // Or the wait below could end on the gossip of an earlier test, with the news of its end still on the way.
            for (RpcAddress replica : ring.bulkAddresses()) {
                until(() -> node(replica).lackOfRoom(ref(to), HashRange.ALL, 1).isEmpty());
            }
            disk.leaveFree(100 * MIB);
            for (RpcAddress replica : ring.bulkAddresses()) {
                until(() -> !node(replica).lackOfRoom(ref(to), HashRange.ALL, 1).isEmpty());
            }

            assertThatThrownBy(() -> store.call(0, ports -> ports.bulk().requireRoom(to, HashRange.ALL, 1)))
                    .hasMessageContaining("disk space on storage node " + small.host());
            for (RpcAddress replica : layout(ref(to)).at(0).holders().replicas()) {
                ShardOwners holders = layout(ref(to)).at(0).holders();
                Load load =
                        new Load(ref(from), layout(ref(from)), ref(to), List.of(HashRange.slice(0, 64)), holders, MIB);
                assertThatThrownBy(() -> node(replica).load(load)).hasMessageContaining("nearly full");
            }

            disk.makeRoom();
            store.callUntilAnswered(0, ports -> ports.bulk().load(from, to, HashRange.slice(0, 64), MIB));
        }

        @Test
        void aFileOfPurgedRowsIsDeletedWithNoRoomToSpare() {
            Storage to = onTheSmallDisk();
            load(from, to);
            until(() -> copiesOfRows(to) == copiesOfRows(from));
            disk.leaveFree(40 * MIB);

            purge(to);
            until(() -> disk.free() > 100 * MIB);
        }

        @Test
        void aRewriteNeedsRoomOnlyForTheRowsThatStay() {
            List<Row> rows = incompressible(ROWS / 2);
            Storage purged = filled(onTheSmallDisk(), rows);
            Storage neighbour = filled(onTheSmallDisk(), rows.subList(0, 100));
            node(small).quiesce("decant_cold");
            disk.leaveFree(60 * MIB);

            purge(purged);
            until(() -> disk.free() > 90 * MIB);
            assertThat(copiesOfRows(neighbour)).isEqualTo(300);
        }

        private Storage onTheSmallDisk() {
            return Stream.generate(() -> storage("cold", 1))
                    .filter(it -> layout(ref(it)).at(0).holders().replicas().contains(small))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static void purge(Storage storage) {
        store.callUntilAnswered(0, ports -> ports.rows().purge(storage, 2));
    }

    private static BulkTransfer.Footprint footprint(Storage storage) {
        return store.call(0, ports -> ports.bulk().footprint(storage));
    }

    private static long size(Storage storage) {
        return store.call(0, ports -> new StorageSizer(ports, new Limits() {}, null).size(storage));
    }

    /** With a hundred deletion markers in place of the first rows. */
    private static List<Row> behindMarkers(List<Row> rows) {
        return Stream.concat(
                        rows.stream().limit(100).map(row -> Row.deletion(row.key(), new Version(1, 0))),
                        rows.stream().skip(100))
                .toList();
    }

    /** The contract itself, on each replica. For a longer run: {@code -Drounds=400}. */
    @Test
    @Timeout(1800)
    void whatAReplicaNewlyShowsIsInItsLogAmidWritesLoadsFlushesAndKills() throws Exception {
        Storage storage = storage("hot", 1);
        Storage origin = storage("hot", 1);
        StorageRef ref = ref(storage);
        RpcAddress replica = layout(ref).at(0).holders().replicas().get(0);
        ClusterProcess member = store.nodes(0).stream()
                .filter(node -> node.address().equals(replica.host()))
                .findAny()
                .orElseThrow();
        AtomicLong clock = new AtomicLong();
        Supplier<List<Row>> next = () -> {
            long micros = clock.incrementAndGet();
            return List.of(Samples.row("key-" + micros % 5_000, micros, 1));
        };
        Runnable write = () -> store.callUntilAnswered(0, ports -> ports.rows().write(storage, next.get()));
        // One new row in each load, so that its span hides no missing write.
        Supplier<HashRange> newRow = () -> {
            List<Row> row = next.get();
            store.callUntilAnswered(0, ports -> ports.rows().write(origin, row));
            return new HashRange(row.get(0).key().hash(), row.get(0).key().hash() + 1);
        };
        Runnable loadSmall = () -> {
            HashRange range = newRow.get();
            store.callUntilAnswered(0, ports -> ports.bulk().load(origin, storage, range, ALL_AT_ONCE));
        };
        RangeOwnership sources = layout(ref(origin));
        ShardOwners targets = layout(ref).at(0).holders();
        Runnable loadFile = () -> {
            Load load = new Load(ref(origin), sources, ref, List.of(newRow.get()), targets, 0);
            RpcAddress builder = targets.replicas().get((int) (clock.get() % 3));
            until(() -> node(builder).load(load).rows() >= 0);
        };
        Runnable flush = () -> {
            until(() -> {
                node(replica).quiesce(ref.keyspace());
                return true;
            });
            LockSupport.parkNanos(Duration.ofMillis(500).toNanos());
        };
        AtomicBoolean stop = new AtomicBoolean();
        List<CompletableFuture<Void>> traffic = Stream.of(write, write, write, write, loadSmall, loadFile, flush)
                .map(step -> CompletableFuture.runAsync(
                        () -> {
                            while (!stop.get()) {
                                step.run();
                            }
                        },
                        task -> new Thread(task).start()))
                .toList();
        int checked = 0;
        try {
            for (int round = 1; round <= Integer.getInteger("rounds", 40); round++) {
                Mark mark = node(replica).mark(ref.keyspace());
                Set<Stamp> before = shown(replica, ref);
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
                if (round % 20 == 0) {
                    store.cluster.kill(member.name());
                    store.cluster.start(member.name());
                    store.cluster.awaitReady(member.name());
                }
                Set<Stamp> fresh = shown(replica, ref);
                fresh.removeAll(before);
                List<HashRange> logged = logged(replica, ref, mark);
                assertThat(fresh)
                        .allMatch(stamp -> logged.stream()
                                .anyMatch(range -> range.contains(stamp.key().hash())));
                checked += fresh.size();
            }
        } finally {
            stop.set(true);
            traffic.forEach(CompletableFuture::join);
        }
        assertThat(checked).isPositive();
        assertThat(logged(replica, ref, Mark.BEGINNING)).isNotEmpty();
    }

    private static Set<Stamp> shown(RpcAddress replica, StorageRef ref) {
        return new HashSet<>(node(replica).listRows(ref, List.of(HashRange.ALL)).get(0));
    }

    private static List<HashRange> logged(RpcAddress replica, StorageRef ref, Mark from) {
        List<HashRange> ranges = new ArrayList<>();
        for (ChangePage page = new ChangePage(List.of(), from, 1); page.unread() > 0; ) {
            List<ChangePage> known =
                    node(replica).changes(ref.keyspace(), ref.storage().id(), page.next(), 5_000);
            assertThat(known).as("the mark is known").isNotEmpty();
            page = known.get(0);
            page.changes().forEach(change -> ranges.add(change.range()));
        }
        return ranges;
    }

    /** With a deletion marker among them, in key order. */
    private static List<Row> incompressible(int count) {
        Random random = new Random(count);
        List<Row> rows = new ArrayList<>(List.of(Row.deletion(Key.of("deleted"), new Version(1, 0))));
        for (int n = 0; n < count; n++) {
            byte[] document = new byte[DOCUMENT_BYTES];
            random.nextBytes(document);
            rows.add(Row.document(Key.of("key-" + n), new Version(1, n), document));
        }
        return Samples.sorted(rows);
    }

    /** Written until all three replicas have it, since a load reads any one of them. */
    private static Storage filled(String placement, int shards, List<Row> rows) {
        return filled(storage(placement, shards), rows);
    }

    private static Storage filled(Storage storage, List<Row> rows) {
        for (int from = 0; from < rows.size(); from += 250) {
            List<Row> some = rows.subList(from, Math.min(rows.size(), from + 250));
            store.callUntilAnswered(0, ports -> ports.rows().write(storage, some));
        }
        until(() -> copiesOfRows(storage) == 3L * rows.size());
        return storage;
    }

    private static void load(Storage from, Storage to) {
        whole((bulk, range) -> bulk.load(from, to, range, ALL_AT_ONCE));
    }

    /** Onto just one of the replicas of a storage of one shard. */
    private static void loadOnto(Storage from, Storage to, int replica) {
        RpcAddress only = layout(ref(to)).at(0).holders().replicas().get(replica % 3);
        ShardOwners alone = new ShardOwners(List.of(only), 1, List.of());
        node(only).load(new Load(ref(from), layout(ref(from)), ref(to), List.of(HashRange.ALL), alone, 0));
    }

    private static List<HashRange> doubts(Storage from, Storage to) {
        return whole((bulk, range) -> bulk.compare(from, to, range, ALL_AT_ONCE));
    }

    private static List<HashRange> whole(BiFunction<BulkTransfer, HashRange, CompletableFuture<Chunk>> step) {
        List<HashRange> doubts = new ArrayList<>();
        for (HashRange rest = HashRange.ALL; !rest.isEmpty(); ) {
            HashRange range = rest;
            Chunk chunk = store.callUntilAnswered(0, ports -> step.apply(ports.bulk(), range));
            doubts.addAll(chunk.doubts());
            rest = range.startingAt(chunk.end());
        }
        return doubts;
    }

    /** Counted on each replica by itself. */
    private static long copiesOfRows(Storage storage) {
        long copies = 0;
        for (RangeOwnership.Run run : layout(ref(storage)).runs()) {
            for (RpcAddress replica : run.holders().replicas()) {
                for (HashRange rest = run.range(); !rest.isEmpty(); ) {
                    BulkNode.Sample some = node(replica).sample(ref(storage), rest);
                    copies += some.tally().rows();
                    rest = rest.startingAt(some.end());
                }
            }
        }
        return copies;
    }

    private static long usedBytes() {
        return ring.bulkAddresses().stream()
                .mapToLong(node -> node(node).disk("decant_cold").usedBytes())
                .sum();
    }

    /** The class's timeout ends the wait. A node that has just woken may fail a call. */
    private static void until(BooleanSupplier condition) {
        while (!holds(condition)) {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
        }
    }

    private static boolean holds(BooleanSupplier condition) {
        try {
            return condition.getAsBoolean();
        } catch (Unavailable notYet) {
            return false;
        }
    }

    private static RangeOwnership layout(StorageRef ref) {
        return node(ring.bulkAddresses().get(0)).locate(ref, HashRange.ALL);
    }

    private static StorageRef ref(Storage storage) {
        return new StorageRef(Schema.keyspaceOf(storage.placement()), storage);
    }

    private static BulkNode node(RpcAddress address) {
        return dialer.dial(BulkNode.class, address);
    }
}
