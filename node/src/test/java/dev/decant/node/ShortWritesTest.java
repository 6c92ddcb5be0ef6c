package dev.decant.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.node.bulk.RowTable;
import dev.decant.node.internals.Patches;
import dev.decant.protocol.row.Storage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.cassandra.config.Config.DiskAccessMode;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.io.FSWriteError;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.io.util.SequentialWriter;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.JVMStabilityInspector;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** At a limit on the size of files the kernel does what a disk that fills up may: it takes a part of a write, with no error. */
class ShortWritesTest {
    private static final Path PRLIMIT = Path.of("/usr/bin/prlimit");
    private static final int LIMIT_BYTES = 1 << 20;

    @SuppressWarnings("NullAway.Init") // start() sets it
    private static RowTable table;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        assumeTrue(Files.isExecutable(PRLIMIT));
        Patches.install();
        StorageEngine.start(dir);
        assumeTrue(DatabaseDescriptor.getCommitLogWriteDiskAccessMode() == DiskAccessMode.direct);
        table = StorageEngine.createRowTable();
        limitFilesTo(String.valueOf(LIMIT_BYTES));
    }

    @AfterAll
    static void liftTheLimit() throws Exception {
        if (Files.isExecutable(PRLIMIT)) {
            limitFilesTo("unlimited");
        }
    }

    @Test
    void aPartOfAnSSTableThatLacksItsEndIsNotFinished(@TempDir Path dir) throws IOException {
        try (SequentialWriter writer = new SequentialWriter(new File(dir.resolve("index")))) {
            writer.write(new byte[LIMIT_BYTES - 10]);
            writer.sync();
            writer.write(new byte[20]);

            assertThatThrownBy(writer::finish).isInstanceOf(FSWriteError.class);
        }
    }

    @Test
    void aWriteThatTheCommitLogTookOnlyInPartEndsTheNodeUnacknowledged() throws Exception {
        CompletableFuture<String> outcome = new CompletableFuture<>();
        JVMStabilityInspector.replaceKiller(new JVMStabilityInspector.Killer() {
            @Override
            protected void killCurrentJVM(Throwable cause, boolean quiet) {
                outcome.complete("ended");
            }
        });
        Mutation large = new Mutation(PartitionUpdate.singleRowUpdate(
                table.store().metadata(),
                table.partition(new Storage("0".repeat(32), "hot", 1), 0),
                table.row(0, ByteBufferUtil.bytes("key"), 1, ByteBuffer.allocate(2 * LIMIT_BYTES))));

        CompletableFuture.runAsync(() -> CommitLog.instance.add(large)).thenRun(() -> outcome.complete("acknowledged"));

        assertThat(outcome.get(60, SECONDS)).isEqualTo("ended");
    }

    private static void limitFilesTo(String bytes) throws IOException, InterruptedException {
        String self = String.valueOf(ProcessHandle.current().pid());
        Process prlimit = new ProcessBuilder(PRLIMIT.toString(), "--pid", self, "--fsize=" + bytes + ":").start();
        assertThat(prlimit.waitFor()).isZero();
    }
}
