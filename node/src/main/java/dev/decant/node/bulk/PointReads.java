package dev.decant.node.bulk;

import dev.decant.bulk.BulkNode.LocalRow;
import dev.decant.bulk.BulkNode.RowRef;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.ReadExecutionController;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.RowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.io.FSError;
import org.apache.cassandra.io.sstable.CorruptSSTableException;
import org.apache.cassandra.locator.AbstractReplicationStrategy;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.JVMStabilityInspector;

/** This replica's part in servers' quorum reads. It runs on the connection's own thread, so a call wakes no other. */
final class PointReads {
    /** A row is on the heap before its size is known, so this bounds memory as well as the disk's queue. */
    private final Semaphore readers = new Semaphore(DatabaseDescriptor.getConcurrentReaders());

    List<LocalRow> get(List<RowRef> keys) {
        readers.acquireUninterruptibly();
        try {
            return keys.stream().map(PointReads::get).toList();
        } catch (CorruptSSTableException | FSError damage) {
            JVMStabilityInspector.inspectThrowable(damage);
            throw damage;
        } finally {
            readers.release();
        }
    }

    private static LocalRow get(RowRef ref) {
        RowTable table = RowTable.of(ref.in().keyspace());
        Storage storage = ref.in().storage();
        DecoratedKey partition =
                table.partition(storage, storage.shardOf(ref.key().hash()));
        LocalRow row = read(table, partition, ref.key());
        // The caller's picture of the ring may be wrong, and "no such row" from a stranger must not count.
        AbstractReplicationStrategy strategy = table.store().keyspace.getReplicationStrategy();
        if (strategy.getLocalReplicaFor(partition.getToken()) == null
                || ConsistencyLevel.localQuorumForOurDc(strategy) > ref.quorum()) {
            throw new Unavailable("it is not one of a quorum of " + ref.quorum() + " for a shard of " + storage);
        }
        return row;
    }

    private static LocalRow read(RowTable table, DecoratedKey partition, Key key) {
        long now = FBUtilities.nowInSeconds();
        SinglePartitionReadCommand command = SinglePartitionReadCommand.create(
                table.store().metadata(),
                now,
                partition,
                Clustering.make(ByteBufferUtil.bytes(key.hash()), ByteBuffer.wrap(key.bytes())));
        try (ReadExecutionController controller = command.executionController();
                RowIterator rows =
                        UnfilteredRowIterators.filter(command.queryMemtableAndDisk(table.store(), controller), now)) {
            return rows.hasNext() ? answer(rows.next(), table) : LocalRow.ABSENT;
        }
    }

    private static LocalRow answer(Row row, RowTable table) {
        Cell<?> cell = row.getCell(table.cellColumn());
        int bytes = cell == null ? 0 : cell.valueSize();
        return cell == null || bytes == 0 || bytes > LocalRow.MAX_BYTES
                ? LocalRow.withheld(bytes)
                : new LocalRow(cell.timestamp(), ByteBufferUtil.getArray(cell.buffer()), 0);
    }
}
