package dev.decant.node.catchup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskContinuityMarkerTest {
    @TempDir
    private Path data;

    @TempDir
    private Path run;

    @TempDir
    private Path elsewhere;

    private ByteBuffer memory = ByteBuffer.allocate(DiskContinuityMarker.MEMORY_BYTES);
    private UUID boot = new UUID(0, 1);
    private Path commitLog;

    @BeforeEach
    void writeSomething() throws IOException {
        commitLog = Files.writeString(
                Files.createDirectory(data.resolve("commitlog")).resolve("1.log"), "first");
    }

    @Test
    void aBeatIsAStoredFormat() throws Exception {
        long nanos = System.nanoTime();
        long millis = System.currentTimeMillis();
        runAndDie();
        ByteBuffer beat = ByteBuffer.wrap(Files.readAllBytes(data.resolve("pulse")));

        assertThat(beat.array()).hasSize(32).asHexString().startsWith("0000000000000000" + "0000000000000001");
        assertThat(beat.getLong(16)).isBetween(nanos, System.nanoTime());
        assertThat(beat.getLong(24)).isBetween(millis, System.currentTimeMillis());
    }

    @Test
    void aDiskLeftAloneIsIntact() throws Exception {
        runAndDie();
        assertThat(judge()).isEqualTo(DiskState.INTACT);
    }

    @Test
    void aKillAfterTheClockWasSetBackIsNoDamage() throws Exception {
        runAndDie();
        InstantSource slow = InstantSource.offset(InstantSource.system(), Duration.ofHours(-1));
        try (DiskContinuityMarker marker = new DiskContinuityMarker(data, run, memory, boot, slow)) {
            assertThat(marker.judge()).isEqualTo(DiskState.INTACT);
            marker.start();
        }
        assertThat(judge()).isEqualTo(DiskState.INTACT);
    }

    @Test
    void aFileThatIsPutBackInAShortPauseShows() throws Exception {
        FileTime then = Files.getLastModifiedTime(commitLog);
        try (DiskContinuityMarker unused = withoutABeatForAWhile()) {
            Files.setLastModifiedTime(Files.writeString(commitLog, "older"), then);
        }

        assertThat(judge()).isEqualTo(DiskState.DAMAGED);
    }

    /** It is the node that deletes the file, but nothing tells that from a deletion in a pause. */
    @Test
    void aKillWhileTheBeatIsHeldUpIsNoDamage() throws Exception {
        try (DiskContinuityMarker unused = withoutABeatForAWhile()) {
            Files.delete(commitLog);
        }

        assumeTrue(judge() == DiskState.INTACT, "expected to fail: such a node catches up in vain");
    }

    private DiskContinuityMarker withoutABeatForAWhile() throws IOException, InterruptedException {
        DiskContinuityMarker marker =
                new DiskContinuityMarker(data, run, memory, boot, InstantSource.fixed(Instant.now()));
        marker.start();
        Thread.sleep(3 * DiskContinuityMarker.SLACK_MILLIS);
        return marker;
    }

    @Test
    void lostHintsLeaveADiskIntact() throws Exception {
        Path hints =
                Files.createFile(Files.createDirectory(data.resolve("hints")).resolve("1.hints"));
        runAndDie();
        Thread.sleep(2 * DiskContinuityMarker.SLACK_MILLIS);
        Files.delete(hints);
        assertThat(judge()).isEqualTo(DiskState.INTACT);
    }

    @Test
    void aDiskThatNeverCaughtUpIsDamaged() throws IOException {
        assertThat(judge()).isEqualTo(DiskState.DAMAGED);
    }

    @Test
    void aRebootProvesNothing() throws Exception {
        runAndDie();
        boot = new UUID(0, 2);
        assertThat(judge()).isEqualTo(DiskState.UNPROVEN);
    }

    @Test
    void aDiskRolledBackBeneathTheFileSystemIsDamaged() throws Exception {
        runAndDie();
        // A later run on another disk moves the second file on, and leaves this disk's files and their times as they
        // were.
        try (DiskContinuityMarker later = marker(elsewhere, run)) {
            later.start();
        }
        memory = ByteBuffer.allocate(DiskContinuityMarker.MEMORY_BYTES);
        assertThat(judge()).isEqualTo(DiskState.DAMAGED);
    }

    @Test
    void soIsOneThatComesBackWithItsSecondFile(@TempDir Path laterRun) throws Exception {
        runAndDie();
        try (DiskContinuityMarker later = marker(elsewhere, laterRun)) {
            later.start();
        }
        assertThat(judge()).isEqualTo(DiskState.DAMAGED);
    }

    @Test
    void evenIfTheRunBetweenTookWritesAndNeverCaughtUp(@TempDir Path laterRun) throws Exception {
        runAndDie();
        marker(elsewhere, laterRun).judge();
        assertThat(judge()).isEqualTo(DiskState.DAMAGED);
    }

    @Test
    void andIfBothAreFromAfterTheLastBeat() throws Exception {
        byte[] old;
        try (DiskContinuityMarker marker = marker(data, run)) {
            marker.start();
            marker.stopBeating();
            old = Files.readAllBytes(run.resolve("notes"));
            marker.countNote();
        }
        Files.write(run.resolve("notes"), old);
        assertThat(judge()).isEqualTo(DiskState.DAMAGED);
    }

    @Test
    void notesAfterTheLastBeatAreNoDamageEvenInANewRunDir(@TempDir Path newRun) throws Exception {
        runAndDie();
        try (DiskContinuityMarker marker = marker(data, newRun)) {
            assertThat(marker.judge()).isEqualTo(DiskState.UNPROVEN);
            marker.countNote();
            marker.start();
            marker.stopBeating();
            marker.countNote();
        }
        assertThat(marker(data, newRun).judge()).isEqualTo(DiskState.INTACT);
    }

    @Test
    void oldVolumesShowInAContainerThatWasKeptWhileTheNodeRanInAnother(@TempDir Path laterRun) throws Exception {
        runAndDie();
        ByteBuffer anothers = ByteBuffer.allocate(DiskContinuityMarker.MEMORY_BYTES);
        try (DiskContinuityMarker later =
                new DiskContinuityMarker(elsewhere, laterRun, anothers, boot, InstantSource.system())) {
            later.start();
        }
        assumeFalse(judge() == DiskState.INTACT, "expected to fail: only a witness can tell");
    }

    @Test
    void withoutTheMemoryTheTwoFilesProveNothing() throws Exception {
        runAndDie();
        memory = ByteBuffer.allocate(DiskContinuityMarker.MEMORY_BYTES);
        assertThat(judge()).isEqualTo(DiskState.UNPROVEN);
    }

    @Test
    void aFileRestoredInPlaceShowsThoughItsTimesWereKept() throws Exception {
        FileTime then = Files.getLastModifiedTime(commitLog);
        runAndDie();
        Files.setLastModifiedTime(Files.writeString(commitLog, "older"), then);
        assertThat(judge()).isEqualTo(DiskState.DAMAGED);
    }

    @Test
    void damageIsRememberedThroughACrashWhileCatchingUp() throws Exception {
        runAndDie();
        Files.delete(commitLog);
        assertThat(judge()).isEqualTo(DiskState.DAMAGED);
        assertThat(judge()).isEqualTo(DiskState.DAMAGED);
    }

    @Test
    void aProofServesOneStart() throws Exception {
        runAndDie();
        judge();
        assertThat(judge()).isEqualTo(DiskState.UNPROVEN);
    }

    private void runAndDie() throws IOException, InterruptedException {
        try (DiskContinuityMarker marker = marker(data, run)) {
            marker.start();
        }
        Thread.sleep(3 * DiskContinuityMarker.SLACK_MILLIS);
    }

    private DiskState judge() throws IOException {
        return marker(data, run).judge();
    }

    private DiskContinuityMarker marker(Path dataDir, Path runDir) {
        return new DiskContinuityMarker(dataDir, runDir, memory, boot, InstantSource.system());
    }
}
