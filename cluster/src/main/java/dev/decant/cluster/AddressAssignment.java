package dev.decant.cluster;

import dev.decant.bucket.BucketConfig;
import dev.decant.cluster.faults.LoopbackAddresses;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.ServiceProcess;
import dev.decant.cluster.layout.Topology;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Gives each process of a shape its name and its loopback address. */
final class AddressAssignment {
    private final ClusterShape shape;
    private final LoopbackAddresses addresses;
    private final int[] taken = new int[LoopbackAddresses.MAX_SITES];

    AddressAssignment(ClusterShape shape, LoopbackAddresses addresses) {
        this.shape = shape;
        this.addresses = addresses;
    }

    Topology topology(Map<String, BucketConfig> buckets) {
        Map<String, Map<String, BucketConfig>> bySite = new LinkedHashMap<>();
        shape.siteNames().forEach(site -> bySite.put(site, buckets));
        List<Ring> rings = shape.ringNames().stream().map(this::ring).toList();
        List<ServiceProcess> services = new ArrayList<>(services(ServiceProcess.Kind.SERVER, shape.servers()));
        services.addAll(services(ServiceProcess.Kind.MOVER, shape.movers()));
        Map<String, String> placements = new LinkedHashMap<>();
        ClusterShape.PLACEMENTS.forEach(placement -> placements.put(placement, shape.ringOf(placement)));
        Map<String, String> archives = shape.bucket()
                .archive()
                .filter(any -> !buckets.isEmpty())
                .map(it -> Map.of(it, BucketOptions.NAME))
                .orElse(Map.of());
        archives.keySet().forEach(placement -> placements.put(placement, shape.ringOf("cold")));
        return new Topology(
                addresses.prefix(),
                shape.siteNames(),
                List.of(),
                rings,
                placements,
                Set.of("cold"),
                archives,
                shape.ringOfCatalog(),
                services,
                shape.lease(),
                Optional.empty(),
                Topology.Waits.local(shape.replaceAfter()),
                bySite);
    }

    private Ring ring(String name) {
        List<Ring.Node> nodes = new ArrayList<>();
        for (String site : shape.siteNames()) {
            for (int n = 1; n <= shape.nodes(); n++) {
                nodes.add(new Ring.Node(site + "-" + name + "-" + n, site, nextAddress(site), shape.rackOf(n)));
            }
        }
        return new Ring(name, nodes);
    }

    private List<ServiceProcess> services(ServiceProcess.Kind kind, int perSite) {
        List<ServiceProcess> services = new ArrayList<>();
        for (String site : shape.siteNames()) {
            for (int n = 1; n <= perSite; n++) {
                services.add(
                        new ServiceProcess(kind, site + "-" + kind + "-" + n, site, nextAddress(site), kind.port(0)));
            }
        }
        return services;
    }

    private String nextAddress(String site) {
        int number = shape.siteNames().indexOf(site);
        return addresses.of(number, taken[number]++);
    }
}
