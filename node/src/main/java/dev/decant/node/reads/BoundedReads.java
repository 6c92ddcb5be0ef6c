package dev.decant.node.reads;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.cql3.QueryOptions;
import org.apache.cassandra.cql3.ResultSet;
import org.apache.cassandra.cql3.selection.ResultSetBuilder;
import org.apache.cassandra.cql3.statements.SelectStatement;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.SinglePartitionReadCommand.Group;
import org.apache.cassandra.db.partitions.PartitionIterator;
import org.apache.cassandra.db.rows.RowIterator;
import org.apache.cassandra.exceptions.ReadSizeAbortException;
import org.apache.cassandra.exceptions.RequestFailureReason;
import org.apache.cassandra.service.QueryState;
import org.apache.cassandra.transport.Connection;
import org.apache.cassandra.transport.Dispatcher.RequestTime;
import org.apache.cassandra.transport.messages.ResultMessage;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.memory.BufferPools;

/**
 * Coordinates reads of documents within a budget. Every refusal is the failure that Cassandra gives for a read over
 * {@code local_read_size_fail_threshold}, so a client treats these nodes and stock ones alike.
 *
 * <p>The catalog is left out. Cassandra counts tombstones toward that threshold, so a read of a partition with many erased
 * lines would be refused for good.
 */
final class BoundedReads {
    /** A byte that was read is on the heap up to three times: in an answer's buffer, its slack, and the result. */
    private static final int HEAP_PER_BUDGET = 16;

    private static final int HEAP_PER_UNSENT = 8;

    /** Beside a quorum's answers after a digest mismatch: the first answer, and one of a speculative read. */
    private static final int FIRST_ANSWERS = 2;

    private final ReadBudget withinSite;

    /** Apart, since these keep what they have read for seconds while a site is cut off. */
    private final ReadBudget acrossSites;

    private final long mostUnsent;

    BoundedReads(long heapBytes) {
        withinSite = new ReadBudget(heapBytes / HEAP_PER_BUDGET);
        acrossSites = new ReadBudget(heapBytes / HEAP_PER_BUDGET / 2);
        mostUnsent = heapBytes / HEAP_PER_UNSENT;
    }

    /** Plain reads of named shards, as Decant sends them. Their result is always one page. */
    static boolean covers(SelectStatement select, QueryOptions options) {
        return select.table().equals("rows")
                && !select.getRestrictions().isKeyRange()
                && select.getAggregationSpec(options) == null
                && select.parameters.orderings.isEmpty()
                && options.getPagingState() == null;
    }

    ResultMessage execute(
            SelectStatement select, QueryState state, QueryOptions options, boolean repairs, RequestTime time) {
        select.authorize(state.getClientState());
        long now = options.getNowInSeconds(state);
        if (!(select.getQuery(options, now) instanceof Group reads)) {
            // Its conditions match no row.
            return select.execute(state, options, time);
        }
        ConsistencyLevel level = options.getConsistency();
        long mostBytes = DatabaseDescriptor.getLocalReadSizeFailThreshold().toBytes();
        int answers =
                FIRST_ANSWERS + level.blockFor(Keyspace.open(select.keyspace()).getReplicationStrategy());
        ReadBudget budget = level.isDatacenterLocal() ? withinSite : acrossSites;
        try (ReadBudget.Share share = budget.new Share(answers * mostBytes);
                RemoteReads remote = new RemoteReads(share);
                PartitionIterator partitions =
                        metered(reads, repairs, share).execute(level, state.getClientState(), time)) {
            ResultSetBuilder result = new ResultSetBuilder(
                    select.getResultMetadata(), select.getSelection().newSelectors(options), /* unmask= */ false);
            while (partitions.hasNext()) {
                try (RowIterator partition = partitions.next()) {
                    select.processPartition(partition, options, result, now);
                }
            }
            return answer(result.build(), level, mostBytes);
        }
    }

    private static Group metered(Group reads, boolean repairs, ReadBudget.Share share) {
        return Group.create(
                reads.queries.stream()
                        .<SinglePartitionReadCommand>map(read -> new MeteredReadCommand(read, repairs, share))
                        .toList(),
                reads.limits());
    }

    private ResultMessage answer(ResultSet result, ConsistencyLevel level, long mostBytes) {
        long bytes = bytesOf(result);
        if (bytes > mostBytes) {
            throw refusal("the result is too large", level);
        }
        return bytes <= ReadBudget.FREE_BYTES
                ? new ResultMessage.Rows(result)
                : new ResultMessage.Rows(result) {
                    /** Cassandra queues answers without limit for a client that has stopped reading. */
                    @Override
                    public void attach(Connection client) {
                        if (!client.channel().isWritable()
                                && BufferPools.forNetworking().usedSizeInBytes() > mostUnsent) {
                            throw refusal("earlier results have not been read", level);
                        }
                        super.attach(client);
                    }
                };
    }

    private static long bytesOf(ResultSet result) {
        long bytes = 0;
        for (List<ByteBuffer> row : result.rows) {
            for (ByteBuffer value : row) {
                bytes += value == null ? 0 : value.remaining();
            }
        }
        return bytes;
    }

    private static ReadSizeAbortException refusal(String why, ConsistencyLevel level) {
        return new ReadSizeAbortException(
                why,
                level,
                0,
                0,
                false,
                Map.of(FBUtilities.getBroadcastAddressAndPort(), RequestFailureReason.READ_SIZE));
    }
}
