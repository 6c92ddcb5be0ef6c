package dev.decant.node.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.decant.node.StorageEngine;
import dev.decant.node.bulk.ChangeRecorder;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.bulk.WriteHook;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.compaction.CompactionPolicy.Room;
import dev.decant.node.internals.GroupCommit;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.PartitionPosition;
import org.apache.cassandra.db.ReadExecutionController;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.lifecycle.IndexedIntervalTree;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.IntervalTree;
import org.apache.cassandra.utils.concurrent.Ref;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Cassandra's own storage engine in this process. Each test ends by reading back every row against a model. */
@Timeout(120)
class CompactorTest {
    private static final int ROW_BYTES = 4_000;
    private static final int LARGE = 600;
    private static final int SMALL = 40;
    private static final AtomicInteger STORAGES = new AtomicInteger();
    private static final AtomicReference<Room> ROOM = new AtomicReference<>(Room.AMPLE);
    private static final Compactor COMPACTOR = new Compactor(Duration.ofSeconds(2), ROOM::get);

    private RowTable table;
    private ColumnFamilyStore store;

    /** The timestamp of each hash that should be readable. */
    private final Map<Storage, Map<Long, Long>> model = new HashMap<>();

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        StorageEngine.start(dir);
        ChangeRecorder.start(new ChangeLogFolder(dir.resolve("changes"), 1 << 20, ChangeLogFolder.History.ALTERED));
        COMPACTOR.start();
    }

    @BeforeEach
    void createTable() {
        ROOM.set(Room.AMPLE);
        table = StorageEngine.createRowTable();
        store = table.store();
        Compactor.takeOverTables();
    }

    @Test
    void aReadLooksOnlyAtItsStoragesOwnFilesAndTheSharedOnes() {
        Storage first = write(storage(16), LARGE, 1);
        Storage second = write(storage(16), LARGE, 1);
        Storage small = write(storage(16), SMALL, 1);
        write(storage(16), SMALL, 1);

        settle();

        assertThat(owners()).containsExactlyInAnyOrder(first.id(), second.id(), SSTableSummary.SHARED);
        for (int shard = 0; shard < 16; shard++) {
            assertThat(readFrom(first, shard)).contains(first.id()).doesNotContain(second.id());
            assertThat(readFrom(small, shard)).containsExactly(SSTableSummary.SHARED);
        }
    }

    @Test
    void theIndexOfFilesAnswersAllThatCassandrasTreeCanBeAsked() {
        assertThat(publicMethods(IndexedIntervalTree.class))
                .containsAll(Sets.difference(publicMethods(IntervalTree.class), publicMethods(Object.class)));
    }

    private static Set<String> publicMethods(Class<?> type) {
        return Stream.of(type.getDeclaredMethods())
                .filter(method -> Modifier.isPublic(method.getModifiers()) && !Modifier.isStatic(method.getModifiers()))
                .map(method -> method.getName() + List.of(method.getParameterTypes()))
                .collect(Collectors.toSet());
    }

    @Test
    void smallLoadsAreFlushedOnceTheyStopUnlessTheyAreFew() {
        Runnable load = () -> {
            Storage storage = storage(4);
            LongStream.range(0, SMALL).forEach(hash -> model.get(storage).put(hash, 1L));
            List<Mutation> rows = model.get(storage).keySet().stream()
                    .map(hash -> new Mutation(update(table, storage, hash, 1)))
                    .toList();
            WriteHook.logAs(Source.FILE, () -> GroupCommit.apply(rows));
        };
        load.run();
        awaitIdle();
        assertThat(owners()).isEmpty();

        LongStream.range(0, LoadFlusher.LEAST_BYTES / (SMALL * ROW_BYTES)).forEach(table -> load.run());
        awaitIdle();
        assertThat(owners()).containsExactly(SSTableSummary.SHARED);
    }

    @Test
    void aPurgeDropsItsStoragesFilesAndRewritesNoOther() {
        Storage purged = write(storage(16), LARGE, 1);
        Storage kept = write(storage(16), LARGE, 1);
        write(storage(16), SMALL, 1);
        write(storage(16), SMALL, 1);
        settle();
        Set<SSTableReader> before = store.getLiveSSTables();

        purge(purged, 2, shard -> true);
        awaitIdle();

        assertThat(owners()).containsExactlyInAnyOrder(kept.id(), SSTableSummary.SHARED);
        assertThat(before).containsAll(store.getLiveSSTables());
    }

    @Test
    void aPurgeSparesNewerRowsAndShardsThatHaveNoTombstone() {
        Storage partly = write(storage(16), LARGE, 1);
        Storage overtaken = write(write(storage(16), LARGE, 1), SMALL, 5);
        settle();

        purge(partly, 2, shard -> shard % 2 == 0);
        purge(overtaken, 2, shard -> true);
        settle();

        assertThat(bytesOf(partly)).isBetween(LARGE * ROW_BYTES / 3L, LARGE * ROW_BYTES * 2 / 3L);
    }

    @Test
    void aSharedFileIsRewrittenForASmallPurgeButNotForASliver() {
        Storage sliver = write(storage(4), SMALL / 8, 1);
        List<Storage> small = IntStream.range(0, 10)
                .mapToObj(n -> write(storage(4), SMALL, 1))
                .toList();
        settle();

        purge(sliver, 2, shard -> true);
        awaitIdle();
        assertThat(bytesOf(sliver)).isPositive();

        purge(small.get(0), 2, shard -> true);
        awaitIdle();
        assertThat(bytesOf(small.get(0)) + bytesOf(sliver)).isZero();
    }

    @Test
    void purgedRowsThatLieBesideOneFromTheFutureAreDropped() {
        Storage purged = write(storage(4), SMALL, 1);
        write(storage(4), 1, Long.MAX_VALUE / 2);
        settle();

        purge(purged, 2, shard -> true);
        awaitIdle();

        assertThat(bytesOf(purged)).isZero();
    }

    @Test
    void workIsPendingUntilAPurgedFileHasLeftTheDisk() {
        Storage purged = write(storage(16), LARGE, 1);
        settle();
        Ref<SSTableReader> reader =
                Iterables.getOnlyElement(store.getLiveSSTables()).ref();

        purge(purged, 2, shard -> true);
        while (!store.getLiveSSTables().isEmpty()) {
            assertThat(COMPACTOR.pending()).isPositive();
            LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
        }
        LockSupport.parkNanos(Duration.ofMillis(1500).toNanos());
        assertThat(COMPACTOR.pending()).isPositive();
        reader.release();
        awaitIdle();

        assertThat(store.getDirectories().getDirectoryForNewSSTables().tryListNames())
                .noneMatch(name -> name.endsWith("Data.db"));
    }

    @Test
    void aFileThatComesAfterThePurgeIsDroppedAlsoByANodeThatHasRestarted() {
        Storage purged = storage(16);
        purge(purged, 2, shard -> true);
        settle();
        PurgedStorages afterARestart = new PurgedStorages();
        store.getLiveSSTables().forEach(file -> SSTableSummary.read(file, afterARestart::add));
        assertThat(afterARestart.contains(purged.id())).isTrue();

        RowTable elsewhere = StorageEngine.createRowTable();
        new Mutation(update(elsewhere, purged, 7, 1)).apply();
        StorageEngine.flushAndImport(elsewhere.store(), store);
        awaitIdle();

        assertThat(owners()).containsExactly(SSTableSummary.SHARED);
    }

    @Test
    void filesAreMergedOnlyWhereTheyHoldTheSameShardsAndHashes() {
        Storage loaded = storage(64);
        for (int replicas = 0; replicas < 2 * CompactionPolicy.FAN_OUT; replicas++) {
            for (int shard = replicas; shard < 64; shard += 2 * CompactionPolicy.FAN_OUT) {
                writeRow(loaded, loaded.rangeOf(shard).from(), 1);
            }
            flush();
        }
        awaitIdle();
        assertThat(owners()).hasSize(2 * CompactionPolicy.FAN_OUT);

        Storage overwritten = storage(16);
        for (int version = 1; version <= CompactionPolicy.FAN_OUT; version++) {
            write(overwritten, SMALL, version);
            flush();
        }
        awaitIdle();
        assertThat(owners()).containsOnlyOnce(overwritten.id());
    }

    @Test
    void onATightDiskAStorageThatWasRewrittenOnceIsMergedButNotOneThatHardlyChanged() {
        int rows = 5 * LARGE;
        ROOM.set(Room.TIGHT);
        Storage storage = write(storage(16), rows, 1);
        flush();
        write(storage, SMALL, 2);
        settle();
        assertThat(owners()).hasSize(2);

        write(storage, rows, 3);
        settle();

        assertThat(bytesOf(storage)).isLessThan(11L * rows * ROW_BYTES / 10);
    }

    @Test
    void randomWritesFlushesAndPurgesLoseNoRowAndBringNoneBack() {
        Random random = new Random(1);
        List<Storage> storages = new ArrayList<>();
        for (int micros = 10; micros <= 160; micros++) {
            if (storages.size() < 6) {
                storages.add(storage(1 << random.nextInt(6)));
            }
            Storage storage = storages.get(random.nextInt(storages.size()));
            switch (random.nextInt(8)) {
                case 0 -> {
                    purge(storage, micros - random.nextInt(10), shard -> random.nextInt(20) > 0);
                    storages.remove(storage);
                }
                case 1, 2 -> flush();
                case 3 -> write(storage, LARGE, micros);
                default -> write(storage, 1 + random.nextInt(SMALL), micros);
            }
            checkRows();
        }
        settle();
    }

    private Storage storage(int shards) {
        Storage storage = new Storage("%032x".formatted(STORAGES.incrementAndGet()), "hot", shards);
        model.put(storage, new HashMap<>());
        return storage;
    }

    /** The same keys each time. */
    private Storage write(Storage storage, int rows, long micros) {
        new Random(0).longs(rows, 0, HashRange.ALL.to()).forEach(hash -> writeRow(storage, hash, micros));
        return storage;
    }

    private void writeRow(Storage storage, long hash, long micros) {
        new Mutation(update(table, storage, hash, micros)).apply(false);
        model.get(storage).merge(hash, micros, Math::max);
    }

    private static PartitionUpdate update(RowTable into, Storage storage, long hash, long micros) {
        return PartitionUpdate.singleRowUpdate(
                into.store().metadata(),
                into.partition(storage, storage.shardOf(hash)),
                into.row(hash, ByteBufferUtil.bytes("key"), micros, ByteBuffer.allocate(ROW_BYTES)));
    }

    private void purge(Storage storage, long micros, IntPredicate shards) {
        IntStream.range(0, storage.shards()).filter(shards).forEach(shard -> {
            new Mutation(PartitionUpdate.fullPartitionDelete(
                            store.metadata(), table.partition(storage, shard), micros, FBUtilities.nowInSeconds()))
                    .apply(false);
            model.get(storage)
                    .entrySet()
                    .removeIf(row -> storage.shardOf(row.getKey()) == shard && row.getValue() <= micros);
        });
    }

    private void flush() {
        store.forceBlockingFlush(ColumnFamilyStore.FlushReason.UNIT_TESTS);
    }

    private void settle() {
        flush();
        awaitIdle();
    }

    private void awaitIdle() {
        do {
            assertThat(Thread.interrupted()).as("timed out").isFalse();
            checkRows();
            LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
        } while (COMPACTOR.pending() > 0);
        checkRows();
    }

    private void checkRows() {
        View view = store.getTracker().getView();
        PartitionPosition least = store.getPartitioner().getMinimumToken().minKeyBound();
        assertThat(view.liveSSTablesInBounds(least, least)).containsExactlyInAnyOrderElementsOf(view.liveSSTables());
        model.forEach((storage, expected) -> {
            Map<Long, Long> found = new HashMap<>();
            for (int shard = 0; shard < storage.shards(); shard++) {
                SinglePartitionReadCommand command = SinglePartitionReadCommand.fullPartitionRead(
                        store.metadata(), FBUtilities.nowInSeconds(), table.partition(storage, shard));
                try (ReadExecutionController controller = command.executionController();
                        UnfilteredRowIterator rows = command.queryMemtableAndDisk(store, controller)) {
                    rows.forEachRemaining(row -> {
                        long micros = ((Row) row).primaryKeyLivenessInfo().timestamp();
                        if (!rows.partitionLevelDeletion().deletes(micros)) {
                            found.put(ByteBufferUtil.toLong(row.clustering().bufferAt(0)), micros);
                        }
                    });
                }
            }
            assertThat(found).isEqualTo(expected);
        });
    }

    private static SSTableSummary summary(SSTableReader file) {
        return SSTableSummary.read(file, key -> {});
    }

    private List<String> owners() {
        return store.getLiveSSTables().stream()
                .map(file -> summary(file).owner())
                .toList();
    }

    private List<String> readFrom(Storage storage, int shard) {
        return store.select(View.select(SSTableSet.LIVE, table.partition(storage, shard))).sstables.stream()
                .map(file -> summary(file).owner())
                .toList();
    }

    private long bytesOf(Storage storage) {
        return store.getLiveSSTables().stream()
                .mapToLong(file -> summary(file).storageBytes().getOrDefault(storage.id(), 0L))
                .sum();
    }
}
