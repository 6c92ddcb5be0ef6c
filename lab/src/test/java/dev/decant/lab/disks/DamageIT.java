package dev.decant.lab.disks;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.client.Move;
import dev.decant.client.MoveRequest;
import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.load.RetryingCalls;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One bad disk must not spoil a second, end a process, or lead to a wrong answer. */
class DamageIT extends SiteCases {
    private static final String ROWS = ".*\\.sst";
    private static final String LOG = ".*\\.log";
    private static final String MANIFEST = "MANIFEST.*";
    private static final String SET_ASIDE = "replica-set-aside";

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

    /** The files of rows have one version of each document, and the write-ahead log has a later one of half of them. */
    @ParameterizedTest
    @CsvSource({
        ROWS + ", DELETED, false",
        ROWS + ", FLIPPED, false",
        ROWS + ", END_ZEROED, false",
        ROWS + ", END_ZEROED, true",
        LOG + ", DELETED, false",
        LOG + ", DELETED, true",
        LOG + ", FLIPPED, false",
        LOG + ", ZEROED, false",
        MANIFEST + ", DELETED, false",
        MANIFEST + ", FLIPPED, false",
        "CURRENT, DELETED, false",
        "CURRENT, FLIPPED, false",
        "identity|IDENTITY|OPTIONS.*, DELETED, false",
        "identity|IDENTITY|OPTIONS.*, FLIPPED, false"
    })
    void noHarmToADeadNodesFilesIsBelieved(String names, Harm harm, boolean isRebooted) throws IOException {
        writeAndFlush(a);
        table.write(50);
        table.awaitEverywhere();
        kill(a);
        harm(table.filesOn(a, names), harm);
        if (isRebooted) {
            reboot(a);
        }

        startAlone(a);
    }

    /** So RocksDB finds nothing wrong with it. */
    @Test
    void aLogThatIsCutBetweenTwoRecordsIsNotTakenForAShortOne() throws IOException {
        table.writeEverywhere();
        restart(a);
        table.write(1);
        table.awaitEverywhere();
        pause(a);
        Path log = largest(table.filesOn(a, LOG));
        long before = Files.size(log);
        resume(a);
        table.write(50);
        table.awaitEverywhere();
        kill(a);
        try (FileChannel file = FileChannel.open(log, WRITE)) {
            file.truncate(before);
        }
        ProcessLogs logs = logOf(a);

        startAlone(a);

        assertThat(logs.events(SET_ASIDE))
                .as("an old disk is not a damaged one")
                .isEmpty();
    }

    /** It runs for too short a time afterwards to be sure to notice. */
    @ParameterizedTest
    @ValueSource(strings = {ROWS, LOG})
    void aFileThatIsDeletedJustBeforeAKillIsMissed(String names) throws IOException {
        writeAndFlush(a);
        table.write(50);
        table.awaitEverywhere();
        pause(a);
        harm(table.filesOn(a, names), Harm.DELETED);
        resume(a);
        RetryingCalls.sleep(Duration.ofMillis(100));
        kill(a);

        startAlone(a);
    }

    @ParameterizedTest
    @ValueSource(strings = {"FLIPPED", "END_ZEROED", "ZEROED"})
    void rowsThatGoBadUnderARunningNodeAreNotBelieved(Harm harm) throws IOException {
        writeAndFlush(a);

        harm(table.filesOn(a, ROWS), harm);

        table.assertIsOn(a);
    }

    /** The two files have the same keys, and their blocks at the same offsets. */
    @Test
    void anOlderFilesContentUnderARunningNodeIsNotBelieved() throws IOException {
        byte[] older = Files.readAllBytes(writeAndFlush(a));
        Path newer = writeAndFlush(a);

        Files.write(newer, older, WRITE);

        table.assertIsOn(a);
    }

    @Test
    void aNodesOtherReplicasServeWhileOneIsDamagedAndThatOneIsRebuiltUnasked() throws IOException {
        Sample other = new Sample("cold");
        assertThat(other.group()).isNotEqualTo(table.group());
        other.writeEverywhere();
        writeAndFlush(a);
        ProcessLogs logs = logOf(a);

        // So the rebuilding cannot end, and every quorum needs the damaged node.
        pause(b);
        harm(table.filesOn(a, ROWS), Harm.DELETED);
        await("the damage to be noticed", () -> !logs.events(SET_ASIDE).isEmpty());
        other.write(100);
        other.assertIsRead();
        assertThat(cluster.isReady(a.name())).isFalse();
        resume(b);

        table.assertIsOn(a);
        assertThat(logs.events(SET_ASIDE)).singleElement().asString().contains(table.group());
        assertThat(logs.events("started")).isEmpty();
    }

    @Test
    void damageThatANeighboursCatchUpMeetsIsNotPassedOnAndEndsNoProcess() throws IOException {
        rebuild(b);
        Harm.FLIPPED.apply(writeAndFlush(b));
        ProcessLogs logs = logOf(b);

        pause(c);
        loseReplicasAndStart(a);
        await("the damage to be met", () -> !logs.events(SET_ASIDE).isEmpty());
        resume(c);

        table.assertIsOn(a, b);
        assertThat(logs.events("started")).isEmpty();
    }

    @Test
    void aReplicaThatMissedAFillDoesNotTakeADamagedFile() throws IOException {
        table.writeEverywhere();
        kill(c);
        Move move = table.startMove(MoveRequest.to("cold", 1).held());
        awaitState(move, Move.State.CONSISTENT);
        table.watch(move.to().id());
        restart(a);
        harm(table.filesOn(a, ROWS), Harm.FLIPPED);
        ProcessLogs source = logOf(a);
        ProcessLogs logs = logOf(c);

        pause(b);
        start(c);
        await("the damage to be met", () -> !source.events(SET_ASIDE).isEmpty());
        resume(b);

        table.assertIsOn(c, a);
        assertThat(logs.events(SET_ASIDE)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"DELETED", "FLIPPED"})
    void aNodeStartsWithoutItsOwnFilesAndItsCatalogs(Harm harm) throws IOException {
        writeAndFlush(a);
        kill(a);
        harm(new DataFolderFaults(a).files("identity|note.*|replicas/0{10}[^/]*/" + ROWS), harm);

        start(a);

        table.assertIsOn(a);
        awaitReady(a);
        kill(b);
        table.write(1);
    }

    /** Gives the file that has the table's rows. */
    private Path writeAndFlush(ClusterProcess node) {
        table.writeEverywhere();
        restart(node);
        List<Path> files = table.filesOn(node, ROWS).stream()
                .filter(it -> it.toFile().length() > 100_000)
                .toList();
        return files.get(files.size() - 1);
    }

    /** It then has no damage that another case has left, and too few files for a compaction to replace any. */
    private void rebuild(ClusterProcess node) {
        loseReplicasAndStart(node);
        awaitReady(node);
    }

    private static void harm(List<Path> files, Harm harm) throws IOException {
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            harm.apply(file);
        }
    }

    private static Path largest(List<Path> files) {
        return files.stream()
                .max(Comparator.comparing(it -> it.toFile().length()))
                .orElseThrow();
    }
}
