package dev.decant.node.integrity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says whose disk this is, by the name of an empty file, which has no byte that could go bad. On another node's disk
 * Cassandra would take that node's token and host id, and push it out of the ring.
 */
public record DiskOwner(Path dataDir, String node) {
    private static final String PREFIX = "owner-";

    /** Changes nothing: the disk may be its owner's only one. */
    public void refuseAnothersDisk() throws IOException {
        try (Stream<Path> files = Files.list(dataDir)) {
            List<String> others = files.map(file -> file.getFileName().toString())
                    .filter(name -> name.startsWith(PREFIX) && !name.equals(PREFIX + node))
                    .map(name -> name.substring(PREFIX.length()))
                    .toList();
            if (!others.isEmpty()) {
                throw new IOException("%s is the disk of %s, and this node is %s. Give it its own disk, or an empty one"
                        .formatted(dataDir, String.join(" and ", others), node));
            }
        }
    }

    public void claim() throws IOException {
        if (Files.notExists(dataDir.resolve(PREFIX + node))) {
            Files.createFile(dataDir.resolve(PREFIX + node));
        }
    }
}
