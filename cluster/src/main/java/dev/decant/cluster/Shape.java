package dev.decant.cluster;

import dev.decant.cluster.rig.Addresses;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** What a local cluster consists of. Begins as the default of {@code decant cluster up}; each setter returns this. */
public final class Shape {
    public static final List<String> PLACEMENTS = List.of("hot", "cold");

    private static final List<String> SITES =
            List.of("us-east", "us-west", "eu-west", "ap-south", "eu-north", "ap-east", "sa-east", "af-south");

    private int sites = 4;
    private int nodes = 3;
    private int servers = 2;
    private int movers = 2;
    private Duration delay = Duration.ofMillis(80);
    private Duration lease = Duration.ofSeconds(10);
    private boolean sharedRing;
    private boolean catalogRing;
    private int nodeHeapMiB;

    public Shape sites(int count) {
        sites = within("sites", count, 1, Addresses.MAX_SITES);
        return this;
    }

    /** Storage nodes in each site of each ring. */
    public Shape nodes(int count) {
        nodes = within("nodes", count, 1, Addresses.MAX_PER_SITE);
        return this;
    }

    /** API servers in each site. */
    public Shape servers(int count) {
        servers = within("servers", count, 0, Addresses.MAX_PER_SITE);
        return this;
    }

    /** Movers in each site. */
    public Shape movers(int count) {
        movers = within("movers", count, 0, Addresses.MAX_PER_SITE);
        return this;
    }

    /** The round trip between sites. */
    public Shape delay(Duration roundTrip) {
        delay = roundTrip;
        return this;
    }

    public Shape lease(Duration length) {
        lease = length;
        return this;
    }

    /** Both placements on one ring, named {@code hot}. */
    public Shape sharedRing(boolean shared) {
        sharedRing = shared;
        return this;
    }

    /** The catalog on a ring of its own, named {@code catalog}, and not on {@code hot}. */
    public Shape catalogRing(boolean own) {
        catalogRing = own;
        return this;
    }

    /** Zero sizes the heap to the machine. */
    public Shape nodeHeapMiB(int heap) {
        nodeHeapMiB = heap;
        return this;
    }

    public List<String> siteNames() {
        return SITES.subList(0, sites);
    }

    public int nodes() {
        return nodes;
    }

    public int servers() {
        return servers;
    }

    public int movers() {
        return movers;
    }

    public Duration delay() {
        return delay;
    }

    public Duration lease() {
        return lease;
    }

    int nodeHeapMiB() {
        return nodeHeapMiB;
    }

    public String ringOf(String placement) {
        return sharedRing ? "hot" : placement;
    }

    public String ringOfCatalog() {
        return catalogRing ? "catalog" : "hot";
    }

    List<String> ringNames() {
        return Stream.concat(PLACEMENTS.stream().map(this::ringOf), Stream.of(ringOfCatalog()))
                .distinct()
                .toList();
    }

    int storageNodes() {
        return sites * nodes * ringNames().size();
    }

    int serversAndMovers() {
        return sites * (servers + movers);
    }

    void check() {
        within("processes in a site", (storageNodes() + serversAndMovers()) / sites, 1, Addresses.MAX_PER_SITE);
    }

    private static int within(String what, int count, int least, int most) {
        if (count < least || count > most) {
            throw new ClusterException("%s must be from %d to %d, not %d".formatted(what, least, most, count));
        }
        return count;
    }
}
