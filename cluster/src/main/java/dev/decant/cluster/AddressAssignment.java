package dev.decant.cluster;

import dev.decant.cluster.faults.Addresses;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.Service;
import dev.decant.cluster.layout.Topology;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gives each process of a shape its name and its loopback address. */
final class AddressAssignment {
    private final ClusterShape shape;
    private final Addresses addresses;
    private final int[] taken = new int[Addresses.MAX_SITES];

    AddressAssignment(ClusterShape shape, Addresses addresses) {
        this.shape = shape;
        this.addresses = addresses;
    }

    Topology topology() {
        List<Ring> rings = shape.ringNames().stream().map(this::ring).toList();
        List<Service> services = new ArrayList<>(services(Service.Kind.SERVER, shape.servers()));
        services.addAll(services(Service.Kind.MOVER, shape.movers()));
        Map<String, String> placements = new LinkedHashMap<>();
        ClusterShape.PLACEMENTS.forEach(placement -> placements.put(placement, shape.ringOf(placement)));
        return new Topology(
                addresses.prefix(),
                shape.siteNames(),
                rings,
                placements,
                shape.ringOfCatalog(),
                services,
                shape.lease(),
                !shape.cqlOnly());
    }

    private Ring ring(String name) {
        List<Ring.Node> nodes = new ArrayList<>();
        for (String site : shape.siteNames()) {
            for (int n = 1; n <= shape.nodes(); n++) {
                nodes.add(new Ring.Node(site + "-" + name + "-" + n, site, nextAddress(site)));
            }
        }
        return new Ring(name, nodes);
    }

    private List<Service> services(Service.Kind kind, int perSite) {
        List<Service> services = new ArrayList<>();
        for (String site : shape.siteNames()) {
            for (int n = 1; n <= perSite; n++) {
                services.add(new Service(kind, site + "-" + kind + "-" + n, site, nextAddress(site), kind.port(0)));
            }
        }
        return services;
    }

    private String nextAddress(String site) {
        int number = shape.siteNames().indexOf(site);
        return addresses.of(number, taken[number]++);
    }
}
