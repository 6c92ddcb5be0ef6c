package dev.decant.lab.bench;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.mover.config.Durations;
import dev.decant.mover.config.Limits;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.mover.config.Settings;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.role.StorePorts;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.server.port.UdpWakeupChannel;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * API servers without clients, many in this one process, since 600 JVMs do not fit on a machine. Each is a whole
 * server, with its own lease and wakeup channel on the real catalog. They share a site's connections, so they show what
 * leases cost storage and movers, and not what a process costs.
 */
final class LeaseHolders implements AutoCloseable {
    private final LocalCluster cluster;
    private final List<SiteStore> sites;
    private int holders;

    LeaseHolders(LocalCluster cluster) {
        this.cluster = cluster;
        this.sites = cluster.sites().stream()
                .map(site -> SiteStore.open(cluster, site))
                .toList();
    }

    /** Until there are so many with the cluster's own servers. They start apart, as real ones would beat. */
    void growTo(int servers) {
        while (holders + cluster.processes(ClusterProcess.Role.SERVER).size() < servers) {
            SiteStore site = sites.get(holders % sites.size());
            ServerRole role = newRole(cluster, site, "holder-" + holders++, Limits.STANDARD);
            site.loop().after(Duration.ofMillis(ThreadLocalRandom.current().nextInt(1000)), role::start);
        }
        Testbed.sleep(Duration.ofSeconds(2));
    }

    static ServerRole newRole(LocalCluster cluster, SiteStore site, String name, Limits limits) {
        UdpWakeupChannel wakeup = new UdpWakeupChannel(site.loop(), InetAddress.getLoopbackAddress());

        Ports ports = StorePorts.of(site.store(), wakeup);
        PlacementRegistry placements = new PlacementRegistry(ports, limits);
        Duration lease = Durations.parse(cluster.file().lease());
        return new ServerRole(
                ports,
                new Settings(
                        new SiteRegistry(ports, limits, site.site(), cluster.sites()), name, lease, placements, limits),
                site.store());
    }

    @Override
    public void close() {
        sites.forEach(SiteStore::close);
    }
}
