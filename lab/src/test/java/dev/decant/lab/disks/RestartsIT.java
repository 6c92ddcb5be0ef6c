package dev.decant.lab.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The three nodes of one site die and return, with their disks as a careless operator might leave them. */
class RestartsIT extends SiteCases {
    @Test
    void anEmptiedNodeBesideAStaleOneAnswersNothingUntilItHasHeardFromTheThird() {
        MetadataPartition ofSite = MetadataPartition.ofSite(table.name);
        kill(c);
        table.write(100);
        answerOf(() -> store.write(ofSite, new MetadataRow("a", 1, new byte[1]))
                .thenApply(done -> true)
                .join());
        kill(a, b);
        cluster.emptyDisk(a.name());

        start(a, c);
        // The intact one needs nobody's leave to return.
        table.firstRowsOn(c);
        cluster.awaitReadyFor(Duration.ofSeconds(10), a.name());
        assertThat(tried(() -> table.rowsOn(a))).isEmpty();
        assertThat(tried(() -> store.read(ofSite))).isEmpty();
        assertThat(table.read(0)).isEmpty();

        start(b);
        table.assertIsOn(a);
        awaitReady(a);
        kill(b);
        assertThat(answerOf(() -> store.read(ofSite))).hasSize(1);
    }

    @Test
    void whenBothHoldersOfAWriteLoseItTheyGetItFromTheOtherSite() throws IOException, InterruptedException {
        Path old = cluster.dir().resolve("old");
        // Taken from the running node. A file that vanishes meanwhile is an error to cp, and part of the test.
        new ProcessBuilder("cp", "-a", a.dataDir(), old.toString()).start().waitFor();
        kill(c);
        table.write(100);
        kill(a, b);
        cluster.emptyDisk(a.name());
        cluster.emptyDisk(b.name());
        Files.move(old, Path.of(a.dataDir()));

        start(a, b, c);

        table.assertIsRead();
        table.assertIsOn(a, b);
    }

    @Test
    void aSiteThatLosesPowerWhileCutOffComesBackByItselfOnceItHearsAnother() {
        losePowerInACut();

        cluster.heal();

        table.assertIsRead();
    }

    @Test
    void aSiteThatLosesPowerWhileCutOffComesBackInTheCutOnAnOperatorsWord() {
        losePowerInACut();

        Stream.of(a, b, c).forEach(store::tellToGoOn);

        table.assertIsRead();
        awaitReady(a, b, c);
    }

    private void losePowerInACut() {
        table.write(100);
        cluster.cut(a.site());
        kill(a, b, c);
        reboot(a, b, c);
        startAndAwaitTheirWait(a, b, c);
        assertThat(List.of(a, b, c)).noneMatch(node -> cluster.isReady(node.name()));
    }

    /** The third has seen nothing that the old disks have not. */
    @Test
    void twoOldDisksAfterARebootGetTheirRowsFromTheOtherSite() {
        kill(c);
        writeAndPutBack(List.of(snapshot(a), snapshot(b)));

        start(a, b, c);

        table.assertIsRead();
        table.assertIsOn(a, b);
    }

    @Test
    void twoOldDisksAfterARebootInACutMakeNoQuorumWithAnIntactThird() {
        List<Path> old = List.of(snapshot(a), snapshot(b));
        kill(c);
        writeAndPutBack(old);
        cluster.cut(a.site());

        start(c);
        startAndAwaitTheirWait(a, b);
        table.firstRowsOn(c);
        // Long enough for the two to have caught up from their own site, had they been content with that.
        cluster.awaitReadyFor(Duration.ofSeconds(5), a.name());
        assertThat(table.read(0)).isEmpty();
        table.assertIsOnOrRefused(a);
        table.assertIsOnOrRefused(b);

        cluster.heal();
        table.assertIsRead();
    }

    @Test
    void threeOldDisksAfterARebootInACutWaitForTheOtherSite() {
        kill(c);
        writeAndPutBack(List.of(snapshot(a), snapshot(b)));
        cluster.cut(a.site());
        reboot(c);

        startAndAwaitTheirWait(a, b, c);
        // Silence is no answer, however long it lasts.
        cluster.awaitReadyFor(Duration.ofSeconds(20), b.name());
        assertThat(List.of(a, b, c)).noneMatch(node -> cluster.isReady(node.name()));
        Stream.of(a, b, c).forEach(table::assertIsOnOrRefused);

        cluster.heal();
        table.assertIsRead();
    }

    /** If it went on in its old log, it would give other rows the positions that its followers have passed already. */
    @Test
    void anOldDiskFromACleanStopBeginsANewLog() {
        cluster.terminate(a.name());
        Path old = new DataFolderFaults(a).snapshot();
        start(a);
        awaitReady(a);
        table.writeEverywhere();
        kill(a);
        new DataFolderFaults(a).putBack(old);
        reboot(a);
        int logs = table.logsKnownTo(b);

        start(a);
        awaitReady(a);
        table.assertIsOn(a);
        table.writeEverywhere();

        await("a neighbour to hear of a new log", () -> table.logsKnownTo(b) > logs);
    }

    /** Returns once each has said that it waits for the other site. */
    private void startAndAwaitTheirWait(ClusterProcess... nodes) {
        List<ProcessLogs> logs = Stream.of(nodes).map(this::logOf).toList();
        start(nodes);
        String other = cluster.sites().get(1);
        logs.forEach(log -> await(
                "a wait for " + other, () -> log.events("not-ready").stream().anyMatch(it -> it.contains(other))));
    }

    /** Leaves the rows in the other site alone. */
    private void writeAndPutBack(List<Path> old) {
        table.write(100);
        kill(a, b);
        new DataFolderFaults(a).putBack(old.get(0));
        new DataFolderFaults(b).putBack(old.get(1));
        reboot(a, b);
    }
}
