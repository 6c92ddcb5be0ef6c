package dev.decant.lab.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.operations.role.StorePorts;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.server.StoreConfig;
import dev.decant.store.catalog.StoreAccess;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Network;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.transfer.TransferCalls;
import dev.decant.wire.WireNetwork;
import dev.decant.wire.process.NettyLoop;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The contracts of the ports, on real sockets and disks, with three replicas in each of two sites. */
@Timeout(600)
class RealNodesIT {
    private static Nodes nodes;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        nodes = new Nodes(dir);
    }

    @AfterAll
    static void stop() {
        nodes.loop.close();
        nodes.cluster.close();
    }

    @Nested
    class Metadata extends MetadataStoreContract {
        Metadata() {
            super(nodes);
        }
    }

    @Nested
    class Rows extends RowsContract {
        Rows() {
            super(nodes);
        }
    }

    private static final class Nodes implements Subject {
        private static final Duration PATIENCE = Duration.ofMinutes(3);

        private final NettyLoop loop = new NettyLoop(Clock.systemUTC());
        private final LocalCluster cluster;
        private final List<StoreClient> clients;
        private volatile boolean isCut;

        Nodes(Path dir) {
            cluster = LocalCluster.up(
                    dir,
                    new ClusterShape()
                            .frugal(true)
                            .sites(2)
                            .nodes(3)
                            .sharedRing(true)
                            .servers(1)
                            .movers(0)
                            .nodeHeapMiB(512));
            clients = cluster.sites().stream().map(this::clientIn).toList();
            clients.forEach(client -> call(0, ports -> client.readCharter()));
        }

        private StoreClient clientIn(String site) {
            StoreConfig config = cluster.store(site);
            Network wire = new WireNetwork(loop, config.credentials());
            // A cut reaches only the cluster's own processes.
            Network network = (address, isFar, lane, request, timeout) -> isFar && isCut
                    ? CompletableFuture.supplyAsync(
                            () -> {
                                throw new Unavailable("the site is cut off");
                            },
                            loop)
                    : wire.call(address, isFar, lane, request, PATIENCE);
            return new StoreClient(
                    loop,
                    network,
                    (event, subject, detail) -> {},
                    new StoreAccess(site, config.seeds(), 0, PATIENCE),
                    StoreLimits.STANDARD);
        }

        /** A busy machine may fail any call, but the first answer counts. */
        @Override
        public <T> T call(int site, Function<Ports, CompletableFuture<T>> call) {
            List<T> answer = new ArrayList<>();
            List<Throwable> failures = new ArrayList<>();
            RetryingCalls.await(PATIENCE, () -> {
                try {
                    return answer.add(Async.done()
                            .thenComposeAsync(now -> call.apply(StorePorts.of(clients.get(site), null)), loop)
                            .join());
                } catch (CompletionException failure) {
                    if (!(failure.getCause() instanceof Unavailable) || (isCut && failures.size() == 2)) {
                        throw failure;
                    }
                    return !failures.add(failure);
                }
            });
            assertThat(answer).as("an answer after %s", failures).isNotEmpty();
            return answer.get(0);
        }

        @Override
        public Storage storage(String placement, int shards) {
            StoreClient client = clients.get(0);
            Storage storage = Samples.storage(placement, shards)
                    .spreadOver(call(0, ports -> client.directory().groupIds()));
            call(
                    0,
                    ports -> Async.map(
                            Shard.allOf(storage),
                            shard -> client.quorums()
                                    .askAll(
                                            shard.group(),
                                            client.access().site(),
                                            TransferCalls.OPEN,
                                            new TransferCalls.Open(shard, "t"))));
            return storage;
        }

        @Override
        public void whileCut(Runnable steps) {
            cluster.cut(cluster.sites().get(0));
            isCut = true;
            try {
                steps.run();
            } finally {
                isCut = false;
                cluster.heal();
            }
            call(0, ports -> ports.metadata().settle(MetadataPartition.everywhere("probe"), "", 1));
        }
    }
}
