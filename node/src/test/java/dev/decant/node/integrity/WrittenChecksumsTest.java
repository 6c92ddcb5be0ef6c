package dev.decant.node.integrity;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.node.StorageEngine;
import dev.decant.node.bulk.ChangeRecorder;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.internals.Patches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.compaction.OperationType;
import org.apache.cassandra.db.lifecycle.LifecycleNewTracker;
import org.apache.cassandra.db.lifecycle.LifecycleTransaction;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.ISSTableScanner;
import org.apache.cassandra.io.sstable.SSTableMultiWriter;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.util.File;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WrittenChecksumsTest {
    private static final int SHARDS = 20;

    private final ColumnFamilyStore table = StorageEngine.createRowTable().store();

    @BeforeAll
    static void startCassandra(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        Patches.install();
        StorageEngine.start(dir);
        ChangeRecorder.start(new ChangeLogFolder(dir.resolve("changes"), 1 << 20, ChangeLogFolder.History.FOUNDING));
        WrittenChecksums.start(why -> {
            throw new IllegalStateException(why);
        });
    }

    @AfterEach
    void awaitDeletions() {
        LifecycleTransaction.waitForDeletions();
    }

    /** Long keys, and a block for each row, make a row index that is written in several pieces. */
    @BeforeEach
    void flushSomeRows() {
        for (int row = 0; row < 30 * SHARDS; row++) {
            QueryProcessor.executeInternal(
                    "INSERT INTO " + table.getKeyspaceName()
                            + ".rows (storage, shard, hash, key, cell) VALUES (0x01, ?, 0, ?, ?)",
                    row % SHARDS,
                    "k".repeat(4_000) + row,
                    ByteBuffer.allocate(20_000));
        }
        table.forceBlockingFlush(ColumnFamilyStore.FlushReason.UNIT_TESTS);
    }

    @Test
    void aFlushAndACompactionHaveTheirChecksumsBeforeAnyNotice() {
        assertThat(WrittenChecksums.KNOWN).containsKey(onlySSTable().descriptor);
        table.forceMajorCompaction();
        assertThat(WrittenChecksums.KNOWN).containsKey(onlySSTable().descriptor);
    }

    @Test
    void anIndexThatChangesWhileItIsWrittenIsNeverShown() throws IOException {
        try (LifecycleTransaction transaction = LifecycleTransaction.offline(OperationType.COMPACTION);
                SSTableMultiWriter writer = copy(transaction)) {
            flipAByteOf(writer, "Rows.db");

            assertThatThrownBy(() -> writer.setOpenResult(true).prepareToCommit())
                    .hasMessageContaining("Rows.db has changed");
        }
    }

    /** As a load's, which waits to be sent. */
    @ParameterizedTest
    @ValueSource(strings = {"Filter.db", "Partitions.db", "Rows.db", "Statistics.db", "CompressionInfo.db"})
    void aComponentThatChangesBeforeItIsFirstReadIsNoticed(String component) throws IOException {
        try (LifecycleTransaction transaction = LifecycleTransaction.offline(OperationType.COMPACTION);
                SSTableMultiWriter writer = copy(transaction)) {
            writer.setOpenResult(false).prepareToCommit();
            flipAByteOf(writer, component);

            assertThatThrownBy(() -> WrittenChecksums.verify(Descriptor.fromFile(new File(writer.getFilename()))))
                    .hasMessageContaining(component + " has changed");
        }
    }

    /** JUnit loads the classes in a method's signature, and so before they can be patched. */
    private SSTableMultiWriter copy(LifecycleNewTracker transaction) {
        SSTableReader input = onlySSTable();
        SSTableMultiWriter writer = table.createSSTableMultiWriter(
                table.newSSTableDescriptor(input.descriptor.directory),
                SHARDS,
                0,
                null,
                false,
                input.header,
                transaction);
        try (ISSTableScanner partitions = input.getScanner()) {
            partitions.forEachRemaining(writer::append);
        }
        return writer;
    }

    private SSTableReader onlySSTable() {
        assertThat(table.getLiveSSTables()).hasSize(1);
        return table.getLiveSSTables().iterator().next();
    }

    private static void flipAByteOf(SSTableMultiWriter writer, String component) throws IOException {
        Path path = SSTableFiles.of(Path.of(writer.getFilename())).orElseThrow().file(component);
        try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
            ByteBuffer one = ByteBuffer.allocate(1);
            assertThat(file.read(one, file.size() / 2)).isOne();
            file.write(ByteBuffer.wrap(new byte[] {(byte) ~one.get(0)}), file.size() / 2);
        }
    }
}
