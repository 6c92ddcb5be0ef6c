package dev.decant.node.internals;

import static org.apache.cassandra.cql3.QueryProcessor.executeInternal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.decant.node.StorageEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogSegment;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.net.MessagingService;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GroupCommitTest {
    @BeforeAll
    static void startCassandra(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        StorageEngine.start(dir);
    }

    @Test
    void allAreLoggedAndNoneIsShownBeforeTheirOneSync() throws InterruptedException {
        List<Mutation> writes =
                IntStream.range(0, 3).mapToObj(i -> write("held", "index" + i)).toList();
        assertThat(shown("held")).isZero();
        CommitLogSegment segment = Iterables.getLast(CommitLogInternals.activeSegments(CommitLog.instance));
        int start = CommitLog.instance.getCurrentPosition().position;
        Thread applier = new Thread(() -> GroupCommit.apply(writes));

        // A sync needs the segment's lock, and an append does not.
        synchronized (segment) {
            applier.start();
            while (applier.isAlive() && applier.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
            }
            assertThat(CommitLog.instance.getCurrentPosition().position - start)
                    .isGreaterThan(writes.size() * writes.get(0).serializedSize(MessagingService.current_version));
            assertThat(shown("held")).isZero();
        }

        applier.join();
        assertThat(shown("held")).isEqualTo(writes.size());
    }

    @Test
    void aBatchThatFailsShowsNothingAndHoldsUpNoFlush() {
        List<Mutation> writes = List.of(
                write("failed", "small"),
                Mutation.merge(IntStream.range(0, 300)
                        .mapToObj(i -> write("failed", i + "x".repeat(60_000)))
                        .toList()));

        assertThatThrownBy(() -> GroupCommit.apply(writes)).hasMessageContaining("oversized");

        Keyspace.writeOrder.awaitNewBarrier();
        assertThat(shown("failed")).isZero();
    }

    private static Mutation write(String partition, String row) {
        PartitionUpdate.SimpleBuilder update = PartitionUpdate.simpleBuilder(table().metadata(), partition);
        update.row(row);
        return update.buildAsMutation();
    }

    private static ColumnFamilyStore table() {
        return Keyspace.open("system").getColumnFamilyStore(SystemKeyspace.BUILT_INDEXES);
    }

    private static int shown(String partition) {
        return executeInternal("SELECT * FROM system.\"IndexInfo\" WHERE table_name = ?", partition)
                .size();
    }
}
