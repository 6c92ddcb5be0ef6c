package dev.decant.node.fence;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.node.StorageEngine;
import dev.decant.node.bulk.ChangeRecorder;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.bulk.StatusGossip.RingMember;
import dev.decant.node.bulk.WriteHook;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.internals.MessageHooks;
import dev.decant.node.replication.CrossSiteWrites;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.marshal.ByteBufferAccessor;
import org.apache.cassandra.db.marshal.CompositeType;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.FBUtilities;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's real path for the writes of another site, in which one stands still while that site is fenced. */
@Timeout(300)
class FenceKeeperTest {
    private static final Executor OWN_THREAD = task -> new Thread(task).start();
    private static final AtomicInteger SITES = new AtomicInteger();

    /** Where a write stands still. */
    private record Stop(CompletableFuture<Void> reached, CompletableFuture<Void> released) {
        Stop() {
            this(new CompletableFuture<>(), new CompletableFuture<>());
        }

        void pass() {
            reached.complete(null);
            released.join();
        }
    }

    private final String site = "site" + SITES.incrementAndGet();
    private final InetAddressAndPort peer = InetAddressAndPort.getByName("127.0.1." + SITES.get());
    private final RetiredSites retired =
            RetiredSites.among(List.of(new RingMember("peer", site, peer.getHostAddress(false))));
    private final CrossSiteWrites batches = new CrossSiteWrites(Set.of(peer), retired.arrivals());
    private final RowTable table = StorageEngine.createRowTable();
    private final Stop afterTheFilter = new Stop();
    private final Stop atTheMemtable = new Stop();
    private final FenceKeeper keeper;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        // A flush waits for most writes that are under way, but only by the way, and not for those that begin after it.
        System.setProperty("cassandra.test.flush_local_schema_changes", "false");
        StorageEngine.start(dir);
        ChangeRecorder.start(new ChangeLogFolder(dir.resolve("changes"), 1 << 20, ChangeLogFolder.History.ALTERED));
        DatabaseDescriptor.setWriteRpcTimeout(Duration.ofHours(1).toMillis());
        StorageService.instance
                .getTokenMetadata()
                .updateNormalToken(
                        DatabaseDescriptor.getPartitioner().getRandomToken(), FBUtilities.getBroadcastAddressAndPort());
        MessageHooks.filterOutbound((message, to) -> false);
    }

    FenceKeeperTest(@TempDir Path runDir) throws IOException {
        MessagingService.instance().inboundSink.clear();
        WriteHook.markWritesOf(Set.of(peer), retired.arrivals());
        batches.install();
        MessageHooks.beforeHandling(Verb.MUTATION_REQ, write -> afterTheFilter.pass());
        keeper = new FenceKeeper(
                retired,
                List.of(),
                List.of(peer),
                new FenceCopy(runDir, "node", List.of(), Set.of()),
                /* isDiskIntact= */ true,
                /* holdsCatalog= */ true);
        keeper.caughtUp();
        WriteHook.onPurge((storage, micros) -> atTheMemtable.pass());
    }

    @Test
    void aWriteThatHasPassedTheFilterIsNotStoredAfterTheFence() {
        atTheMemtable.released.complete(null);
        CompletableFuture<Void> handled = CompletableFuture.runAsync(handling(write()), OWN_THREAD);
        afterTheFilter.reached.join();

        keeper.fence(List.of(site));
        afterTheFilter.released.complete(null);
        handled.join();

        assertThat(atTheMemtable.reached).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFenceWaitsForAWriteThatIsBeingStored(boolean inABatch) throws InterruptedException {
        afterTheFilter.released.complete(null);
        Message<Mutation> write = write();
        if (inABatch) {
            assertThat(batches.takes(write, handling(write))).isTrue();
        } else {
            OWN_THREAD.execute(handling(write));
        }
        atTheMemtable.reached.join();

        CompletableFuture<Void> fenced = CompletableFuture.runAsync(() -> keeper.fence(List.of(site)), OWN_THREAD);
        try {
            while (!retired.contains(peer) && !fenced.isDone()) {
                Thread.sleep(10);
            }
            assertThatThrownBy(() -> fenced.get(500, MILLISECONDS)).isInstanceOf(TimeoutException.class);
        } finally {
            atTheMemtable.released.complete(null);
        }
        fenced.join();
    }

    private Message<Mutation> write() {
        PartitionUpdate purge = PartitionUpdate.fullPartitionDelete(
                table.store().metadata(),
                CompositeType.build(ByteBufferAccessor.instance, ByteBuffer.allocate(16), ByteBuffer.allocate(4)),
                1,
                FBUtilities.nowInSeconds());
        return Message.builder(Verb.MUTATION_REQ, new Mutation(purge))
                .from(peer)
                .build();
    }

    private static Runnable handling(Message<?> message) {
        return () -> MessagingService.instance().inboundSink.accept(message);
    }
}
