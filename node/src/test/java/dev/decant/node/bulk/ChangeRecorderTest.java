package dev.decant.node.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.bulk.LoggedChange;
import dev.decant.node.StorageEngine;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.changes.ChangeLogFolder.History;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.cassandra.db.CassandraWriteContext;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.index.transactions.UpdateTransaction;
import org.apache.cassandra.io.sstable.IScrubber;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.concurrent.OpOrder;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cassandra's own storage engine in this process, where a test can stop it between two steps. */
@Timeout(120)
class ChangeRecorderTest {
    private static final Storage STORAGE = new Storage("a".repeat(32), "hot", 1);
    private static final Storage OTHER = new Storage("b".repeat(32), "hot", 1);

    private static Path root;

    private RowTable table;
    private ColumnFamilyStore store;
    private Path logFolder;
    private ChangeLogFolder folder;
    private ChangeRecorder recorder;

    /** Runs when reads can see a new SSTable, and before the recorder hears of it. */
    private volatile Runnable beforeNotice = () -> {};

    @BeforeAll
    static void startCassandra(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        root = dir;
        StorageEngine.start(dir);
    }

    @BeforeEach
    void startRecording() throws IOException {
        table = StorageEngine.createRowTable();
        store = table.store();
        store.getTracker().subscribe((notification, sender) -> {
            if (notification instanceof SSTableAddedNotification) {
                beforeNotice.run();
            }
        });
        logFolder = Files.createTempDirectory(root, "changes");
        start(History.ALTERED);
    }

    @Test
    void flushesCompactionsAndScrubsChangeNothing() throws Exception {
        write(1);
        flush();
        addFile(STORAGE, 2);
        write(3);
        Mark mark = recorder.mark(store);

        flush();
        store.forceMajorCompaction();
        Set<SSTableReader> beforeScrub = store.getLiveSSTables();
        store.scrub(true, IScrubber.options().build(), 1);

        assertThat(store.getLiveSSTables()).hasSize(1).doesNotContainAnyElementsOf(beforeScrub);
        assertThat(read(mark)).isEmpty();
    }

    @Test
    void aFileIsStillListedOnceItHasBeenMergedIntoAnOldOneAndScrubbed() throws Exception {
        write(1);
        flush();
        Mark mark = recorder.mark(store);

        addFile(STORAGE, 7);
        store.forceMajorCompaction();
        store.scrub(true, IScrubber.options().build(), 1);

        assertThat(read(mark)).containsExactly(change(STORAGE, 7, 8, Source.FILE));
    }

    @Test
    void anImportedFileIsListedForEachOfItsStorages() {
        RowTable elsewhere = StorageEngine.createRowTable();
        new Mutation(update(elsewhere, STORAGE, 5)).apply();
        new Mutation(update(elsewhere, OTHER, 9)).apply();
        Mark mark = recorder.mark(store);

        StorageEngine.flushAndImport(elsewhere.store(), store);

        assertThat(read(mark))
                .containsExactlyInAnyOrder(change(STORAGE, 5, 10, Source.FILE), change(OTHER, 5, 10, Source.FILE));
    }

    @Test
    void aWriteThatIsShownAndNotYetLoggedIsWaitedFor() throws Exception {
        Mark mark = recorder.mark(store);
        PartitionUpdate update = update(table, STORAGE, 4);
        FutureTask<List<LoggedChange>> reading;
        FutureTask<Mark> marking;

        try (OpOrder.Group write = Keyspace.writeOrder.start()) {
            store.getCurrentMemtable().put(update, UpdateTransaction.NO_OP, write);
            reading = untilItWaits(() -> read(mark));
            marking = untilItWaits(() -> recorder.mark(store));
            recorder.written(update, Source.LOCAL_WRITE);
        }

        assertThat(reading.get()).containsExactly(change(STORAGE, 4, 5, Source.LOCAL_WRITE));
        assertThat(read(marking.get())).isEmpty();
    }

    @Test
    void aWriteIsShownBeforeItIsListed() throws Exception {
        FutureTask<Void> writing;
        // The hook cannot append while this holds the log.
        synchronized (folder.log()) {
            writing = new FutureTask<>(() -> write(4), null);
            Thread writer = new Thread(writing);
            writer.start();
            while (Stream.of(writer.getStackTrace())
                    .noneMatch(frame -> frame.getMethodName().equals("reportWrite"))) {
                Thread.onSpinWait();
            }
            assertThat(new LocalScanner(table, STORAGE)
                            .sample(HashRange.ALL)
                            .tally()
                            .rows())
                    .isOne();
        }
        writing.get();
    }

    @Test
    void aWriteInFlightAcrossAFlushAndAMarkIsListed() throws Exception {
        write(1);
        Mark mark = recorder.mark(store);
        FutureTask<Void> flushing;

        try (OpOrder.Group write = Keyspace.writeOrder.start()) {
            flushing = untilItWaits(() -> {
                flush();
                return null;
            });
            store.apply(update(table, STORAGE, 4), new CassandraWriteContext(write, null), true);
        }
        flushing.get();

        assertThat(read(mark)).containsExactly(change(STORAGE, 4, 5, Source.LOCAL_WRITE));
    }

