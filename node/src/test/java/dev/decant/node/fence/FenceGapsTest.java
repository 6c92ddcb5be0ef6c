package dev.decant.node.fence;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.bulk.FenceMarkers;
import dev.decant.node.StorageEngine;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.bulk.StatusGossip.RingMember;
import dev.decant.node.internals.LocalSchema;
import dev.decant.node.internals.Patches;
import dev.decant.protocol.port.Unavailable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.streaming.CassandraIncomingFile;
import org.apache.cassandra.db.streaming.CassandraStreamReceiver;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.MessagingService;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.streaming.IncomingStream;
import org.apache.cassandra.streaming.PreviewKind;
import org.apache.cassandra.streaming.StreamOperation;
import org.apache.cassandra.streaming.StreamReceiveTask;
import org.apache.cassandra.streaming.StreamSession;
import org.apache.cassandra.streaming.async.NettyStreamingConnectionFactory;
import org.apache.cassandra.utils.FBUtilities;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The ways past a fence that no message takes: the end of a stream, and the loss of the marker. */
@Timeout(300)
class FenceGapsTest {
    private static final AtomicInteger SITES = new AtomicInteger();

    private final String site = "site" + SITES.incrementAndGet();
    private final InetAddressAndPort peer = InetAddressAndPort.getByName("127.0.1." + SITES.get());
    private final RetiredSites retired =
            RetiredSites.among(List.of(new RingMember("peer", site, peer.getHostAddress(false))));
    private final CompletableFuture<Void> adding = new CompletableFuture<>();
    private final CompletableFuture<Void> mayAdd = new CompletableFuture<>();
    private final Path runDir;
    private final FenceKeeper keeper;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        Patches.install();
        StorageEngine.start(dir);
    }

    FenceGapsTest(@TempDir Path runDir) throws IOException {
        this.runDir = runDir;
        keeper = start(/* isDiskIntact= */ true);
    }

    @Test
    void aStreamThatHasAllItsFilesAddsNoneAfterTheFence() throws IllegalAccessException {
        keeper.fence(List.of(site));
        mayAdd.complete(null);
        endAStream().join();

        assertThat(adding).isNotDone();
    }

    @Test
    void theFenceWaitsForAStreamThatIsAddingItsFiles() throws IllegalAccessException, InterruptedException {
        endAStream();
        adding.join();
        CompletableFuture<Void> fenced =
                CompletableFuture.runAsync(() -> keeper.fence(List.of(site)), task -> new Thread(task).start());
        while (!retired.contains(peer)) {
            Thread.sleep(10);
        }

        assertThatThrownBy(() -> fenced.get(2_000, MILLISECONDS)).isInstanceOf(TimeoutException.class);
        mayAdd.complete(null);
        fenced.join();
    }

    @Test
    void aNodeThatHasLostItsMarkerFencesAgainThoughNobodyTellsIt() throws IOException {
        fenceAndLoseTheMarker();
        start(/* isDiskIntact= */ false).tick();

        assertThat(retired.contains(peer)).isTrue();
    }

    @Test
    void itDoesSoBeforeItFirstAnswers() throws IOException {
        fenceAndLoseTheMarker();
        start(/* isDiskIntact= */ false).fence(List.of());

        assertThat(retired.contains(peer)).isTrue();
    }

    @Test
    void aNodeWhoseDiskAndNoteMayBothBeOldAsksWhoIsRetired() throws IOException {
        createAKeyspaceOfThisSite();
        keeper.fence(List.of());
        FenceKeeper restarted = start(/* isDiskIntact= */ false);
        String doubt = restarted.doubt();
        assertThat(doubt).isNotEmpty();

        restarted.vouch("of an earlier run", List.of());
        assertThat(restarted.doubt()).isEqualTo(doubt);
        restarted.vouch(doubt, List.of(site));
        assertThat(restarted.doubt()).isEmpty();
        assertThat(retired.contains(peer)).isTrue();
    }

    @Test
    void soDoesOneThatHasNoNote() throws IOException {
        createAKeyspaceOfThisSite();

        assertThat(start(/* isDiskIntact= */ false).doubt()).isNotEmpty();
    }

    @Test
    void theNoteOfAnotherClusterOrNodeFencesNobody() throws IOException {
        keeper.fence(List.of(site));

        assertThat(noted("node", "new", "secret")).contains(site);
        assertThat(noted("node", "another")).isEmpty();
        assertThat(noted("another", "secret")).isEmpty();
    }

    @Test
    void aRingThatIsFoundedAnewForgetsTheFencesOfTheLast() throws IOException {
        keeper.fence(List.of(site));
        new FenceCopy(runDir, "node", List.of("secret"), Set.of(site)).clear();

        assertThat(noted("node", "secret")).isEmpty();
    }

    @Test
    void aKeyspaceThatWasLostWithEveryDiskIsNamed() {
        assertThatThrownBy(() -> RowTable.of("decant_lost"))
                .isInstanceOf(Unavailable.class)
                .hasMessageContaining("decant_lost");
    }

    private FenceKeeper start(boolean isDiskIntact) throws IOException {
        FenceCopy copy = new FenceCopy(runDir, "node", List.of("secret"), Set.of(site));
        return new FenceKeeper(retired, List.of(), List.of(peer), copy, isDiskIntact, /* holdsCatalog= */ false);
    }

    private void createAKeyspaceOfThisSite() {
        LocalSchema.edit(() -> LocalSchema.createKeyspace("decant_" + site, Set.of(retired.ownSite())))
                .join();
    }

    private Set<String> noted(String node, String... secrets) throws IOException {
        return new FenceCopy(runDir, node, List.of(secrets), Set.of(site)).sites();
    }

    private void fenceAndLoseTheMarker() {
        keeper.fence(List.of(site));
        String marker = FenceMarkers.nameOf(retired.names());
        Schema.instance.transform(schema -> schema.without(marker));
        assertThat(retired.contains(peer)).isFalse();
    }

    /** Cassandra's own task gets its last file from the peer, and is then aborted in vain. */
    private CompletableFuture<Void> endAStream() throws IllegalAccessException {
        ColumnFamilyStore table = StorageEngine.createRowTable().store();
        CompletableFuture<Void> ended = new CompletableFuture<>();
        StreamSession stream =
                new StreamSession(
                        StreamOperation.REPAIR,
                        peer,
                        new NettyStreamingConnectionFactory(),
                        null,
                        MessagingService.current_version,
                        true,
                        0,
                        null,
                        PreviewKind.NONE) {
                    @Override
                    public StreamOperation streamOperation() {
                        return StreamOperation.REPAIR;
                    }
                };
        StreamReceiveTask task = new StreamReceiveTask(stream, table.metadata().id, 0, 0);
        task.getReceiver().abort();
        FBUtilities.getProtectedField(StreamReceiveTask.class, "receiver")
                .set(task, new CassandraStreamReceiver(table, stream, 0) {
                    @Override
                    public synchronized void received(IncomingStream file) {}

                    @Override
                    public void finished() {
                        adding.complete(null);
                        mayAdd.join();
                        abort();
                    }

                    @Override
                    public void cleanup() {
                        ended.complete(null);
                    }
                });
        task.received(new CassandraIncomingFile(table, stream, null) {
            @Override
            public synchronized long getSize() {
                return 0;
            }

            @Override
            public int getNumFiles() {
                return 0;
            }

            @Override
            public TableId getTableId() {
                return table.metadata().id;
            }
        });
        task.abort();
        return ended;
    }
}
