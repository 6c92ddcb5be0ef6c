package dev.decant.cluster.layout;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The configuration of one storage node.
 *
 * @param deployment keeps the rings of two deployments from ever joining
 * @param folder where these files will be when the node runs
 * @param run for what the node must remember even if its data folder is emptied or replaced
 */
public record NodeFiles(String deployment, Ring ring, Ring.Node node, Jvm jvm, Path folder, Path data, Path run) {
    /** The argument that marks a ring's very first start. */
    public static final String FOUNDING = "--founding";

    private static final int HINT_KIB_PER_SECOND_PER_PEER = 20 * 1024;

    public ProcessFiles render(List<Path> classPath, List<String> moreOptions) {
        List<String> options = new ArrayList<>(jvm.options());
        options.addAll(new Template("cassandra.args").text().lines().toList());
        options.add("-javaagent:" + heapMeter(classPath));
        options.addAll(moreOptions);
        return new ProcessFiles()
                .add("cassandra.yaml", cassandraYaml())
                .add("cassandra-rackdc.properties", "dc=" + node.site() + "\nrack=rack1\n")
                .add("node.properties", nodeProperties())
                .command(options, classPath, "dev.decant.node.NodeMain", List.of(folder.toString()));
    }

    private String nodeProperties() {
        return new Template("node.properties")
                .with("ring", addresses(ring.nodes()))
                .with("run", run)
                .with("bulkPort", Ring.BULK_PORT)
                .text();
    }

    private String cassandraYaml() {
        return new Template("cassandra.yaml")
                .with("ring", deployment + "-" + ring.name())
                .with("address", node.address())
                .with("internodePort", Ring.INTERNODE_PORT)
                .with("cqlPort", Ring.CQL_PORT)
                .with("seeds", addresses(ring.seeds()))
                .with("token", ring.token(node))
                .with("data", data)
                .with("commitLogMiB", Math.min(8192, jvm.heapMiB()))
                .with(
                        "hintKiBPerSecond",
                        HINT_KIB_PER_SECOND_PER_PEER * ring.nodes().size())
                .text();
    }

    private static String addresses(List<Ring.Node> nodes) {
        return nodes.stream().map(Ring.Node::address).collect(Collectors.joining(","));
    }

    private static Path heapMeter(List<Path> classPath) {
        return classPath.stream()
                .filter(jar -> jar.getFileName().toString().startsWith("jamm-"))
                .findFirst()
                .orElseThrow();
    }
}
