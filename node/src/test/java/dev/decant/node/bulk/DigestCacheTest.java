package dev.decant.node.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.bulk.BulkNode.Digest;
import dev.decant.bulk.BulkNode.OfferedSSTable;
import dev.decant.bulk.BulkNode.ReadPosition;
import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.bulk.wire.ReusableBuffer;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.node.StorageEngine;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.index.transactions.UpdateTransaction;
import org.apache.cassandra.utils.concurrent.OpOrder;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Whatever a node recalls must be what a scan would say. Each test plants a difference, and counts the buckets that are left. */
@Timeout(120)
class DigestCacheTest {
    private static final Storage STORAGE = new Storage("a".repeat(32), "hot", 1);
    private static final List<HashRange> BUCKETS =
            IntStream.range(0, 64).mapToObj(i -> HashRange.slice(i, 64)).toList();
    private static final List<Row> ROWS = IntStream.range(0, 1_000)
            .mapToObj(i -> Key.of("key-" + i))
            .sorted()
            .map(key -> row(key, 1))
            .toList();
    private static final Row LATER = row(ROWS.get(500).key(), 2);

    private static Path root;
    private RowTable table;
    private ChangeRecorder recorder;

    @BeforeAll
    static void startCassandra(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        root = dir;
        StorageEngine.start(dir);
    }

    @BeforeEach
    void startRecording() throws IOException {
        table = StorageEngine.createRowTable();
        recorder = ChangeRecorder.start(
                new ChangeLogFolder(Files.createTempDirectory(root, "log"), 1 << 20, ChangeLogFolder.History.ALTERED));
        recorder.mark(table.store());
    }

    @Test
    void whatWasReadOutlastsAFlushAndACompactionAndIsRecalledOnce() {
        ROWS.forEach(this::write);
        read();
        table.store().forceBlockingFlush(ColumnFamilyStore.FlushReason.UNIT_TESTS);
        table.store().forceMajorCompaction();

        assertThat(recalled()).isEqualTo(64);
        assertThat(recalled()).isZero();
    }

    @Test
    void aWriteAfterTheReadTakesOutItsBucketAndOneBeforeItDoesNot() {
        ROWS.forEach(this::write);
        read();
        write(LATER);
        assertThat(recalled()).isEqualTo(63);

        read();
        assertThat(recalled()).isEqualTo(64);
    }

    @Test
    void aWriteThatIsShownAndNotYetHeardOfIsWaitedFor() throws Exception {
        ROWS.forEach(this::write);
        read();
        CompletableFuture<Long> recalled = new CompletableFuture<>();
        Thread asking = new Thread(() -> recalled.completeAsync(this::recalled, Runnable::run));

        try (OpOrder.Group write = Keyspace.writeOrder.start()) {
            table.store().getCurrentMemtable().put(update(LATER), UpdateTransaction.NO_OP, write);
            asking.start();
            while (asking.isAlive() && asking.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
            }
            recorder.written(update(LATER), Source.LOCAL_WRITE);
        }

        assertThat(recalled.get()).isEqualTo(63);
    }

    @Test
    void aFileAfterTheReadTakesOutItsBuckets() throws IOException {
        ROWS.forEach(this::write);
        read();
        adopt(List.of(LATER), new HashRange(0, 0));

        assertThat(recalled()).isEqualTo(63);
    }

    @Test
    void aLoadedFileIsRecalledButForTheRowsBeforeAndAfterIt() throws IOException {
        write(LATER);
        adopt(ROWS, HashRange.ALL);
        write(row(ROWS.get(0).key(), 2));

        assertThat(recalled()).isEqualTo(62);
    }

    @Test
    void aSecondLoadOfTheSameRowsIsNotRecalled() throws IOException {
        adopt(List.of(LATER), HashRange.ALL);
        adopt(ROWS, HashRange.ALL);
        assertThat(recalled()).isEqualTo(63);

        adopt(ROWS, HashRange.ALL);
        assertThat(recalled()).isZero();
    }

    @Test
    void aPurgeTakesOutAll() throws IOException {
        adopt(ROWS, HashRange.ALL);
        new Mutation(PartitionUpdate.fullPartitionDelete(table.store().metadata(), table.partition(STORAGE, 0), 9, 1))
                .apply();

        assertThat(recalled()).isZero();
    }

    @Test
    void writesThatRaceTheReadAreNeverMissed() {
        ROWS.forEach(this::write);
        Random random = new Random(1);
        long recalled = 0;
        for (int round = 2; round < 100; round++) {
            List<Row> racing = random.ints(20, 0, ROWS.size())
                    .mapToObj(i -> row(ROWS.get(i).key(), 2 + random.nextInt(1 << 30)))
                    .toList();
            CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> racing.forEach(this::write));
            read();
            writing.join();
            recalled += recalled();
        }
        assertThat(recalled).isPositive();
    }

    /** How many buckets were, each of which has been checked against a scan. */
    private long recalled() {
        List<List<Digest>> known = recorder.recall(table.store(), STORAGE, BUCKETS);
        List<Digest> scanned = new LocalScanner(table, STORAGE).digest(BUCKETS);
        for (int i = 0; i < BUCKETS.size(); i++) {
            assertThat(known.get(i)).isSubsetOf(scanned.get(i));
        }
        return known.stream().filter(digest -> !digest.isEmpty()).count();
    }

    private void read() {
        for (ReadPosition at = new ReadPosition(0, 0); at.ranges() == 0; ) {
            at = new LocalScanner(table, STORAGE)
                    .read(
                            List.of(HashRange.ALL.startingAt(at.end())),
                            new ReusableBuffer(),
                            100_000,
                            recorder.digests());
        }
    }

    /** @param vouchedFor the range whose digests come with the file */
    private void adopt(List<Row> rows, HashRange vouchedFor) throws IOException {
        DigestRecorder digests = new DigestRecorder();
        digests.begin(vouchedFor.from());
        rows.stream()
                .filter(row -> vouchedFor.contains(row.key().hash()))
                .forEach(row -> digests.row(row.key().hash(), key(row), row.micros(), ByteBuffer.wrap(row.cell())));
        digests.end(vouchedFor.to());
        try (StagedSSTable staged = StagedSSTable.empty(table.store(), 0)) {
            staged.fill(
                    table.store().metadata(),
                    new TreeMap<>(Map.of(
                            table.partition(STORAGE, 0),
                            rows.stream().map(this::stored).toList())));
            OfferedSSTable offer = staged.seal(new RpcAddress("", 0), new StorageRef("", STORAGE), digests.blocks());
            staged.unpack(offer, recorder.digests());
        }
    }

    private void write(Row row) {
        new Mutation(update(row)).apply();
    }

    private PartitionUpdate update(Row row) {
        return PartitionUpdate.singleRowUpdate(table.store().metadata(), table.partition(STORAGE, 0), stored(row));
    }

    private org.apache.cassandra.db.rows.Row stored(Row row) {
        return table.row(row.key().hash(), key(row), row.micros(), ByteBuffer.wrap(row.cell()));
    }

    private static ByteBuffer key(Row row) {
        return ByteBuffer.wrap(row.key().bytes());
    }

    private static Row row(Key key, long micros) {
        return Row.document(key, new Version(micros, 7), new byte[1_000]);
    }
}
