package dev.decant.lab.faults;

import dev.decant.cluster.ClusterException;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The release that a running cluster must be able to upgrade from, built from the history of the present checkout. */
final class EarlierRelease {
    static final String COMMIT = "e7a84db";

    private static final String UNPACK_AND_RUN = """
            set -euo pipefail
            if [ ! -d "$1" ]; then
              mkdir -p "$1.partial"
              git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -x -C "$1.partial"
              mv "$1.partial" "$1"
            fi
            exec "$1/decant" "${@:2}"
            """;

    private EarlierRelease() {}

    static boolean isInHistory() {
        try {
            return succeeds(new ProcessBuilder("git", "cat-file", "-e", COMMIT + "^{commit}")
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD));
        } catch (IOException noGit) {
            return false;
        }
    }

    /** With that release's own command, so the schema, the files and the disks are all as it makes them. */
    static LocalCluster up(Path builds, Path dir, ClusterShape shape) {
        Path log = builds.resolve("release-" + COMMIT + ".log");
        List<String> command = new ArrayList<>(List.of(
                "bash",
                "-c",
                UNPACK_AND_RUN,
                COMMIT,
                builds.resolve("release-" + COMMIT).toString()));
        command.addAll(List.of("cluster", "up", "--dir", dir.toString()));
        command.addAll(shape.toArguments());
        try {
            Files.createDirectories(builds);
            if (!succeeds(new ProcessBuilder(command).redirectOutput(log.toFile()))) {
                throw new ClusterException("commit " + COMMIT + " did not build, or did not start: see " + log);
            }
        } catch (IOException e) {
            throw new ClusterException("cannot run commit " + COMMIT, e);
        }
        return LocalCluster.attach(dir);
    }

    private static boolean succeeds(ProcessBuilder command) throws IOException {
        return command.redirectErrorStream(true).start().onExit().join().exitValue() == 0;
    }
}
