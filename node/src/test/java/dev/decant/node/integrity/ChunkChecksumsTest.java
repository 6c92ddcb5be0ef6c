package dev.decant.node.integrity;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.node.StorageEngine;
import dev.decant.node.bulk.ChangeRecorder;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.internals.Patches;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.io.compress.CompressionMetadata;
import org.apache.cassandra.io.compress.CorruptBlockException;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.util.ChannelProxy;
import org.apache.cassandra.io.util.RandomAccessReader;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two SSTables have the same keys, and other values that do not compress. So their chunks lie at the same offsets. */
class ChunkChecksumsTest {
    private static final int CHUNK = 16 << 10;

    private final ColumnFamilyStore table = tableWithValuesFrom(1);
    private final SSTableReader sstable = onlySSTableOf(table);
    private final Path data = dataOf(table);
    private final Path another = dataOf(tableWithValuesFrom(2));

    @BeforeAll
    static void startCassandra(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        Patches.install();
        StorageEngine.start(dir);
        ChangeRecorder.start(new ChangeLogFolder(dir.resolve("changes"), 1 << 20, ChangeLogFolder.History.FOUNDING));
        WrittenChecksums.start(why -> {
            throw new IllegalStateException(why);
        });
    }

    @Test
    void anotherFilesDataIsNotBelievedUnderARunningNode() throws IOException {
        assertThat(readTheRow()).isEqualTo(value(1));
        assertThat(another).hasSize(Files.size(data));

        Files.write(data, Files.readAllBytes(another));

        assertThatThrownBy(this::readTheRow).hasRootCauseInstanceOf(CorruptBlockException.class);
    }

    @Test
    void norIsOneChunkOfItsOwnAtAnotherOffset() throws IOException {
        CompressionMetadata.Chunk from = sstable.getCompressionMetadata().chunkFor(3 * CHUNK);
        CompressionMetadata.Chunk to = sstable.getCompressionMetadata().chunkFor(7 * CHUNK);
        assertThat(from.length).isEqualTo(to.length);
        byte[] bytes = Files.readAllBytes(data);
        System.arraycopy(bytes, (int) from.offset, bytes, (int) to.offset, from.length + Integer.BYTES);
        Files.write(data, bytes);

        assertThatThrownBy(this::readTheRow).hasRootCauseInstanceOf(CorruptBlockException.class);
        // As a compaction or a repair reads.
        try (RandomAccessReader scan = sstable.openDataReaderForScan()) {
            assertThatThrownBy(() -> scan.readFully(new byte[8 * CHUNK]))
                    .hasRootCauseInstanceOf(CorruptBlockException.class);
        }
    }

    /** A stream opens the file again by its name, and reads it in pieces that may end anywhere. */
    @Test
    void norIsItStreamedToAnotherNode() throws IOException {
        long checksum = sstable.getCompressionMetadata().chunkFor(CHUNK).offset - Integer.BYTES;
        readAsAStream(checksum - 100, 102);
        readAsAStream(checksum + 2, 100);

        Files.copy(another, data, REPLACE_EXISTING);

        assertThatThrownBy(() -> readAsAStream(checksum - 100, 102)).hasCauseInstanceOf(CorruptBlockException.class);
        assertThatThrownBy(() -> readAsAStream(checksum + 2, 100)).hasCauseInstanceOf(CorruptBlockException.class);
    }

    @Test
    void norAreChecksumsTakenFromIt() throws IOException {
        Files.write(data, Files.readAllBytes(another));

        assertThatThrownBy(() -> WrittenChecksums.protect(sstable)).hasMessageContaining("does not match Digest");
    }

