package dev.decant.cluster;

import dev.decant.cluster.layout.ProcessFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Where a local cluster keeps what. A data folder holds data alone, since a checker may empty or replace it. */
public record ClusterFolder(Path root) {
    /** The switchboard is made first and deleted last: it marks the folder as a cluster's, even a half-made one. */
    private static final List<String> PARTS =
            List.of("cluster.json", "secrets", "lib", "conf", "data", "run", "logs", "switchboard");

    public ClusterFolder {
        // Processes are recognized by this path, so every spelling of it must come to the same.
        try {
            root = root.toFile().getCanonicalFile().toPath();
        } catch (IOException e) {
            throw new ClusterException("cannot use " + root, e);
        }
    }

    Path clusterFile() {
        return root.resolve("cluster.json");
    }

    Path switches() {
        return root.resolve("switchboard");
    }

    Path secrets() {
        return root.resolve("secrets");
    }

    Path jars() {
        return root.resolve("lib");
    }

    Path config(String process) {
        return root.resolve("conf").resolve(process);
    }

    Path arguments(String process) {
        return config(process).resolve(ProcessFiles.ARGUMENTS);
    }

    Path data(String process) {
        return root.resolve("data").resolve(process);
    }

    Path log(String process) {
        return root.resolve("logs").resolve(process + ".log");
    }

    /** Refuses to adopt files that are not a cluster's, since {@link #clear} would later delete them. */
    void create() throws IOException {
        for (String part : PARTS) {
            if (Files.exists(root.resolve(part))) {
                throw new ClusterException(root + " already has a `" + part + "`; name a new or empty folder");
            }
        }
        Files.createDirectories(root);
        Files.createFile(switches());
    }

    void clear() {
        PARTS.forEach(part -> delete(root.resolve(part)));
    }

    public static void delete(Path tree) {
        if (!Files.exists(tree)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(tree)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new ClusterException("cannot delete " + tree, e);
        }
    }
}
