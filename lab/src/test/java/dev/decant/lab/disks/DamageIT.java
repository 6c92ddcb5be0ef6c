package dev.decant.lab.disks;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.load.RetryingCalls;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that starts on harmed files must give no wrong answer, and must come back by itself. */
class DamageIT extends DamageCases {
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
}
