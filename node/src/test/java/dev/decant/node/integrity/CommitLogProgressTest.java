package dev.decant.node.integrity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.node.StorageEngine;
import dev.decant.node.internals.GroupCommit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogPosition;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.schema.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class CommitLogProgressTest {
    @Test
    void aNoteNeedsNoMoreRoom() throws IOException {
        Path run = Files.createTempDirectory(Path.of("/dev/shm"), "run");
        Path file = run.resolve("commitlog");
        try {
            new CommitLogProgress(run).note(5, 1);
            Process stat = new ProcessBuilder("stat", "--printf=%b", file.toString()).start();
            long blocks = Long.parseLong(new String(stat.getInputStream().readAllBytes(), UTF_8));
            assertThat(512 * blocks).isGreaterThanOrEqualTo(Files.size(file));
        } finally {
            Files.deleteIfExists(file);
            Files.delete(run);
        }
    }

    @Test
    void aWriteIsNotedBeforeItIsAcknowledged(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir, @TempDir Path run)
            throws IOException {
        StorageEngine.start(dir);
        CommitLogProgress progress = new CommitLogProgress(run);
        AtomicInteger notes = new AtomicInteger();
        progress.follow(CommitLog.instance, notes::incrementAndGet);
        List<Consumer<Mutation>> ways = List.of(Mutation::apply, write -> GroupCommit.apply(List.of(write)));

        for (int i = 0; i < 100; i++) {
            CommitLogPosition before = CommitLog.instance.getCurrentPosition();
            PartitionUpdate.SimpleBuilder update = PartitionUpdate.simpleBuilder(
                    Schema.instance.getTableMetadata("system", SystemKeyspace.BUILT_INDEXES), "noted");
            update.row("index" + i);
            ways.get(i % ways.size()).accept(update.buildAsMutation());
            assertThat(progress.syncedBytes(before.segmentId)).isGreaterThan(before.position);
            assertThat(notes).hasValueGreaterThan(i);
        }
    }
}
