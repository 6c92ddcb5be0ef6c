package dev.decant.node.integrity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.node.StorageEngine;
import dev.decant.node.bulk.ChangeRecorder;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.internals.Patches;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.compaction.OperationType;
import org.apache.cassandra.db.compaction.writers.CompactionAwareWriter;
import org.apache.cassandra.db.compaction.writers.DefaultCompactionWriter;
import org.apache.cassandra.db.lifecycle.LifecycleTransaction;
import org.apache.cassandra.io.sstable.ISSTableScanner;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.notifications.SSTableListChangedNotification;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class InventoryKeeperTest {
    private static Path disk;
    private static Path run;
    private static InventoryKeeper keeper;

    private final ColumnFamilyStore table = StorageEngine.createRowTable().store();

    @BeforeAll
    static void startCassandra(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        disk = dir;
        run = Files.createDirectory(dir.resolve("run"));
        Patches.install();
        StorageEngine.start(dir);
        ChangeRecorder.start(new ChangeLogFolder(dir.resolve("changes"), 1 << 20, ChangeLogFolder.History.FOUNDING));
        keeper = new InventoryKeeper(disk, new Inventory(disk, run));
        keeper.start();
    }

    /** Or the keeper would miss a segment when the test's folder is deleted. */
    @AfterAll
    static void emptyTheCommitLog() {
        LifecycleTransaction.waitForDeletions();
        CommitLog.instance.forceRecycleAllSegments();
    }

    @Test
    void aSegmentIsListedFromItsFirstWriteUntilItsRowsAreInAListedSSTable() throws IOException {
        CommitLog.instance.forceRecycleAllSegments();
        write();
        Path segment = currentSegment();
        assertThat(Files.readString(disk.resolve("inventory"))).contains("+" + disk.relativize(segment));

        CommitLog.instance.forceRecycleAllSegments();
        assertThat(segment).doesNotExist();
        assertThat(missingAtAStart()).isEmpty();
        assertIsNeeded(onlySSTable());
    }

    /** A kill may come at any moment after the commit, and Cassandra deletes the inputs before it gives notice. */
    @Test
    void aCompactionsInputsLeaveTheListBeforeTheyAreDeleted() throws IOException {
        List<Optional<Path>> missing = new CopyOnWriteArrayList<>();
        table.getTracker().unsubscribe(keeper);
        table.getTracker().subscribe((notification, sender) -> {
            if (notification instanceof SSTableListChangedNotification) {
                LifecycleTransaction.waitForDeletions();
                missing.add(missingAtAStart());
            }
        });
        table.getTracker().subscribe(keeper);
        writeAndFlush();
        writeAndFlush();

        table.forceMajorCompaction();

        assertThat(missing).containsExactly(Optional.empty());
        assertIsNeeded(onlySSTable());
    }

    /** The inputs may be gone by the time of the notice, and a start after a kill deletes them in any case. */
    @Test
    void anOutputThatIsDeletedWithinItsCompactionsCommitIsMissed() {
        List<Path> needed = new CopyOnWriteArrayList<>();
        table.getTracker().unsubscribe(keeper);
        table.getTracker().subscribe((notification, sender) -> {
            if (notification instanceof SSTableListChangedNotification committed) {
                committed.removed.forEach(input -> new File(input.getFilename()).tryDelete());
                missingWithout(onlySSTable()).ifPresent(needed::add);
            }
        });
        table.getTracker().subscribe(keeper);
        writeAndFlush();
        writeAndFlush();

        table.forceMajorCompaction();

        assertThat(needed).containsExactly(onlySSTable());
    }

    @Test
    void aCompactionThatIsAbortedInItsCommitNeedsItsInputAgain() throws IOException {
        writeAndFlush();
        SSTableReader input = table.getLiveSSTables().iterator().next();
        try (LifecycleTransaction compaction = table.getTracker().tryModify(input, OperationType.COMPACTION);
                CompactionAwareWriter writer =
                        new DefaultCompactionWriter(table, table.getDirectories(), compaction, Set.of(input));
                ISSTableScanner rows = input.getScanner()) {
            rows.forEachRemaining(writer::append);
            writer.prepareToCommit();
            assertThat(missingAtAStart()).isEmpty();
        }
        LifecycleTransaction.waitForDeletions();

        assertThat(missingAtAStart()).isEmpty();
        assertIsNeeded(Path.of(input.getFilename()));
    }

    @Test
    void theRowsOfASegmentThatIsDeletedUnderTheNodeAreFlushed() throws Exception {
        write();
        Files.delete(currentSegment());
        while (missingAtAStart().isPresent()) {
            Thread.sleep(50);
        }
        assertIsNeeded(onlySSTable());
    }

    @Test
    void anSSTableThatCassandraHasNotOpenedIsNoticed() {
        writeAndFlush();
        Path file = onlySSTable();
        assertThat(keeper.unopened()).isEmpty();

        List<SSTableReader> readers = List.copyOf(table.getLiveSSTables());
        table.getTracker().removeUnsafe(table.getLiveSSTables());
        assertThat(keeper.unopened()).contains(file);
        table.getTracker().addInitialSSTablesWithoutUpdatingSize(readers);
    }

    private void write() {
        QueryProcessor.executeInternal("INSERT INTO " + table.getKeyspaceName()
                + ".rows (storage, shard, hash, key, cell) VALUES (0x01, 0, 1, 'key', 0x02)");
    }

    private void writeAndFlush() {
        write();
        table.forceBlockingFlush(ColumnFamilyStore.FlushReason.UNIT_TESTS);
    }

    private Path onlySSTable() {
        assertThat(table.getLiveSSTables()).hasSize(1);
        return Path.of(table.getLiveSSTables().iterator().next().getFilename());
    }

    private static Path currentSegment() {
        List<String> names = CommitLog.instance.getActiveSegmentNames();
        return disk.resolve("commitlog").resolve(names.get(names.size() - 1));
    }

    private static void assertIsNeeded(Path file) {
        assertThat(missingWithout(file)).contains(file);
    }

    private static Optional<Path> missingWithout(Path file) {
        try {
            Path away = Files.move(file, disk.resolve("away"));
            Optional<Path> missing = missingAtAStart();
            Files.move(away, file);
            return missing;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Optional<Path> missingAtAStart() {
        try {
            return new Inventory(disk, run).missing("");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
