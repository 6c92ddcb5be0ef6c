package dev.decant.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Classes that {@code suite/archive-classes} has parsed and verified once, for every cluster of a run of the tests. */
record ClassArchive(Path folder) {

    /** Empty outside such a run, and until the archive has been made. */
    static Optional<ClassArchive> ofThisProcess() {
        return Optional.ofNullable(System.getProperty("decant.classArchive"))
                .map(Path::of)
                .filter(Files::isDirectory)
                .map(ClassArchive::new);
    }

    /** The archive fits only these very files, and no copies of them. No build replaces them while tests run. */
    List<Path> classPath() throws IOException {
        return Files.readAllLines(folder.resolve("class-path")).stream()
                .map(Path::of)
                .toList();
    }

    String option() {
        return "-XX:SharedArchiveFile=" + folder.resolve("classes.jsa");
    }
}
