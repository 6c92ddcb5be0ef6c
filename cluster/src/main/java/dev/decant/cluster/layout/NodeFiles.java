package dev.decant.cluster.layout;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The configuration of one storage node.
 *
 * @param run for what the node must remember even if its data folder is emptied or replaced
 */
public record NodeFiles(Topology topology, Credentials credentials, Ring ring, Ring.Node node, Path data, Path run) {
    /** The argument that marks a ring's very first start. */
    public static final String FOUNDING = "--founding";

    private static final int MAX_COMMIT_LOG_MIB = 8192;

    /**
     * Direct memory that does not shrink with the heap: 96 MiB of buffers for the commit log and as much for hints, up to 1 MiB
     * for each of 256 writing threads, and the least queues between nodes. The JVM would allow only as much as the heap.
     */
    private static final int FIXED_DIRECT_MIB = 768;

    /** @param heapMeter the jamm jar, which Cassandra needs as an agent */
    public ProcessFiles render(JvmSize jvm, LaunchOptions launch, Path heapMeter) throws IOException {
        ProcessFiles files = new ProcessFiles();
        String yaml = cassandraYaml(jvm);
        if (credentials.secure()) {
            credentials.authority().orElseThrow().certifyNode(files, node);
            yaml += secureYaml(launch.folder());
        }
        List<String> options = new ArrayList<>(jvm.options());
        options.addAll(new Template("cassandra.args").text().lines().toList());
        options.add("-XX:MaxDirectMemorySize=" + (jvm.heapMiB() + FIXED_DIRECT_MIB) + "m");
        if (!jvm.frugal()) {
            // The whole heap is used before long. To fault it in a page at a time would be felt by clients.
            options.addAll(List.of("-XX:+UseTransparentHugePages", "-XX:+AlwaysPreTouch"));
        }
        options.add("-javaagent:" + heapMeter);
        return files.add("cassandra.yaml", yaml)
                .add("cassandra-rackdc.properties", "dc=" + node.site() + "\nrack=rack1\n")
                .add("node.properties", nodeProperties())
                .command(
                        options,
                        launch,
                        "dev.decant.node.NodeMain",
                        List.of(launch.folder().toString()));
    }

    private String nodeProperties() {
        Map<Boolean, List<Ring.Node>> inThisSite = ring.nodes().stream()
                .filter(other -> !other.equals(node) && !topology.retired().contains(other.site()))
                .collect(Collectors.partitioningBy(other -> other.site().equals(node.site())));
        return new Template("node.properties")
                .with("name", clusterName() + "-" + node.address())
                .with("neighbours", addresses(requireNonNull(inThisSite.get(true))))
                .with("distant", addresses(requireNonNull(inThisSite.get(false))))
                .with(
                        "members",
                        ring.nodes().stream()
                                .map(it -> String.join(" ", it.name(), it.site(), it.address()))
                                .collect(Collectors.joining(",")))
                .with("data", data)
                .with("run", run)
                .with(
                        "leaseMillis",
                        ring.name().equals(topology.catalogRing())
                                ? topology.lease().toMillis()
                                : 0)
                .with("bulkPort", Ring.BULK_PORT)
                .with("secret", String.join(",", credentials.storageSecrets()))
                .text();
    }

    private String cassandraYaml(JvmSize jvm) {
        // A peer's queue must hold the largest mutation, which is 16 MiB.
        int peerQueueMiB = Math.max(20, Math.min(128, jvm.heapMiB() / 16));
        return new Template("cassandra.yaml")
                .with("ring", clusterName())
                .with("address", node.address())
                .with("internodePort", Ring.INTERNODE_PORT)
                .with("cqlPort", Ring.CQL_PORT)
                .with("seeds", addresses(ring.seeds()))
                .with("token", ring.token(node))
                .with("data", data)
                .with("commitLogMiB", Math.min(MAX_COMMIT_LOG_MIB, jvm.heapMiB()))
                .with("concurrentReads", Math.max(4, Math.min(32, jvm.heapMiB() / 40)))
                .with("peerQueueMiB", peerQueueMiB)
                .with("allQueuesMiB", 4 * peerQueueMiB)
                .text();
    }

    private String clusterName() {
        return topology.name() + "-" + ring.name();
    }

    private String secureYaml(Path folder) {
        return new Template("cassandra-secure.yaml")
                .with(
                        "secretSha256",
                        credentials.storageSecrets().stream()
                                .map(Credentials::sha256)
                                .collect(Collectors.joining(",")))
                .with("identity", folder.resolve(CertificateAuthority.IDENTITY))
                .with("trusted", folder.resolve(CertificateAuthority.TRUSTED))
                .text();
    }

    private static String addresses(List<Ring.Node> nodes) {
        return nodes.stream().map(Ring.Node::address).collect(Collectors.joining(","));
    }
}
