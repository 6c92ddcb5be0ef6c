package dev.decant.cluster;

import dev.decant.cluster.faults.LoopbackAddresses;
import dev.decant.cluster.layout.Topology;
import dev.decant.server.Config;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a local cluster consists of. Begins as the default of {@code decant cluster up}; each setter returns this. */
public final class ClusterShape {
    public static final List<String> PLACEMENTS = List.of("hot", "cold");

    /** Ten minutes each way. */
    private static final Duration MAX_DELAY = Duration.ofMinutes(20);

    private static final List<String> SITES =
            List.of("us-east", "us-west", "eu-west", "ap-south", "eu-north", "ap-east", "sa-east", "af-south");

    @Option(names = "--sites", paramLabel = "N", description = "Sites (default: ${DEFAULT-VALUE}).")
    private int sites = 4;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "Storage nodes in each site of each ring (default: ${DEFAULT-VALUE}).")
    private int nodes = 3;

    @Option(
            names = "--racks",
            paramLabel = "N",
            description = "Nodes take the racks rack1, rack2, ... in turn (default: ${DEFAULT-VALUE}).")
    private int racks = 1;

    @Option(
            names = "--servers",
            paramLabel = "N",
            description = "API servers in each site (default: ${DEFAULT-VALUE}).")
    private int servers = 2;

    @Option(names = "--movers", paramLabel = "N", description = "Movers in each site (default: ${DEFAULT-VALUE}).")
    private int movers = 2;

    @Option(
            names = "--delay",
            paramLabel = "DURATION",
            converter = ClusterCommand.Signed.class,
            description = "The round trip between sites (default: 80ms).")
    private Duration delay = Duration.ofMillis(80);

    @Option(
            names = "--lease",
            paramLabel = "DURATION",
            converter = ClusterCommand.Signed.class,
            description = "How long a server may trust its cache (default: 10s).")
    private Duration lease = Duration.ofSeconds(10);

    @Option(
            names = "--replace-after",
            paramLabel = "DURATION",
            converter = ClusterCommand.Signed.class,
            description = "How long a node is down before its replicas are rebuilt elsewhere (default: 15m).")
    private Duration replaceAfter = Topology.Waits.USUAL.replaceAfter();

    /**
     * Halves the storage nodes (journal 0009). Off, since no move
     * then crosses between rings, as real ones do. Turn it on where memory is short.
     */
    @Option(names = "--shared-ring", description = "Both placements on one ring, named hot.")
    private boolean sharedRing;

    /**
     * Keeps a backlog of documents from delaying facts, as a deployment does; the gain was not measured (journal 0093).
     * Off, since it takes a ring more. Turn it on to lag or break the catalog apart from the documents.
     */
    @Option(names = "--catalog-ring", description = "The catalog on a ring of its own, and not on hot.")
    private boolean catalogRing;

    /**
     * Runs what a deployment runs (journal 0022). Off, since a local cluster listens only on loopback, and clients
     * would need its certificate. Turn it on to test TLS or a rotation. Neither gain nor cost was measured.
     */
    @Option(names = "--secure", description = "TLS on every connection, and a secret toward storage.")
    private boolean secure;

    @Option(names = "--node-heap", paramLabel = "MiB", description = "A storage node's heap (default: by the machine).")
    private int nodeHeapMiB;

    /**
     * Processes start on less CPU: see {@link dev.decant.cluster.layout.JvmSize}. Off, unless the machine has few cores, since such processes never get fast. Turn it on for a cluster that is
     * not timed. Journal 0021.
     */
    @Option(
            names = "--frugal",
            description = "Less CPU in the first minutes, less speed after (default: on few cores without TLS).")
    private @Nullable Boolean frugal;

    @Mixin
    private BucketOptions bucket = new BucketOptions();

    /** With the bucket {@code main}, in the cluster's folder, and no placement on it. */
    public ClusterShape withBucket() {
        bucket.inOwnFolder();
        return this;
    }

    /** It is to be changed in place. */
    public BucketOptions bucket() {
        return bucket;
    }

    public ClusterShape racks(int count) {
        racks = count;
        return this;
    }

    /** @param node its number in its site and ring, from 1 */
    String rackOf(int node) {
        return "rack" + ((node - 1) % racks + 1);
    }

    public ClusterShape sites(int count) {
        sites = count;
        return this;
    }

    public ClusterShape nodes(int count) {
        nodes = count;
        return this;
    }

    public ClusterShape servers(int count) {
        servers = count;
        return this;
    }

    public ClusterShape movers(int count) {
        movers = count;
        return this;
    }

    public ClusterShape delay(Duration roundTrip) {
        delay = roundTrip;
        return this;
    }

    public ClusterShape lease(Duration length) {
        lease = length;
        return this;
    }

    public ClusterShape replaceAfter(Duration silence) {
        replaceAfter = silence;
        return this;
    }

    Duration replaceAfter() {
        return replaceAfter;
    }

    public ClusterShape sharedRing(boolean shared) {
        sharedRing = shared;
        return this;
    }

    public ClusterShape catalogRing(boolean own) {
        catalogRing = own;
        return this;
    }

    public ClusterShape secure(boolean tls) {
        secure = tls;
        return this;
    }

    public ClusterShape nodeHeapMiB(int heap) {
        nodeHeapMiB = heap;
        return this;
    }

    /** Processes that start cheaply and never get fast, as on a small machine: for clusters that are not timed. */
    public ClusterShape frugal(boolean cheap) {
        frugal = cheap;
        return this;
    }

    /** As {@code decant cluster up} takes it. */
    public List<String> toArguments() {
        List<String> arguments = new ArrayList<>(List.of(
                "--sites=" + sites,
                "--nodes=" + nodes,
                "--servers=" + servers,
                "--movers=" + movers,
                "--delay=" + delay.toMillis() + "ms",
                "--lease=" + lease.toMillis() + "ms",
                "--shared-ring=" + sharedRing,
                "--catalog-ring=" + catalogRing,
                "--secure=" + secure,
                "--node-heap=" + nodeHeapMiB));
        if (!replaceAfter.equals(Topology.Waits.USUAL.replaceAfter())) {
            arguments.add("--replace-after=" + replaceAfter.toMillis() + "ms");
        }
        if (racks != 1) {
            arguments.add("--racks=" + racks);
        }
        arguments.addAll(bucket.toArguments());
        frugal().ifPresent(chosen -> arguments.add("--frugal=" + chosen));
        return arguments;
    }

    /** Empty if it is left to the machine's size. */
    Optional<Boolean> frugal() {
        return Optional.ofNullable(frugal);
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

    boolean secure() {
        return secure;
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
        requireWithin("--sites", sites, 1, LoopbackAddresses.MAX_SITES);
        requireWithin("--nodes", nodes, 1, LoopbackAddresses.MAX_PER_SITE);
        requireWithin("--racks", racks, 1, LoopbackAddresses.MAX_PER_SITE);
        requireWithin("--servers", servers, 0, LoopbackAddresses.MAX_PER_SITE);
        requireWithin("--movers", movers, 0, LoopbackAddresses.MAX_PER_SITE);
        requireWithin(
                "a site's processes", (storageNodes() + serversAndMovers()) / sites, 1, LoopbackAddresses.MAX_PER_SITE);
        requireWithin("the lease in seconds", lease.toSeconds(), 1, 3600);
        requireWithin(
                "--replace-after in seconds",
                replaceAfter.toSeconds(),
                Config.LEAST_REPLACE_AFTER.toSeconds(),
                Integer.MAX_VALUE);
        if (nodeHeapMiB != 0) {
            requireWithin("--node-heap", nodeHeapMiB, 192, 31 * 1024);
        }
        checkDelay(delay);
        bucket.check();
    }

    static void checkDelay(Duration roundTrip) {
        requireWithin("the delay in milliseconds", roundTrip.toMillis(), 0, MAX_DELAY.toMillis());
    }

    private static void requireWithin(String what, long count, long least, long most) {
        if (count < least || count > most) {
            throw new ClusterException("%s must be from %d to %d, not %d".formatted(what, least, most, count));
        }
    }
}
