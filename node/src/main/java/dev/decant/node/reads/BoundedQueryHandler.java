package dev.decant.node.reads;

import dev.decant.bulk.BulkNode;
import dev.decant.node.integrity.DiskWatchdog;
import dev.decant.node.replication.QuorumDeadline;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.cql3.BatchQueryOptions;
import org.apache.cassandra.cql3.CQLStatement;
import org.apache.cassandra.cql3.QueryHandler;
import org.apache.cassandra.cql3.QueryOptions;
import org.apache.cassandra.cql3.QueryProcessor;
import org.apache.cassandra.cql3.statements.BatchStatement;
import org.apache.cassandra.cql3.statements.ModificationStatement;
import org.apache.cassandra.cql3.statements.SelectStatement;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.db.WriteType;
import org.apache.cassandra.exceptions.OverloadedException;
import org.apache.cassandra.exceptions.ReadTimeoutException;
import org.apache.cassandra.exceptions.WriteTimeoutException;
import org.apache.cassandra.service.ClientState;
import org.apache.cassandra.service.QueryState;
import org.apache.cassandra.transport.Dispatcher.RequestTime;
import org.apache.cassandra.transport.messages.ResultMessage;
import org.apache.cassandra.utils.MD5Digest;

/**
 * Gives prepared reads of documents to {@link BoundedReads}, and all else to Cassandra, and holds both to the
 * {@link QuorumDeadline}. Cassandra makes it by name.
 */
public final class BoundedQueryHandler implements QueryHandler {
    /** Once gossip has started, so that the snitch does not wait for the answer to a read that was held back. */
    public static void install() {
        if (DatabaseDescriptor.getLocalReadSizeFailThreshold() == null) {
            throw new IllegalStateException("set local_read_size_fail_threshold: 4MiB in cassandra.yaml");
        }
        RemoteReads.install();
    }

    private final BoundedReads reads = new BoundedReads(Runtime.getRuntime().maxMemory());

    @Override
    public ResultMessage processPrepared(
            CQLStatement statement,
            QueryState state,
            QueryOptions options,
            Map<String, ByteBuffer> payload,
            RequestTime time) {
        refuseIfStalled();
        boolean repairs = payload == null || !payload.containsKey(BulkNode.WITHOUT_READ_REPAIR);
        ResultMessage result = statement instanceof SelectStatement select && BoundedReads.covers(select, options)
                ? reads.execute(select, state, options, repairs, time)
                : QueryProcessor.instance.processPrepared(statement, state, options, payload, time);
        return ifInTime(result, statement, options.getConsistency(), time);
    }

    @Override
    public ResultMessage process(
            CQLStatement statement,
            QueryState state,
            QueryOptions options,
            Map<String, ByteBuffer> payload,
            RequestTime time) {
        ResultMessage result = QueryProcessor.instance.process(statement, state, options, payload, time);
        return ifInTime(result, statement, options.getConsistency(), time);
    }

    @Override
    public ResultMessage processBatch(
            BatchStatement statement,
            QueryState state,
            BatchQueryOptions options,
            Map<String, ByteBuffer> payload,
            RequestTime time) {
        refuseIfStalled();
        ResultMessage result = QueryProcessor.instance.processBatch(statement, state, options, payload, time);
        return ifInTime(result, statement, options.getConsistency(), time);
    }

    /** Not for plain statements: by those a driver learns of the ring, and it may have only this node to ask. */
    private static void refuseIfStalled() {
        if (DiskWatchdog.NODE.isSilent()) {
            throw new OverloadedException("its disk has stalled");
        }
    }

    /** A change of the schema counts no replicas, and may take as long as it likes. */
    private static ResultMessage ifInTime(
            ResultMessage result, CQLStatement statement, ConsistencyLevel level, RequestTime time) {
        if (QuorumDeadline.hasPassed(time)) {
            if (statement instanceof SelectStatement) {
                throw new ReadTimeoutException(level, 0, 1, /* dataPresent= */ false);
            }
            if (statement instanceof ModificationStatement || statement instanceof BatchStatement) {
                throw new WriteTimeoutException(WriteType.SIMPLE, level, 0, 1);
            }
        }
        return result;
    }

    @Override
    public CQLStatement parse(String query, QueryState state, QueryOptions options) {
        return QueryProcessor.instance.parse(query, state, options);
    }

    @Override
    public ResultMessage.Prepared prepare(String query, ClientState state, Map<String, ByteBuffer> payload) {
        return QueryProcessor.instance.prepare(query, state, payload);
    }

    @Override
    public Prepared getPrepared(MD5Digest id) {
        return QueryProcessor.instance.getPrepared(id);
    }
}
