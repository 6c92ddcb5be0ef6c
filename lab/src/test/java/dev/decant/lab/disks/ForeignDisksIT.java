package dev.decant.lab.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.cluster.ClusterException;
import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.ProcessLogs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node is given files that are not its own, or not its latest. */
class ForeignDisksIT extends SiteCases {
    @Test
    void aNodeWithItsNeighboursReplicasKeepsItsOwnPlace() throws IOException {
        table.writeEverywhere();
        Path copy = snapshot(a);
        table.write(50);
        kill(b);
        DataFolderFaults.delete(Path.of(b.dataDir(), "replicas"));
        Files.move(copy.resolve("replicas"), Path.of(b.dataDir(), "replicas"));
        DataFolderFaults.delete(copy);

        startAlone(b);

        table.assertIsOn(a);
    }

    @Test
    void aReplicaRefusesItsNeighboursFolder() throws IOException {
        table.writeEverywhere();
        kill(b);
        DataFolderFaults folder = new DataFolderFaults(table.folderOn(b));
        Path own = folder.snapshot();
        pause(a);
        folder.putBack(new DataFolderFaults(table.folderOn(a)).snapshot());
        resume(a);
        List<Path> foreign = folder.files(".*");
        ProcessLogs logs = logOf(b);
        try {
            start(b);
            await(
                    "the refusal",
                    () -> logs.contain("belongs to replica " + table.folderOn(a).getFileName()));

            assertThat(tried(() -> table.rowsOn(b))).isEmpty();
            assertThat(folder.files(".*")).isEqualTo(foreign);
        } finally {
            kill(b);
            folder.putBack(own);
        }
    }

    @Test
    void aNodeRefusesItsNeighboursDisk() {
        assertRefuses(b, snapshot(a), "belongs to node " + a.name());
    }

    @Test
    void aNodeRefusesAFolderOfCassandrasAndNamesTheUpgrade() throws IOException {
        Path old = Files.createDirectories(cluster.dir().resolve("old"));
        Files.createDirectories(old.resolve("commitlog"));
        Files.writeString(old.resolve("commitlog/CommitLog-7-1.log"), "rows");

        assertRefuses(b, old, "decant upgrade");
    }

    private void assertRefuses(ClusterProcess node, Path disk, String why) {
        kill(node);
        DataFolderFaults folder = new DataFolderFaults(node);
        Path own = folder.snapshot();
        folder.putBack(disk);
        List<Path> foreign = folder.files(".*");
        try {
            start(node);

            assertThatThrownBy(() -> awaitReady(node))
                    .isInstanceOf(ClusterException.class)
                    .hasMessageContaining(why);
            assertThat(folder.files(".*")).isEqualTo(foreign);
        } finally {
            kill(node);
            folder.putBack(own);
        }
    }

    /** The simulation tries every timing. This tries one, and cannot fail by missing it. */
    @Test
    void aDiskThatIsSwappedDuringAJoinVouchesForNothing() {
        Path old = snapshot(c);
        kill(b);
        table.write(100);
        cluster.cut(a.site());
        kill(a);
        // The one that missed the rows must not get them by following.
        pause(c);
        start(b);
        ProcessLogs logs = logOf(a);
        loseReplicasAndStart(a);
        await("its join", () -> logs.contain("catching up"));
        pause(b);
        kill(c);
        new DataFolderFaults(c).putBack(old);
        start(c);
        cluster.awaitReadyFor(Duration.ofSeconds(10), c.name());
        resume(b);

        // Long enough for the two to have vouched for each other.
        cluster.awaitReadyFor(Duration.ofSeconds(15), a.name());
        table.assertIsOnOrRefused(a);
        table.assertIsOnOrRefused(c);
        cluster.heal();
        table.assertIsRead();
    }
}