    @Test
    void aFileThatIsShownAndNotYetLoggedIsWaitedFor() throws Exception {
        Mark mark = recorder.mark(store);
        CompletableFuture<FutureTask<List<LoggedChange>>> reading = new CompletableFuture<>();
        beforeNotice = () -> reading.complete(untilItWaits(() -> read(mark)));

        addFile(STORAGE, 7);

        assertThat(reading.get().get()).containsExactly(change(STORAGE, 7, 8, Source.FILE));
    }

    @Test
    void aFlushThatIsShownBeforeItsNoticeIsNotTakenForNewRows() throws Exception {
        write(1);
        Mark mark = recorder.mark(store);
        CompletableFuture<FutureTask<List<LoggedChange>>> reading = new CompletableFuture<>();
        beforeNotice = () -> reading.complete(untilItWaits(() -> read(mark)));

        flush();

        assertThat(reading.get().get()).isEmpty();
    }

    @Test
    void aFileThatIsCompactedBeforeItsNoticeIsListed() throws Exception {
        write(1);
        flush();
        Mark mark = recorder.mark(store);
        CompletableFuture<List<LoggedChange>> seen = new CompletableFuture<>();
        beforeNotice = () -> {
            store.forceMajorCompaction();
            seen.complete(read(mark));
        };

        addFile(STORAGE, 7);

        assertThat(seen.get()).containsExactly(change(STORAGE, 1, 8, Source.FILE));
    }

    @Test
    void aKillBetweenAFileAndItsNoticeLosesNothing() throws Exception {
        write(1);
        flush();
        Mark mark = recorder.mark(store);
        Path atTheKill = root.resolve("killed");
        beforeNotice = () -> DataDisks.unchecked(() -> copy(logFolder, atTheKill));
        addFile(STORAGE, 7);

        logFolder = atTheKill;
        start(History.UNTOUCHED);
        Mark afterTheStart = folder.log().mark();
        start(History.UNTOUCHED);

        assertThat(read(afterTheStart)).isEmpty();
        assertThat(read(mark)).containsExactly(change(STORAGE, 7, 8, Source.LOCAL_WRITE));
    }

    /** The commit log's replay passes over flushed rows, and only local writes are sent to the other sites. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesWhoseEntriesAKillHasLostAreListedAsWritesFromTheirFile(boolean isCompacted) throws Exception {
        Mark mark = recorder.mark(store);
        write(1);
        write(5);
        Path atTheKill = root.resolve("killed-" + isCompacted);
        copy(logFolder, atTheKill);
        flush();
        if (isCompacted) {
            store.forceMajorCompaction();
        }

        logFolder = atTheKill;
        start(History.UNTOUCHED);

        assertThat(read(mark))
                .containsExactly(change(STORAGE, 1, 2, Source.LOCAL_WRITE), change(STORAGE, 5, 6, Source.LOCAL_WRITE));
    }

    @Test
    void aFileIsListedInATableThatWasMadeAfterTheStart() {
        Mark mark = recorder.mark(store);
        table = StorageEngine.createRowTable();
        store = table.store();

        addFile(STORAGE, 7);

        assertThat(read(mark)).containsExactly(change(STORAGE, 7, 8, Source.FILE));
    }

    private void start(History history) throws IOException {
        folder = new ChangeLogFolder(logFolder, 1 << 20, history);
        recorder = ChangeRecorder.start(folder);
    }

    private void write(long hash) {
        new Mutation(update(table, STORAGE, hash)).apply();
    }

    private void flush() {
        store.forceBlockingFlush(ColumnFamilyStore.FlushReason.UNIT_TESTS);
    }

    /** With the commit log positions of another table, as a streamed file has its sender's. */
    private void addFile(Storage storage, long hash) {
        RowTable elsewhere = StorageEngine.createRowTable();
        new Mutation(update(elsewhere, storage, hash)).apply();
        StorageEngine.flushAndImport(elsewhere.store(), store);
    }

    private static PartitionUpdate update(RowTable into, Storage storage, long hash) {
        return PartitionUpdate.singleRowUpdate(
                into.store().metadata(),
                into.partition(storage, 0),
                into.row(hash, ByteBufferUtil.bytes("key"), 1, ByteBuffer.allocate(16)));
    }

    private List<LoggedChange> read(Mark from) {
        return recorder.read(store, "", from, 100).orElseThrow().changes();
    }

    private static LoggedChange change(Storage storage, long from, long to, Source source) {
        return LoggedChange.of(storage.id(), 0, new HashRange(from, to), source);
    }

    /** Starts the work on a thread of its own, and returns when that has ended or waits. */
    private static <T> FutureTask<T> untilItWaits(Callable<T> work) {
        Set<Thread.State> states = Set.of(Thread.State.WAITING, Thread.State.TIMED_WAITING);
        FutureTask<T> task = new FutureTask<>(work);
        Thread thread = new Thread(task);
        thread.start();
        while (!task.isDone() && !states.contains(thread.getState())) {
            Thread.onSpinWait();
        }
        return task;
    }

    private static void copy(Path from, Path to) throws IOException {
        Files.createDirectory(to);
        try (Stream<Path> files = Files.list(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(file.getFileName()));
            }
        }
    }
}
