package dev.decant.node.internals;

import org.apache.cassandra.db.MessageParams;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.filter.DataLimits;
import org.apache.cassandra.db.filter.LocalReadSizeTooLargeException;
import org.apache.cassandra.net.ParamType;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.reads.repair.ReadRepairStrategy;

/** A copy of a read that replicas hold to {@code local_read_size_fail_threshold}, and whose local part can be overridden. */
public abstract class SizeTrackedRead extends SinglePartitionReadCommand {
    protected SizeTrackedRead(SinglePartitionReadCommand read, boolean repairs) {
        super(
                read.isDigestQuery(),
                read.digestVersion(),
                read.acceptsTransient(),
                repairs ? read.metadata() : withoutReadRepair(read.metadata()),
                read.nowInSec(),
                read.columnFilter(),
                read.rowFilter(),
                asPlainLimit(read.limits()),
                read.partitionKey(),
                read.clusteringIndexFilter(),
                read.indexQueryPlan(),
                /* trackWarnings= */ true,
                read.dataRange());
    }

    /**
     * The same for one partition. But under a {@code PER PARTITION LIMIT}, a coordinator whose replicas differ asks each for
     * more, however few rows it gave: one after another, and for every shard of the statement, which then times out.
     */
    private static DataLimits asPlainLimit(DataLimits limits) {
        return limits.isDistinct()
                ? limits
                : DataLimits.cqlLimits(Math.min(limits.count(), limits.perPartitionCount()));
    }

    /** A coordinator goes by the read's own copy of the table's options. */
    private static TableMetadata withoutReadRepair(TableMetadata table) {
        return table.withSwapped(
                table.params.unbuild().readRepair(ReadRepairStrategy.NONE).build());
    }

    /** To be thrown on the thread that reads. The coordinator then treats the read as one over the threshold. */
    protected static RuntimeException tooLarge(long bytes, String why) {
        // Cassandra answers a rejected read with no rows. Only this parameter tells that from an empty shard.
        MessageParams.add(ParamType.LOCAL_READ_SIZE_FAIL, bytes);
        return new LocalReadSizeTooLargeException(why);
    }
}
