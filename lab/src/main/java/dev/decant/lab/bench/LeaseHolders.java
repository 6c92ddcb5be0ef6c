package dev.decant.lab.bench;

import dev.decant.bulk.BulkClient;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.mover.config.Durations;
import dev.decant.mover.config.Limits;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.mover.config.Settings;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.server.port.UdpWakeupChannel;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * API servers without clients, many in this one process, since 600 JVMs do not fit on a machine. Each is core's whole
 * server, with its own lease and wakeup channel on the real catalog. They share a site's connections, so they show what
 * leases cost storage and movers, and not what a process costs.
 */
final class LeaseHolders implements AutoCloseable {
    private final LocalCluster cluster;
    private final List<SiteStore> sites;
    private final List<Holder> holders = new ArrayList<>();
    private final BulkClient noBulk = new BulkClient(Runnable::run, placement -> Optional.empty(), () -> {});
    private final ScheduledExecutorService rotation = Executors.newSingleThreadScheduledExecutor();

    LeaseHolders(LocalCluster cluster) {
        this.cluster = cluster;
        this.sites = cluster.sites().stream()
                .map(site -> SiteStore.open(cluster.storage(site)))
                .toList();
    }

    /** Until there are so many with the cluster's own servers. They start apart, as real ones would beat. */
    void growTo(int servers) {
        while (holders.size() + cluster.processes(ClusterProcess.Role.SERVER).size() < servers) {
            SiteStore site = sites.get(holders.size() % sites.size());
            Holder holder = new Holder(site);
            ServerRole role = newRole(site, holder, "holder-" + holders.size());
            site.loop().after(Duration.ofMillis(ThreadLocalRandom.current().nextInt(1000)), role::start);
            holders.add(holder);
        }
        Testbed.sleep(Duration.ofSeconds(2));
    }

    private ServerRole newRole(SiteStore site, MetadataStore metadata, String name) {
        UdpWakeupChannel wakeup = new UdpWakeupChannel(site.loop(), InetAddress.getLoopbackAddress());

        Ports ports = new Ports(
                site.loop(),
                metadata,
                site.store().rows(),
                noBulk,
                noBulk.changeLog(),
                wakeup,
                (event, subject, detail) -> {});
        PlacementRegistry placements = new PlacementRegistry(ports, Limits.STANDARD, List.of());
        Duration lease = Durations.parse(cluster.file().lease());
        return new ServerRole(
                ports, new Settings(site.site(), cluster.sites(), name, lease, placements, Limits.STANDARD));
    }

    /** From now on so many are paused at any time, each for this long, one after another in a random order. */
    void pauseInRotation(int atOnce, Duration each) {
        List<Holder> order = new ArrayList<>(holders);
        Collections.shuffle(order);
        rotation.scheduleAtFixedRate(
                () -> {
                    Collections.rotate(order, 1);
                    order.get(0).pause(each);
                },
                0,
                each.toMillis() / atOnce,
                TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        rotation.shutdownNow();
        sites.forEach(SiteStore::close);
    }

    /** One server's way to the catalog. To a mover, a server whose calls are held back is a paused one. */
    private static final class Holder implements MetadataStore {
        private final SiteStore site;
        private final MetadataStore metadata;
        private CompletableFuture<Void> awake = Async.done();

        Holder(SiteStore site) {
            this.site = site;
            this.metadata = site.store().metadata();
        }

        void pause(Duration time) {
            site.loop().execute(() -> awake = Async.sleep(site.loop(), time));
        }

        @Override
        public CompletableFuture<Void> write(MetadataPartition partition, List<MetadataRow> lines) {
            return awake.thenCompose(woken -> metadata.write(partition, lines));
        }

        @Override
        public CompletableFuture<Void> erase(MetadataPartition partition, String first, String last, long stamp) {
            return awake.thenCompose(woken -> metadata.erase(partition, first, last, stamp));
        }

        @Override
        public CompletableFuture<List<MetadataRow>> read(MetadataPartition partition, String from, int limit) {
            return awake.thenCompose(woken -> metadata.read(partition, from, limit));
        }

        @Override
        public CompletableFuture<List<MetadataRow>> settle(MetadataPartition partition, String from, int limit) {
            return awake.thenCompose(woken -> metadata.settle(partition, from, limit));
        }
    }
}