    @Test
    void damageInAReadsFirstChunkIsReportedThoughCassandraLosesTheError(@TempDir Path dataDir) throws IOException {
        List<Path> reported = new ArrayList<>();
        var verifier = new SSTableVerifier(dataDir, (damaged, why) -> reported.add(damaged.file(SSTableFiles.DATA)));
        ColumnFamilyStore wide = StorageEngine.createRowTable().store();
        String rows = wide.getKeyspaceName() + ".rows";
        for (long hash = 0; hash < 2; hash++) {
            QueryProcessor.executeInternal(
                    "INSERT INTO " + rows + " (storage, shard, hash, key, cell) VALUES (0x01, 0, ?, 'k', ?)",
                    hash,
                    value(1));
        }
        wide.forceBlockingFlush(ColumnFamilyStore.FlushReason.UNIT_TESTS);
        byte[] bytes = Files.readAllBytes(dataOf(wide));
        long secondRow = onlySSTableOf(wide).getCompressionMetadata().chunkFor(40 * CHUNK).offset;
        bytes[(int) secondRow + CHUNK / 2] ^= 1;
        Files.write(dataOf(wide), bytes);
        verifier.rereadSuspects();
        assertThat(reported).doesNotContain(dataOf(wide));

        assertThatThrownBy(() -> QueryProcessor.executeInternal(
                        "SELECT cell FROM " + rows + " WHERE storage = 0x01 AND shard = 0 AND hash = 1"))
                .isInstanceOf(NullPointerException.class);
        verifier.rereadSuspects();
        verifier.rereadSuspects();

        assertThat(reported).containsOnlyOnce(dataOf(wide));
    }

    @Test
    void anSSTableThatWasFoundWholeIsRereadWhenItFailsAgain(@TempDir Path dataDir) throws IOException {
        List<Path> reported = new ArrayList<>();
        var verifier = new SSTableVerifier(dataDir, (damaged, why) -> reported.add(damaged.file(SSTableFiles.DATA)));
        sstable.markSuspect();
        verifier.rereadSuspects();
        assertThat(reported).doesNotContain(data);

        byte[] bytes = Files.readAllBytes(data);
        bytes[bytes.length / 2] ^= 1;
        Files.write(data, bytes);
        verifier.rereadSuspects();
        assertThat(reported).doesNotContain(data);
        sstable.markSuspect();
        verifier.rereadSuspects();

        assertThat(reported).containsOnlyOnce(data);
    }

    @Test
    void faultsOfLongAgoDoNotPutOffTheReread(@TempDir Path dataDir) throws IOException {
        List<Path> reported = new ArrayList<>();
        var verifier = new SSTableVerifier(dataDir, (damaged, why) -> reported.add(damaged.file(SSTableFiles.DATA)));
        for (int second = 0; second < 600; second++) {
            if (second < 16) {
                sstable.markSuspect();
            }
            verifier.rereadSuspects();
        }

        byte[] bytes = Files.readAllBytes(data);
        bytes[bytes.length / 2] ^= 1;
        Files.write(data, bytes);
        sstable.markSuspect();
        verifier.rereadSuspects();

        assertThat(reported).containsOnlyOnce(data);
    }

    private void readAsAStream(long position, int bytes) {
        try (ChannelProxy channel = sstable.getDataChannel().newChannel()) {
            assertThat(channel.read(ByteBuffer.allocate(bytes), position)).isEqualTo(bytes);
        }
    }

    private ByteBuffer readTheRow() {
        return QueryProcessor.executeInternal(
                        "SELECT cell FROM " + table.getKeyspaceName() + ".rows WHERE storage = 0x01 AND shard = 0")
                .one()
                .getBytes("cell");
    }

    private static ColumnFamilyStore tableWithValuesFrom(int seed) {
        ColumnFamilyStore table = StorageEngine.createRowTable().store();
        QueryProcessor.executeInternal(
                "INSERT INTO " + table.getKeyspaceName()
                        + ".rows (storage, shard, hash, key, cell) VALUES (0x01, 0, 0, 'k', ?) USING TIMESTAMP 1",
                value(seed));
        table.forceBlockingFlush(ColumnFamilyStore.FlushReason.UNIT_TESTS);
        return table;
    }

    private static ByteBuffer value(int seed) {
        byte[] bytes = new byte[40 * CHUNK];
        new Random(seed).nextBytes(bytes);
        return ByteBuffer.wrap(bytes);
    }

    private static SSTableReader onlySSTableOf(ColumnFamilyStore table) {
        return table.getLiveSSTables().iterator().next();
    }

    private static Path dataOf(ColumnFamilyStore table) {
        return SSTableFiles.of(onlySSTableOf(table).descriptor).file(SSTableFiles.DATA);
    }
}
