package dev.decant.node;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;

/**
 * What a node needs beside {@code cassandra.yaml}: the {@code node.properties} of the same folder.
 *
 * @param runDir a small folder apart from the data, which outlives an emptied or replaced disk
 * @param ring the internode address of every node of the ring, in all sites, this one included
 * @param bulkPort where the node takes bulk calls from its own site
 * @param secret what callers of the bulk port must show
 * @param founding whether this is the ring's very first start, the only one at which an empty disk lacks nothing
 */
public record NodeConfig(Path folder, Path runDir, List<String> ring, int bulkPort, String secret, boolean founding) {
    static NodeConfig read(Path folder, boolean founding) throws IOException {
        Properties file = new Properties();
        try (Reader reader = Files.newBufferedReader(folder.resolve("node.properties"))) {
            file.load(reader);
        }
        return new NodeConfig(
                folder,
                Files.createDirectories(Path.of(file.getProperty("run.dir"))),
                List.of(file.getProperty("ring").split(",")),
                Integer.parseInt(file.getProperty("bulk.port")),
                file.getProperty("secret"),
                founding);
    }

    /** Leaves the secret out, so that it reaches no log. */
    @Override
    public String toString() {
        return folder.toString();
    }
}
