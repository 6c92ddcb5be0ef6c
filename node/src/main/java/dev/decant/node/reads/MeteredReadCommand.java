package dev.decant.node.reads;

import org.apache.cassandra.db.MessageParams;
import org.apache.cassandra.db.ReadExecutionController;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.filter.LocalReadSizeTooLargeException;
import org.apache.cassandra.db.partitions.UnfilteredPartitionIterator;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.transform.Transformation;
import org.apache.cassandra.net.ParamType;

/**
 * A read that charges each row of the coordinator's own replica to a share. Other replicas get it as an ordinary read
 * that tracks warnings, and so hold it to {@code local_read_size_fail_threshold}.
 */
final class MeteredReadCommand extends SinglePartitionReadCommand {
    private final ReadBudget.Share share;

    MeteredReadCommand(SinglePartitionReadCommand read, ReadBudget.Share share) {
        super(
                read.isDigestQuery(),
                read.digestVersion(),
                read.acceptsTransient(),
                read.metadata(),
                read.nowInSec(),
                read.columnFilter(),
                read.rowFilter(),
                read.limits(),
                read.partitionKey(),
                read.clusteringIndexFilter(),
                read.indexQueryPlan(),
                /* trackWarnings= */ true,
                read.dataRange());
        this.share = share;
    }

    @Override
    public UnfilteredPartitionIterator executeLocally(ReadExecutionController controller) {
        return Transformation.apply(super.executeLocally(controller), new Meter());
    }

    private final class Meter extends Transformation<UnfilteredRowIterator> {
        @Override
        protected UnfilteredRowIterator applyToPartition(UnfilteredRowIterator partition) {
            return Transformation.apply(partition, this);
        }

        @Override
        protected Row applyToRow(Row row) {
            if (!share.tryTake(row.dataSize())) {
                // Cassandra answers a rejected read with no rows. Only this parameter tells that from an empty shard.
                MessageParams.add(ParamType.LOCAL_READ_SIZE_FAIL, (long) row.dataSize());
                throw new LocalReadSizeTooLargeException("the node has no room for this read");
            }
            return row;
        }
    }
}
