package dev.decant.lab.store;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import dev.decant.cassandra.Schema;
import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.protocol.port.Unavailable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The three replicas of one site die and return, with their disks as a careless operator might leave them. */
abstract class RestartCases extends SiteCases {
    private static final Duration UNTIL_PEERS_KNOW_GENERATION = Duration.ofSeconds(3);
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    RestartCases(RealStore store) {
        super(store);
    }

    @Test
    void anEmptiedNodeBesideAStaleOneAnswersNothingUntilItHasHeardFromTheThird() {
        kill(c);
        write();
        kill(a, b);
        cluster.emptyDisk(a.name());

        // The intact one needs nobody's leave to return. A write that succeeds shows that both are up, and a quorum.
        start(a, c);
        awaitReady(c);
        store.callUntilAnswered(0, ports -> ports.rows().write(Samples.storage("hot", 1), rows));
        assertThatThrownBy(() -> store.call(
                        0, ports -> ports.rows().read(storage, rows.get(0).key())))
                .hasCauseInstanceOf(Unavailable.class);

        start(b);
        awaitReady(a);
        assertThat(countOn(a, "decant_hot.rows", rowsOfStorage())).isEqualTo(rows.size());
        assertThat(countOn(a, Schema.catalogOf(a.site()) + ".lines", "shelf = '" + partition.group() + "'"))
                .isOne();
    }

    @Test
    void whenBothHoldersOfAWriteLoseItTheyGetItFromTheOtherSite(@TempDir Path copies) throws Exception {
        Path old = copies.resolve("old");
        // Taken from the running node. A file that vanishes meanwhile is an error to cp, and part of the test.
        new ProcessBuilder("cp", "-a", a.dataDir(), old.toString()).start().waitFor();
        kill(c);
        write();
        settle();
        kill(a, b);
        cluster.emptyDisk(a.name());
        cluster.emptyDisk(b.name());
        Files.move(old, Path.of(a.dataDir()));

        start(a, b, c);
        assertEveryRowIsRead();
        awaitReady(a, b, c);
        // The one that caught up last may have pulled from the first instead. Either way both have it all.
        assertThat(countOn(a, "decant_hot.rows", rowsOfStorage())).isEqualTo(rows.size());
        assertThat(countOn(b, "decant_hot.rows", rowsOfStorage())).isEqualTo(rows.size());
    }

    @Test
    void aSiteThatLosesPowerWhileCutOffComesBackByItselfOnceItHearsAnother() throws IOException {
        losePowerInACut();
        cluster.heal();
        assertEveryRowIsRead();
        awaitReady(a, b, c);
    }

    @Test
    void aSiteThatLosesPowerWhileCutOffComesBackInTheCutOnAnOperatorsWord() throws IOException {
        losePowerInACut();
        for (ClusterProcess node : List.of(a, b, c)) {
            Files.createFile(store.runDir(node).resolve("go-on"));
        }
        assertEveryRowIsRead();
        awaitReady(a, b, c);
    }

    /** Returns once each node has said what it waits for. */
    private void losePowerInACut() throws IOException {
        write();
        cluster.cut(a.site());
        kill(a, b, c);
        store.reboot(a, b, c);
        List<ProcessLogs> logs = Stream.of(a, b, c).map(this::logOf).toList();

        start(a, b, c);
        logs.forEach(log -> awaitInLog(log, "waiting for the witnesses"));
        assertThat(List.of(a, b, c)).noneMatch(node -> cluster.isReady(node.name()));
    }

    @Test
    void twoOldDisksAfterARebootAreFoundOutByTheOtherSite() throws IOException {
        // The third has seen nothing that the old disks have not.
        kill(c);
        List<Path> old = snapshots(a, b);
        writeAndPutBack(old);

        start(a, b, c);
        assertEveryRowIsRead();
    }

    @Test
    void twoOldDisksThatNoWitnessCanTellGetTheirRowsFromTheOtherSite() throws IOException {
        kill(c);
        List<Path> old = snapshots(a, b);
        write();
        settle();
        kill(a, b);
        // With their last generations, they are as copies from the nodes' last moment would be.
        Files.copy(Path.of(a.dataDir(), "mileage"), old.get(0).resolve("mileage"), REPLACE_EXISTING);
        Files.copy(Path.of(b.dataDir(), "mileage"), old.get(1).resolve("mileage"), REPLACE_EXISTING);
        putBackAndReboot(old);

        start(a, b, c);
        assertEveryRowIsRead();
    }

