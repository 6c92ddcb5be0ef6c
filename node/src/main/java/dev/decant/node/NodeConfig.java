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
 * @param dataDir holds all of the node's data, commit log included, and nothing else
 * @param runDir a small folder apart from the data, which outlives an emptied or replaced disk
 * @param neighbours the internode addresses of the ring's other nodes in this site
 * @param distant those of its nodes in all other sites
 * @param bulkPort where the node takes bulk calls from its own site
 * @param secret what callers of the bulk port must show
 * @param founding whether this is the ring's very first start, the only one at which an empty disk lacks nothing
 */
public record NodeConfig(
        Path folder,
        Path dataDir,
        Path runDir,
        List<String> neighbours,
        List<String> distant,
        int bulkPort,
        String secret,
        boolean founding) {
    static NodeConfig read(Path folder, boolean founding) throws IOException {
        Properties file = new Properties();
        try (Reader reader = Files.newBufferedReader(folder.resolve("node.properties"))) {
            file.load(reader);
        }
        return new NodeConfig(
                folder,
                Files.createDirectories(Path.of(file.getProperty("data.dir"))),
                Files.createDirectories(Path.of(file.getProperty("run.dir"))),
                list(file.getProperty("neighbours")),
                list(file.getProperty("distant")),
                Integer.parseInt(file.getProperty("bulk.port")),
                file.getProperty("secret"),
                founding);
    }

    private static List<String> list(String commaSeparated) {
        return commaSeparated.isEmpty() ? List.of() : List.of(commaSeparated.split(","));
    }

    /** Leaves the secret out, so that it reaches no log. */
    @Override
    public String toString() {
        return folder.toString();
    }
}
