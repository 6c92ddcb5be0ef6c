package dev.decant.lab.disks;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.DataFolderFaults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** For cases that harm a node's files. */
abstract class DamageCases extends SiteCases {
    static final String ROWS = ".*\\.sst";
    static final String LOG = ".*\\.log";
    static final String MANIFEST = "MANIFEST.*";
    static final String SET_ASIDE = "replica-set-aside";

    enum Harm {
        DELETED,
        FLIPPED,
        /** All but its first 20 bytes. */
        ZEROED,
        /** In a file of rows, that is where its filter and its index are. Its footer stays. */
        END_ZEROED;

        void apply(Path file) throws IOException {
            int size = (int) Files.size(file);
            switch (this) {
                case DELETED -> Files.delete(file);
                case FLIPPED ->
                    assertThat(DataFolderFaults.flip(file, size / 2, 1)).isTrue();
                case ZEROED -> zero(file, Math.min(20, size), size);
                case END_ZEROED -> zero(file, Math.max(0, size - 4000), Math.max(0, size - 1300));
            }
        }

        private static void zero(Path file, int from, int to) throws IOException {
            byte[] bytes = Files.readAllBytes(file);
            Arrays.fill(bytes, from, to, (byte) 0);
            Files.write(file, bytes, WRITE);
        }
    }

    @BeforeEach
    void rebuildTheFirstNode() {
        rebuild(a);
    }

    /** Gives the file that has the table's rows. */
    Path writeAndFlush(ClusterProcess node) {
        table.writeEverywhere();
        restart(node);
        List<Path> files = table.filesOn(node, ROWS).stream()
                .filter(it -> it.toFile().length() > 100_000)
                .toList();
        return files.get(files.size() - 1);
    }

    /** It then has no damage that another case has left, and too few files for a compaction to replace any. */
    void rebuild(ClusterProcess node) {
        loseReplicasAndStart(node);
        awaitReady(node);
    }

    static void harm(List<Path> files, Harm harm) throws IOException {
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            harm.apply(file);
        }
    }

    static Path largest(List<Path> files) {
        return files.stream()
                .max(Comparator.comparing(it -> it.toFile().length()))
                .orElseThrow();
    }
}