    @Test
    void twoOldDisksAfterARebootAreFoundOutByTheirNeighbourInACut() throws IOException {
        List<Path> old = snapshots(a, b);
        RetryingCalls.sleep(UNTIL_PEERS_KNOW_GENERATION);
        kill(c);
        writeAndPutBack(old);
        cluster.cut(a.site());
        store.reboot(c);

        List<ProcessLogs> logs = Stream.of(a, b).map(this::logOf).toList();

        start(a, b, c);
        logs.forEach(log -> awaitInLog(log, "has seen this node get further"));
        // The third waits for the other site too. If it goes on, it alone makes no quorum.
        Files.createFile(store.runDir(c).resolve("go-on"));
        awaitReady(c);
        // Long enough for the two to have caught up from their own site, had they been content with that.
        cluster.awaitReadyFor(Duration.ofSeconds(5), a.name());
        assertThatThrownBy(() -> store.call(
                        0, ports -> ports.rows().read(storage, rows.get(0).key())))
                .hasCauseInstanceOf(Unavailable.class);
        cluster.heal();
        assertEveryRowIsRead();
    }

    @Test
    void threeOldDisksAfterARebootInACutWaitForTheOtherSite() throws IOException {
        kill(c);
        writeAndPutBack(snapshots(a, b));
        cluster.cut(a.site());
        store.reboot(c);
        // Its copy is the later one. It may have seen the other get further, which then waits as a damaged node does.
        ProcessLogs log = logOf(b);

        start(a, b, c);
        awaitInLog(log, "waiting for the witnesses");
        // Longer than the last release waited before it took silence for an answer.
        cluster.awaitReadyFor(Duration.ofSeconds(20), b.name());
        assertThat(List.of(a, b, c)).noneMatch(node -> cluster.isReady(node.name()));
        cluster.heal();
        assertEveryRowIsRead();
    }

    @Test
    void anOldDiskFromACleanStopBeginsANewChangeLog() throws IOException {
        cluster.terminate(a.name());
        Path old = new DataFolderFaults(a).snapshot();
        start(a);
        awaitReady(a);
        RetryingCalls.sleep(UNTIL_PEERS_KNOW_GENERATION);
        kill(a);
        new DataFolderFaults(a).putBack(old);
        store.reboot(a);
        List<Path> oldLog = new DataFolderFaults(a).files("changes/v1-.*");

        start(a);
        awaitReady(a);
        assertThat(oldLog).isNotEmpty().noneMatch(Files::exists);
    }

    /** Each of those writes would wait for a node of any site, which made a catch-up take minutes in a distant one. */
    @Test
    void aCatchUpWritesNoRepairHistory() throws IOException {
        kill(a);
        store.reboot(a);
        ProcessLogs log = logOf(a);
        start(a);
        awaitReady(a);

        assertThat(log.contain("Starting repair command")).isTrue();
        try (CqlSession session = store.connect()) {
            assertThat(session.execute(SimpleStatement.newInstance("SELECT id FROM system_distributed.repair_history")
                            .setConsistencyLevel(ConsistencyLevel.ONE)))
                    .isEmpty();
        }
    }

    private ProcessLogs logOf(ClusterProcess node) {
        return new ProcessLogs(cluster, List.of(node));
    }

    private static void awaitInLog(ProcessLogs log, String text) {
        assertThat(RetryingCalls.await(PATIENCE, () -> log.contain(text)))
                .as(text)
                .isTrue();
    }

    private List<Path> snapshots(ClusterProcess... nodes) {
        return Stream.of(nodes)
                .map(node -> {
                    cluster.pause(node.name());
                    Path snapshot = new DataFolderFaults(node).snapshot();
                    cluster.resume(node.name());
                    return snapshot;
                })
                .toList();
    }

    /** Leaves the rows in the other site alone, with no hint that could bring them back. */
    private void writeAndPutBack(List<Path> old) throws IOException {
        write();
        settle();
        RetryingCalls.sleep(UNTIL_PEERS_KNOW_GENERATION);
        kill(a, b);
        putBackAndReboot(old);
    }

    private void putBackAndReboot(List<Path> old) throws IOException {
        new DataFolderFaults(a).putBack(old.get(0));
        new DataFolderFaults(b).putBack(old.get(1));
        store.reboot(a, b);
    }
}
