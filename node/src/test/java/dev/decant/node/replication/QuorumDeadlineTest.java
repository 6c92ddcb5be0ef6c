package dev.decant.node.replication;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.decant.node.StorageEngine;
import dev.decant.node.bulk.ChangeRecorder;
import dev.decant.node.bulk.WriteHook;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.reads.BoundedQueryHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.cassandra.concurrent.ImmediateExecutor;
import org.apache.cassandra.concurrent.Stage;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.cql3.BatchQueryOptions;
import org.apache.cassandra.cql3.CQLStatement;
import org.apache.cassandra.cql3.QueryOptions;
import org.apache.cassandra.cql3.statements.BatchStatement;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.exceptions.WriteTimeoutException;
import org.apache.cassandra.locator.ReplicaPlans;
import org.apache.cassandra.service.QueryState;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.transport.Dispatcher.RequestTime;
import org.apache.cassandra.utils.FBUtilities;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ring of one node, whose coordinator applies a write on its own thread. So a write that stands still freezes it. */
class QuorumDeadlineTest {
    private static final QueryOptions OPTIONS = QueryOptions.forInternalCalls(ConsistencyLevel.QUORUM, List.of());
    private static final Duration SHORT = Duration.ofMillis(300);

    private static volatile Duration freeze = Duration.ZERO;

    private final String keyspace = StorageEngine.createRowTable().store().getKeyspaceName();
    private final BoundedQueryHandler handler = new BoundedQueryHandler();

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        StorageEngine.start(dir);
        ChangeRecorder.start(new ChangeLogFolder(dir.resolve("changes"), 1 << 20, ChangeLogFolder.History.ALTERED));
        StorageService.instance.getTokenMetadata().updateNormalToken(token(), FBUtilities.getBroadcastAddressAndPort());
        Stage.MUTATION.unsafeSetExecutor(ImmediateExecutor.INSTANCE);
        WriteHook.onPurge((storage, micros) -> Uninterruptibles.sleepUninterruptibly(freeze));
    }

    @ParameterizedTest
    @ValueSource(strings = {"plain", "prepared", "batch"})
    void aCoordinatorThatWasFrozenPastItsTimeoutDoesNotAcknowledge(String kind) {
        set(Duration.ofSeconds(10), Duration.ZERO);
        assertThatNoException().isThrownBy(() -> write(kind));

        set(SHORT, SHORT.multipliedBy(2));
        assertThatThrownBy(() -> write(kind)).isInstanceOf(WriteTimeoutException.class);
    }

    @Test
    void aPushCountsNoLateAnswerButMayBeAskedLate() {
        set(SHORT, Duration.ZERO);
        var plan = ReplicaPlans.forWrite(Keyspace.open(keyspace), ConsistencyLevel.ONE, token(), ReplicaPlans.writeAll);
        var late = QuorumDeadline.answersTo(plan, RequestTime.forImmediateExecution());
        var early = QuorumDeadline.answersTo(plan, RequestTime.forImmediateExecution());

        set(Duration.ofSeconds(10), Duration.ZERO);
        early.onResponse(null);
        set(SHORT, Duration.ZERO);
        Uninterruptibles.sleepUninterruptibly(SHORT.multipliedBy(2));
        late.onResponse(null);

        assertThatNoException().isThrownBy(early::get);
        assertThatThrownBy(late::get).isInstanceOf(WriteTimeoutException.class);
    }

    private static Token token() {
        return DatabaseDescriptor.getPartitioner().getRandomToken();
    }

    private static void set(Duration timeout, Duration frozenFor) {
        DatabaseDescriptor.setWriteRpcTimeout(timeout.toMillis());
        DatabaseDescriptor.setReadRpcTimeout(timeout.toMillis());
        freeze = frozenFor;
    }

    private void write(String kind) {
        QueryState state = QueryState.forInternalCalls();
        String delete = "DELETE FROM %s.rows WHERE storage = 0x%s AND shard = 0".formatted(keyspace, "0".repeat(32));
        CQLStatement statement = handler.parse(
                kind.equals("batch") ? "BEGIN UNLOGGED BATCH " + delete + " APPLY BATCH" : delete, state, OPTIONS);
        RequestTime now = RequestTime.forImmediateExecution();
        if (statement instanceof BatchStatement batch) {
            handler.processBatch(batch, state, BatchQueryOptions.withoutPerStatementVariables(OPTIONS), Map.of(), now);
        } else if (kind.equals("prepared")) {
            handler.processPrepared(statement, state, OPTIONS, Map.of(), now);
        } else {
            handler.process(statement, state, OPTIONS, Map.of(), now);
        }
    }
}
