package dev.decant.node.reads;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.node.StorageEngine;
import dev.decant.node.bulk.ChangeRecorder;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.protocol.row.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.ReadExecutionController;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.filter.DataLimits;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.partitions.UnfilteredPartitionIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.locator.Replica;
import org.apache.cassandra.locator.SystemReplicas;
import org.apache.cassandra.service.reads.ShortReadProtection;
import org.apache.cassandra.transport.Dispatcher.RequestTime;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.FBUtilities;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One replica's answer for one shard, as a coordinator goes through it when the replicas differ. */
@Timeout(120)
class MeteredReadCommandTest {
    private static final Storage STORAGE = new Storage("a".repeat(32), "hot", 1);
    private static final int PER_SHARD = 4;

    private record Outcome(int rows, int furtherRequests) {}

    @BeforeAll
    static void startCassandra(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        StorageEngine.start(dir);
        ChangeRecorder.start(new ChangeLogFolder(dir.resolve("changes"), 1 << 20, ChangeLogFolder.History.FOUNDING));
    }

    @Test
    void aReplicaThatGaveFewerRowsThanTheLimitIsNotAskedAgain() {
        assertThat(read(PER_SHARD - 1, false)).isEqualTo(new Outcome(PER_SHARD - 1, 0));
    }

    @Test
    void theLimitHolds() {
        assertThat(read(PER_SHARD + 2, false)).isEqualTo(new Outcome(PER_SHARD, 0));
    }

    @Test
    void aReplicaThatFilledTheLimitWithRowsThatDoNotCountIsAskedForTheRest() {
        assertThat(read(PER_SHARD + 2, true)).isEqualTo(new Outcome(PER_SHARD + 2, 1));
    }

    /** @param areHidden whether another replica has a tombstone for them, so that the merged answer never fills */
    private static Outcome read(int stored, boolean areHidden) {
        RowTable table = StorageEngine.createRowTable();
        DecoratedKey shard = table.partition(STORAGE, 0);
        for (int hash = 0; hash < stored; hash++) {
            var row = table.row(hash, ByteBufferUtil.bytes("k"), 1, ByteBufferUtil.bytes("cell"));
            new Mutation(PartitionUpdate.singleRowUpdate(table.store().metadata(), shard, row)).apply();
        }
        long now = FBUtilities.nowInSeconds();
        SinglePartitionReadCommand asked = SinglePartitionReadCommand.fullPartitionRead(
                        table.store().metadata(), now, shard)
                .withUpdatedLimit(DataLimits.cqlLimits(DataLimits.NO_LIMIT, PER_SHARD));
        MeteredReadCommand read = new MeteredReadCommand(asked, true, new ReadBudget(1 << 20).new Share(1 << 20));
        DataLimits.Counter merged = read.limits().newCounter(now, true, true, false);
        Replica self = SystemReplicas.getSystemReplica(FBUtilities.getBroadcastAddressAndPort());
        AtomicInteger rows = new AtomicInteger();
        try (ReadExecutionController controller = read.executionController();
                UnfilteredPartitionIterator answer = ShortReadProtection.extend(
                        self,
                        () -> {},
                        read.executeLocally(controller),
                        read,
                        merged,
                        RequestTime.forImmediateExecution(),
                        false);
                UnfilteredPartitionIterator counted = areHidden ? answer : merged.applyTo(answer)) {
            while (counted.hasNext()) {
                try (UnfilteredRowIterator partition = counted.next()) {
                    partition.forEachRemaining(row -> rows.incrementAndGet());
                }
            }
        }
        return new Outcome(rows.get(), (int)
                table.store().metric.shortReadProtectionRequests.getCount());
    }
}
