package dev.decant.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.node.internals.MessageHooks;
import dev.decant.node.internals.Overrides;
import dev.decant.node.internals.StageExecutor;
import dev.decant.node.internals.Stages;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.cassandra.concurrent.Stage;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.NoPayload;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.transport.Dispatcher;
import org.apache.cassandra.utils.FBUtilities;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What Cassandra does behind the back doors whose change no test on a cluster would be sure to notice. */
class InternalsTest {
    private final List<String> seen = new ArrayList<>();

    @BeforeAll
    static void startCassandra(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        StorageEngine.start(dir);
    }

    @Test
    void theLastInboundFilterRunsFirstAndStopsAMessageUntilItIsRemoved() {
        Message<?> echo = Message.out(Verb.ECHO_REQ, NoPayload.noPayload);
        MessageHooks.filterInbound(message -> !seen.add("first"));
        Predicate<Message<?>> last = message -> !seen.add("last");
        MessageHooks.filterInbound(last);

        MessagingService.instance().inboundSink.accept(echo);
        MessageHooks.removeInboundFilter(last);
        MessagingService.instance().inboundSink.accept(echo);

        assertThat(seen).containsExactly("last", "first");
    }

    @Test
    void anOutboundHookRunsOnTheThreadThatSends() throws IOException {
        List<Thread> threads = new ArrayList<>();
        MessageHooks.filterOutbound((message, to) -> false);
        MessageHooks.beforeSending(Verb.ECHO_REQ, (message, to) -> threads.add(Thread.currentThread()));

        MessagingService.instance()
                .send(Message.out(Verb.ECHO_REQ, NoPayload.noPayload), InetAddressAndPort.getByName("127.0.0.2"));

        assertThat(threads).containsExactly(Thread.currentThread());
    }

    @Test
    void everyStageOfARequestGetsTheNewExecutor() throws IllegalAccessException {
        Stages.replaceExecutors((write, task) -> false);

        assertThat(List.of(Stage.READ, Stage.MUTATION, Stage.REQUEST_RESPONSE))
                .allMatch(stage -> stage.executor() instanceof StageExecutor);
        assertThat(FBUtilities.getProtectedField(Dispatcher.class, "requestExecutor")
                        .get(null))
                .isInstanceOf(StageExecutor.class);
    }

    @Test
    void aHostIdThatWasSavedIsKept() {
        UUID id = new UUID(1, 2);
        Overrides.saveHostId(id);
        SystemKeyspace.persistLocalMetadata();

        assertThat(SystemKeyspace.getOrInitializeLocalHostId()).isEqualTo(id);
    }

    @Test
    void aRefreshPutsCassandrasOwnSpeculationDelayBack() {
        ColumnFamilyStore table = Keyspace.open("system").getColumnFamilyStore(SystemKeyspace.LOCAL);
        table.metric.coordinatorReadLatency.update(Duration.ofMillis(1));
        table.sampleReadLatencyMicros = Long.MAX_VALUE;

        Overrides.refreshSpeculationDelays();

        assertThat(table.sampleReadLatencyMicros).isLessThan(Long.MAX_VALUE);
    }
}
