package dev.decant.cluster;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Finds the two class paths, Cassandra's and Decant's, in a source tree or in an unpacked release. */
public final class ClassPaths {
    private static final List<String> NODE_MODULES = List.of("protocol", "os", "budget", "bulk", "node");

    private ClassPaths() {}

    /** Whatever this process runs on, which includes the server. */
    static List<Path> ofDecant() {
        return Stream.of(System.getProperty("java.class.path").split(":"))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().normalize())
                .toList();
    }

    /** Cassandra's jars, then the few of ours that run beside them. */
    static List<Path> ofNode() throws IOException {
        Path beside = requireNonNull(ofCluster().getParent());
        if (Files.isDirectory(beside.resolve("node"))) {
            return in(beside.resolve("node"));
        }
        Path project = requireNonNull(requireNonNull(beside.getParent()).getParent());
        List<Path> jars = new ArrayList<>(in(project.resolve("node/target/lib")));
        for (String module : NODE_MODULES) {
            // The jar of an earlier version lies beside it until the next clean build.
            in(project.resolve(module).resolve("target")).stream()
                    .max(Comparator.comparing(jar -> jar.toFile().lastModified()))
                    .ifPresent(jars::add);
        }
        return jars;
    }

    public static Path heapMeter() throws IOException {
        return ofNode().stream()
                .filter(jar -> jar.getFileName().toString().startsWith("jamm-"))
                .findFirst()
                .orElseThrow();
    }

    /** Where this very class comes from. */
    static Path ofCluster() {
        try {
            return Path.of(ClassPaths.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .toURI());
        } catch (URISyntaxException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Swaps Decant's own jars for copies, so that a build cannot rewrite them under a running process. */
    static List<Path> frozen(List<Path> classPath, Path folder) throws IOException {
        Files.createDirectories(folder);
        List<Path> frozen = new ArrayList<>();
        for (Path entry : classPath) {
            Path copy = folder.resolve(entry.getFileName());
            boolean ours = copy.getFileName().toString().startsWith("decant-") && Files.isRegularFile(entry);
            if (ours && !Files.exists(copy)) {
                Files.copy(entry, copy);
            }
            frozen.add(ours ? copy : entry);
        }
        return frozen;
    }

    private static List<Path> in(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            throw new ClusterException(folder + " is missing; `mvn package` builds it");
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".jar"))
                    .sorted()
                    .toList();
        }
    }
}
