package dev.decant.lab.faults;

import dev.decant.cluster.ClusterException;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A release that a running cluster must be able to upgrade from, built from the history of the present checkout. */
record EarlierRelease(String commit) {
    private static final String BUILD_AND_RUN =
            "set -e; folder=$(\"$(git rev-parse --show-toplevel)/lab/earlier-release\" \"$0\"); exec \"$folder/decant\" \"$@\"";

    boolean isInHistory() {
        try {
            return succeeds(new ProcessBuilder("git", "cat-file", "-e", commit + "^{commit}")
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD));
        } catch (IOException noGit) {
            return false;
        }
    }

    /** With that release's own command, so the schema, the files and the disks are all as it makes them. */
    LocalCluster up(Path logs, Path dir, ClusterShape shape) {
        Path log = logs.resolve("release-" + commit + ".log");
        List<String> command = new ArrayList<>(List.of("bash", "-c", BUILD_AND_RUN, commit));
        command.addAll(List.of("cluster", "up", "--dir", dir.toString()));
        command.addAll(shape.toArguments());
        try {
            Files.createDirectories(logs);
            if (!succeeds(new ProcessBuilder(command).redirectOutput(log.toFile()))) {
                throw new ClusterException("commit " + commit + " did not build, or did not start: see " + log);
            }
        } catch (IOException e) {
            throw new ClusterException("cannot run commit " + commit, e);
        }
        return LocalCluster.attach(dir);
    }

    private static boolean succeeds(ProcessBuilder command) throws IOException {
        return command.redirectErrorStream(true).start().onExit().join().exitValue() == 0;
    }
}
