package dev.decant.node.reads;

import dev.decant.node.internals.SizeTrackedRead;
import org.apache.cassandra.db.ReadExecutionController;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.partitions.UnfilteredPartitionIterator;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.transform.Transformation;

/**
 * A read that charges each row of the coordinator's own replica to a share. Other replicas get it as an ordinary read
 * that tracks warnings, and so hold it to {@code local_read_size_fail_threshold}.
 */
final class MeteredReadCommand extends SizeTrackedRead {
    private final ReadBudget.Share share;

    MeteredReadCommand(SinglePartitionReadCommand read, boolean repairs, ReadBudget.Share share) {
        super(read, repairs);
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
                throw tooLarge(row.dataSize(), "the node has no room for this read");
            }
            return row;
        }
    }
}
