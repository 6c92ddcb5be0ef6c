package dev.decant.lab.store;

import static org.assertj.core.api.Assertions.fail;

import com.datastax.oss.driver.api.core.CqlSession;
import dev.decant.bulk.BulkClient;
import dev.decant.cassandra.CassandraStore;
import dev.decant.cassandra.DriverNetwork;
import dev.decant.cassandra.DriverSettings;
import dev.decant.cassandra.PlacementConfig;
import dev.decant.cassandra.PlacementConfig.Profile;
import dev.decant.cassandra.RingConfig;
import dev.decant.cassandra.StoreConfig;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.Ports;
import dev.decant.wire.process.NettyLoop;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** One ring of real nodes, and the ports of a process in each site. */
final class RealStore implements Subject, AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    final LocalCluster cluster;

    private final NettyLoop loop = new NettyLoop(Clock.systemUTC());
    private final List<CassandraStore> stores = new ArrayList<>();
    private final List<BulkClient> bulks = new ArrayList<>();
    private final List<Ports> ports = new ArrayList<>();

    RealStore(Path dir, int sites, int nodes) {
        cluster = LocalCluster.up(
                dir,
                new ClusterShape()
                        .frugal(true)
                        .sites(sites)
                        .nodes(nodes)
                        .sharedRing(true)
                        .servers(0)
                        .movers(0)
                        .nodeHeapMiB(512));
        for (int site = 0; site < cluster.sites().size(); site++) {
            CassandraStore store =
                    CassandraStore.open(config(site), Duration.ZERO, loop, new DriverNetwork(loop.netty(), () -> {}));
            stores.add(store);
            BulkClient bulk = new BulkClient(loop, store::bulkRing, List.of("hot"), () -> {});
            bulks.add(bulk);
            ports.add(new Ports(loop, store.metadata(), store.rows(), bulk, bulk.changeLog(), null, null));
        }
        awaitSettling();
    }

    List<ClusterProcess> nodes(int site) {
        return cluster.processes(ClusterProcess.Role.STORAGE, cluster.sites().get(site));
    }

    StoreConfig config(int site) {
        String ring = nodes(site).get(0).ring();
        List<String> contactPoints =
                nodes(site).stream().map(ClusterProcess::cql).toList();
        return new StoreConfig(
                cluster.sites().get(site),
                Map.of(ring, new RingConfig(contactPoints, null, null, null, bulkPort())),
                ring,
                Map.of(
                        "hot", new PlacementConfig(ring, Profile.HOT),
                        "cold", new PlacementConfig(ring, Profile.COLD)));
    }

    private RingConfig.BulkPort bulkPort() {
        Path folder = cluster.dir().resolve("conf").resolve(nodes(0).get(0).name());
        try (Reader reader = Files.newBufferedReader(folder.resolve("node.properties"))) {
            Properties node = new Properties();
            node.load(reader);
            return new RingConfig.BulkPort(Integer.parseInt(node.getProperty("bulk.port")), node.getProperty("secret"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The bare driver, in the first site. */
    CqlSession connect() {
        StoreConfig config = config(0);
        return DriverSettings.builder(config.site(), config.rings().get(config.catalogRing()), DriverNetwork.OWN)
                .build();
    }

    @Override
    public <T> T call(int site, Function<Ports, CompletableFuture<T>> call) {
        return CompletableFuture.supplyAsync(() -> call.apply(ports.get(site)), loop)
                .thenCompose(result -> result)
                .join();
    }

    /** Repeats a call for as long as it fails: the store may be away for a while, but may not answer wrongly. */
    @Override
    public <T> T callUntilAnswered(int site, Function<Ports, CompletableFuture<T>> call) {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (true) {
            try {
                return call(site, call);
            } catch (CompletionException failure) {
                if (Instant.now().isAfter(deadline)) {
                    return fail("no answer within " + PATIENCE, failure);
                }
                LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
            }
        }
    }

    @Override
    public void whileCut(Runnable steps) {
        cluster.cut(cluster.sites().get(0));
        try {
            steps.run();
        } finally {
            cluster.heal();
            awaitSettling();
        }
    }

    @Override
    public void whileFarApart(Runnable steps) {
        cluster.delay(Duration.ofMillis(500));
        try {
            steps.run();
        } finally {
            cluster.delay(new ClusterShape().delay());
        }
    }

    /** Nothing on the machine vouches for the disk any more. */
    void reboot(ClusterProcess... nodes) throws IOException {
        for (ClusterProcess node : nodes) {
            Files.delete(runDir(node).resolve("pulse"));
            // Or this would show an old disk by itself.
            Files.deleteIfExists(runDir(node).resolve("inventory"));
        }
    }

    Path runDir(ClusterProcess node) {
        return cluster.dir().resolve("run").resolve(node.name());
    }

    void awaitSettling() {
        for (int site = 0; site < cluster.sites().size(); site++) {
            callUntilAnswered(site, each -> each.metadata().settle(MetadataPartition.everywhere("probe"), "", 1));
        }
    }

    @Override
    public void close() {
        stores.forEach(store ->
                CompletableFuture.supplyAsync(store::close, loop).join().join());
        bulks.forEach(BulkClient::close);
        loop.close();
        cluster.close();
    }
}
