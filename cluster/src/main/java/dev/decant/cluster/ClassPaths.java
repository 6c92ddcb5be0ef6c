package dev.decant.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The class path of a local cluster's processes. */
final class ClassPaths {

    private ClassPaths() {}

    /** Whatever this process runs on, which includes the server. */
    static List<Path> ofDecant() {
        return Stream.of(System.getProperty("java.class.path").split(":"))
                .filter(entry -> !entry.isEmpty())
                .map(entry -> Path.of(entry).toAbsolutePath().normalize())
                .toList();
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
}
