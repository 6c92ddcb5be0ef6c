package dev.decant.lab.disks;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.client.Move;
import dev.decant.client.MoveRequest;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.ProcessLogs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bad disk must not spoil a second, end a process, or lead to a wrong answer. */
class RotIT extends DamageCases {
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
}
