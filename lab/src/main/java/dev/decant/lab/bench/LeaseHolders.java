package dev.decant.lab.bench;

import dev.decant.bulk.BulkClient;
import dev.decant.cluster.LocalCluster;
import dev.decant.cluster.Member;
import dev.decant.core.Durations;
import dev.decant.core.Limits;
import dev.decant.core.Settings;
import dev.decant.core.flow.Async;
import dev.decant.core.plan.Placements;
import dev.decant.core.port.Ledger;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import dev.decant.core.role.ServerRole;
import dev.decant.server.port.UdpDoorbell;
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
 * server, with its own lease and doorbell on the real catalog. They share a site's connections, so they show what leases
 * cost storage and movers, and not what a process costs.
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
        while (holders.size() + cluster.processes(Member.Role.SERVER).size() < servers) {
            SiteStore site = sites.get(holders.size() % sites.size());
            Holder holder = new Holder(site);
            ServerRole role = newRole(site, holder, "holder-" + holders.size());
            site.loop().after(Duration.ofMillis(ThreadLocalRandom.current().nextInt(1000)), role::start);
            holders.add(holder);
        }
        Testbed.sleep(Duration.ofSeconds(2));
    }

    private ServerRole newRole(SiteStore site, Ledger ledger, String name) {
        UdpDoorbell doorbell = new UdpDoorbell(site.loop(), InetAddress.getLoopbackAddress());

        Ports ports = new Ports(
                site.loop(),
                ledger,
                site.store().rows(),
                noBulk,
                noBulk.changeLog(),
                doorbell,
                (event, subject, detail) -> {});
        Placements placements = new Placements(ports, Limits.STANDARD, List.of());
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
    private static final class Holder implements Ledger {
        private final SiteStore site;
        private final Ledger ledger;
        private CompletableFuture<Void> awake = Async.done();

        Holder(SiteStore site) {
            this.site = site;
            this.ledger = site.store().ledger();
        }

        void pause(Duration time) {
            site.loop().execute(() -> awake = Async.sleep(site.loop(), time));
        }

        @Override
        public CompletableFuture<Void> write(Sheet sheet, List<Line> lines) {
            return awake.thenCompose(woken -> ledger.write(sheet, lines));
        }

        @Override
        public CompletableFuture<Void> erase(Sheet sheet, String first, String last, long stamp) {
            return awake.thenCompose(woken -> ledger.erase(sheet, first, last, stamp));
        }

        @Override
        public CompletableFuture<List<Line>> read(Sheet sheet, String from, int limit) {
            return awake.thenCompose(woken -> ledger.read(sheet, from, limit));
        }

        @Override
        public CompletableFuture<List<Line>> settle(Sheet sheet, String from, int limit) {
            return awake.thenCompose(woken -> ledger.settle(sheet, from, limit));
        }
    }
}
