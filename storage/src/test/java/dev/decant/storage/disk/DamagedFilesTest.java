package dev.decant.storage.disk;

import static dev.decant.storage.disk.Machine.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.store.port.Disk;
import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.DiskFailure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Harms real files. A disk may then refuse to open. If it opens, it must be as it was after one of its writes, with no gap,
 * and may have a proof only if that was the last.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DamagedFilesTest {
    private enum Outcome {
        WHOLE,
        UNPROVEN,
        OLD,
        DAMAGED
    }

    private interface Harm {
        void apply() throws IOException;
    }

    private static final String LOG = ".*\\.log";
    private static final String ROWS = ".*\\.sst";
    private static final String MANIFEST = "MANIFEST.*";

    @TempDir
    Path folder;

    private Machine machine;
    private RocksDisk disk;
    private final List<Map<String, String>> history = new ArrayList<>(List.of(Map.of()));

    @BeforeEach
    void start() throws IOException {
        machine = new Machine(folder, 32 << 20);
        disk = machine.open();
        disk.vouch(Rows.bytes("votes"));
        write("flushed", 20);
        disk.database().flush();
        write("logged", 1);
    }

    @AfterEach
    void stop() {
        machine.close();
    }

    @Test
    void unharmedItIsWhole() throws IOException {
        ingest("m");
        shutDown();
        assertThat(after(() -> {})).isEqualTo(Outcome.WHOLE);
    }

    @Test
    void anyFileIsLost() throws IOException {
        ingest("m");
        write("z", 1);
        shutDown();
        List<Path> files = machine.files("(?!staging).*");
        assertThat(files).hasSizeGreaterThan(7);
        for (Path file : files) {
            boolean matters =
                    !file.getFileName().toString().matches("LOCK|IDENTITY|identity|CURRENT|OPTIONS.*|before-ingest");
            assertThat(after(() -> Files.delete(file)) != Outcome.WHOLE)
                    .as("%s", file)
                    .isEqualTo(matters);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS, MANIFEST})
    void aByteIsFlipped(String kind) throws IOException {
        ingest("m");
        write("z", 1);
        shutDown();
        Random random = new Random(1);
        Set<Outcome> outcomes = new HashSet<>();
        for (Path file : machine.files(kind)) {
            for (int i = 0; i < 6; i++) {
                outcomes.add(after(() -> flip(file, random.nextLong(Files.size(file)))));
            }
        }
        assertThat(outcomes).contains(Outcome.DAMAGED);
    }

    /** With one of these bits, RocksDB would never end its opening. */
    @ParameterizedTest
    @ValueSource(strings = {LOG, MANIFEST})
    void anyBitOfARecordsTypeIsFlipped(String kind) throws IOException {
        write("z", 1);
        shutDown();
        Path file = last(kind);
        byte[] whole = Files.readAllBytes(file);
        int secondType =
                7 + ByteBuffer.wrap(whole).order(ByteOrder.LITTLE_ENDIAN).getShort(4) + 6;
        for (int bit = 0; bit < 8; bit++) {
            byte[] flipped = whole.clone();
            flipped[secondType] ^= (byte) (1 << bit);
            assertThat(after(() -> Files.write(file, flipped))).isEqualTo(Outcome.DAMAGED);
        }
    }

    @Test
    @Tag("slow")
    void everyByteOfALogsRecordsMatters() throws IOException {
        Path log = last(LOG);
        long start = Files.size(log);
        for (String key : List.of("y", "z")) {
            await(disk.write(Rows.put(key, "1")));
            history.add(Rows.in(disk));
        }
        long end = Files.size(log);
        shutDown();

        for (long at = start; at < end; at++) {
            long flipped = at;
            assertThat(after(() -> flip(log, flipped))).as("at %d", at).isIn(Outcome.OLD, Outcome.DAMAGED);
        }
    }

    /** The sectors of a write reach the disk in any order. */
    @Test
    @Tag("slow")
    void whicheverSectorsOfTheLastWriteAreLostTheDiskIsOnlyOld() throws IOException {
        Path log = last(LOG);
        int start = (int) Files.size(log);
        write("z", 1);
        shutDown();
        byte[] whole = Files.readAllBytes(log);
        int sectors = (whole.length - 1) / 512 - start / 512 + 1;
        machine.restart(true);

        for (int lost = 1; lost < 1 << sectors; lost++) {
            byte[] torn = whole.clone();
            for (int at = start; at < torn.length; at++) {
                torn[at] = ((lost >> (at / 512 - start / 512)) & 1) == 0 ? torn[at] : 0;
            }
            assertThat(after(() -> Files.write(log, torn)))
                    .as("without %s", Integer.toBinaryString(lost))
                    .isEqualTo(Outcome.OLD);
        }
    }

    @Test
    void filesThatAreNeverReadMayRot() throws IOException {
        shutDown();
        for (Path file : machine.files("IDENTITY|OPTIONS.*")) {
            assertThat(after(() -> flip(file, 3))).isEqualTo(Outcome.WHOLE);
        }
    }

    /** Or one flipped byte would cost an only replica all its rows. */
    @ParameterizedTest
    @ValueSource(strings = {"identity", "CURRENT"})
    void aFileThatHoldsNoRowsIsWrittenAgain(String name) throws IOException {
        shutDown();
        Path file = last(name);

        for (int at = 0; at < 16; at++) {
            int flipped = at;
            assertThat(after(() -> flip(file, flipped))).isEqualTo(Outcome.WHOLE);
        }
        assertThat(CheckedFile.read(last("identity"))).isPresent();
    }

    /** The later may be one that a kill has left half written. */
    @Test
    void withoutCurrentNeitherOfTwoManifestsIsBelieved() throws IOException {
        shutDown();

        assertThat(after(() -> {
                    Files.copy(last(MANIFEST), machine.replica().resolve("MANIFEST-999999"));
                    Files.delete(last("CURRENT"));
                }))
                .isEqualTo(Outcome.DAMAGED);
    }

    @Test
    void aFolderThatAKillLeftHalfMadeIsMadeAgainButNotOneThatWasFinished() throws IOException {
        shutDown();
        Harm mark = () -> Files.createFile(machine.replica().resolve(ReplicaFolder.UNFINISHED));
        assertThat(after(mark)).isEqualTo(Outcome.WHOLE);
        assertThat(machine.files(ReplicaFolder.UNFINISHED)).isEmpty();

        assertThat(after(() -> {
                    mark.apply();
                    Files.delete(last("identity"));
                    Files.delete(last("CURRENT"));
                }))
                .isEqualTo(Outcome.OLD);
    }

    @Test
    void theLogIsCutBetweenTwoRecordsOrInsideOne() throws IOException {
        Path log = last(LOG);
        long before = Files.size(log);
        write("z", 1);
        shutDown();
        assertThat(after(() -> cut(log, before))).isEqualTo(Outcome.OLD);
        assertThat(after(() -> cut(log, before + 100))).isEqualTo(Outcome.OLD);
    }

    /** The file's length reached the disk, and its last pages did not. With a later write behind them, they are damage. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLossOfPowerLeavesZerosInTheLastWrite(boolean isWrittenAfterwards) throws IOException {
        Path log = last(LOG);
        int unwritten = (int) (Files.size(log) + 100) / 4096 * 4096 + 4096;
        write("y", 100);
        int end = (int) Files.size(log);
        if (isWrittenAfterwards) {
            write("z", 1);
        }
        shutDown();

        assertThat(after(() -> {
                    byte[] bytes = Files.readAllBytes(log);
                    Arrays.fill(bytes, unwritten, isWrittenAfterwards ? unwritten + 4096 : end, (byte) 0);
                    Files.write(log, bytes);
                    machine.restart(true);
                }))
                .isEqualTo(isWrittenAfterwards ? Outcome.DAMAGED : Outcome.OLD);
    }

    /** Sectors reach the disk in any order, and the file's length at any time. */
    @RepeatedTest(40)
    void aLossOfPowerKeepsAnySectorsOfTheLastWrite(RepetitionInfo seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed.getCurrentRepetition());
        write("x", 1 + random.nextInt(50));
        Path log = last(LOG);
        int synced = (int) Files.size(log);
        write("y", 4 << random.nextInt(8));
        shutDown();

        assertThat(after(() -> {
                    byte[] bytes = Files.readAllBytes(log);
                    int sector = random.nextBoolean() ? 512 : 4096;
                    int surelyLost = random.nextInt(synced, bytes.length) / sector * sector;
                    double share = random.nextDouble();
                    for (int at = synced / sector * sector; at < bytes.length; at += sector) {
                        if (at == surelyLost || random.nextDouble() < share) {
                            Arrays.fill(bytes, Math.max(at, synced), Math.min(at + sector, bytes.length), (byte) 0);
                        }
                    }
                    Files.write(
                            log,
                            random.nextBoolean() ? bytes : Arrays.copyOf(bytes, random.nextInt(synced, bytes.length)));
                    machine.restart(true);
                }))
                .isEqualTo(Outcome.OLD);
    }

    /** The ingest records the last sequence number in the MANIFEST, so that number would not show the loss. */
    @Test
    void theLogIsCutBeforeAnIngest() throws IOException {
        Path log = last(LOG);
        long before = Files.size(log);
        write("z", 1);
        ingest("m");
        shutDown();
        cut(log, before);
        // It is not synced, and would otherwise show the loss as damage: see LostTailTest.
        Files.delete(log.resolveSibling("before-ingest"));
        assertThat(machine.open().proof()).isEmpty();
    }

    /** RocksDB takes zeros for padding, and reads on at the next block. */
    @Test
    void theLogHasAHole() throws IOException {
        int block = 32 << 10;
        Path log = last(LOG);
        long start = Files.size(log);
        await(disk.write(Rows.put("x", "x".repeat(200))));
        long overhead = Files.size(log) - start - 200 + 1;
        await(disk.write(Rows.put("y", "y".repeat((int) (block - Files.size(log) - overhead)))));
        assertThat(Files.size(log)).isEqualTo(block);
        write("z", 1);
        shutDown();

        assertThat(after(() -> {
                    byte[] bytes = Files.readAllBytes(log);
                    Arrays.fill(bytes, (int) start, block, (byte) 0);
                    Files.write(log, bytes);
                }))
                .isEqualTo(Outcome.DAMAGED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theManifestLosesAnIngest(boolean isWrittenAfterwards) throws IOException {
        Path manifest = last(MANIFEST);
        long before = Files.size(manifest);
        ingest("m");
        if (isWrittenAfterwards) {
            write("z", 1);
        }
        shutDown();
        Outcome expected = isWrittenAfterwards ? Outcome.DAMAGED : Outcome.OLD;
        assertThat(after(() -> cut(manifest, before))).isEqualTo(expected);
        assertThat(after(() -> cut(manifest, before + 9))).isEqualTo(expected);
        // A record whose length has grown looks like one that was cut.
        assertThat(after(() -> flip(manifest, before + 5))).isIn(expected, Outcome.DAMAGED);
        if (isWrittenAfterwards) {
            machine.restart(true);
            assertThat(after(() -> cut(manifest, before))).isEqualTo(Outcome.DAMAGED);
        }
    }

    @Test
    void aManifestOfManyBlocksIsReadUpToItsFirstFlaw() throws IOException {
        for (int i = 0; i < 12; i++) {
            ingest(String.valueOf((char) ('m' + i)).repeat(4000));
        }
        write("z", 1);
        shutDown();
        Path manifest = last(MANIFEST);
        assertThat(ManifestEnd.readableIn(machine.replica()).length())
                .isEqualTo(Files.size(manifest))
                .isGreaterThan(64 << 10);
        for (long at : new Random(1).longs(200, 0, Files.size(manifest)).toArray()) {
            // The last bytes of a block may be padding.
            if (at % (32 << 10) < (32 << 10) - 7) {
                flip(manifest, at);
                assertThat(ManifestEnd.readableIn(machine.replica()).length()).isBetween(at - 9000, at);
                flip(manifest, at);
            }
        }
        assertThat(after(() -> {})).isEqualTo(Outcome.WHOLE);
    }

    @Test
    void theLogIsLostAfterADeletedRangesFilesWereDropped() throws IOException {
        ingest("m");
        write("m000001x", 1);
        disk.database().flush();
        await(disk.write(new DiskBatch().deleteRange(Column.ROWS, Rows.bytes("m"), Rows.bytes("n"))));
        history.add(Rows.in(disk));
        disk.reclaim(Column.ROWS, Rows.bytes("m"), Rows.bytes("n"));
        AtomicBoolean isHeld = new AtomicBoolean();
        disk.reclaimer().reclaim(() -> isHeld.getAndSet(true), false);
        write("z", 1);
        shutDown();
        assertThat(after(() -> cut(last(LOG), 0))).isEqualTo(Outcome.OLD);
    }

    @Test
    void theManifestIsCutAtAnyRecord() throws IOException {
        ingest("m");
        await(disk.close());
        disk = machine.open();
        write("y", 1);
        disk.database().flush();
        write("z", 1);
        shutDown();
        Path manifest = last(MANIFEST);
        ByteBuffer records = ByteBuffer.wrap(Files.readAllBytes(manifest)).order(ByteOrder.LITTLE_ENDIAN);
        Set<Outcome> outcomes = new HashSet<>();
        for (int at = 0; at < records.limit(); at += 7 + records.getShort(at + 4)) {
            int length = at;
            outcomes.add(after(() -> cut(manifest, length)));
        }
        assertThat(outcomes).contains(Outcome.DAMAGED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldCopyIsPutBackWithinOneBoot(boolean lacksOnlyAnIngest) throws IOException {
        await(disk.close());
        Machine.copy(machine.replica(), folder.resolve("old"));
        disk = machine.open();
        if (lacksOnlyAnIngest) {
            ingest("m");
        } else {
            write("z", 1);
        }
        shutDown();
        assertThat(after(() -> Machine.copy(folder.resolve("old"), machine.replica())))
                .isEqualTo(Outcome.OLD);
    }

    @Test
    void aCopyWithMoreWritesOfAnotherHistoryHasNoProof() throws IOException {
        await(disk.close());
        Machine.copy(machine.replica(), folder.resolve("old"));
        disk = machine.open();
        write("x", 5);
        write("y", 5);
        shutDown();
        Machine.copy(folder.resolve("old"), machine.replica());
        disk = machine.open();
        assertThat(disk.isRefuted()).isTrue();
        disk.vouch(Rows.bytes("votes"));
        write("z", 1);
        await(disk.close());

        Machine.copy(folder.resolve("whole"), machine.replica());
        assertThat(machine.open().proof()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {ROWS, MANIFEST})
    void aFileIsLostWhileItRuns(String kind) throws IOException {
        disk.watch().look(true);
        Files.delete(last(kind));
        assertThatThrownBy(() -> disk.watch().look(true)).isInstanceOf(DiskFailure.class);
        assertFailed(DiskFailure.Kind.DAMAGED);
    }

    @Test
    void aLogThatIsLostWhileItRunsIsMadeUpForFromMemory() throws IOException {
        Files.delete(last(LOG));
        write("z", 1);
        assertThatThrownBy(() -> disk.watch().look(true)).isInstanceOf(DiskFailure.class);
        assertFailed(DiskFailure.Kind.PASSING);
        shutDown();
        assertThat(after(() -> {})).isEqualTo(Outcome.WHOLE);
    }

    @Test
    void theFolderIsReplacedWhileItRuns() throws IOException {
        Files.move(machine.replica(), folder.resolve("moved"));
        Files.createDirectory(machine.replica());
        assertThatThrownBy(() -> disk.watch().look(false)).isInstanceOf(DiskFailure.class);
        assertFailed(DiskFailure.Kind.PASSING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsThatRotWhileItRunsAreNeitherGivenNorLeftOut(boolean byScan) throws IOException {
        List<Disk.Entry> entries = Rows.entries("m", 300);
        await(disk.ingest(List.of(disk.stage(entries))));
        flip(last(ROWS), Files.size(last(ROWS)) / 2);
        assertThatThrownBy(() -> {
                    if (byScan) {
                        Rows.in(disk);
                    } else {
                        entries.forEach(it -> assertThat(await(disk.get(Column.ROWS, List.of(it.key())))
                                        .get(0))
                                .contains(it.value()));
                    }
                })
                .isInstanceOf(DiskFailure.class);
        assertFailed(DiskFailure.Kind.DAMAGED);
    }

    @Test
    void rotThatOnlyACompactionMeetsIsReported() throws IOException {
        for (Path file : machine.files(ROWS)) {
            if (Files.size(file) > 5000) {
                flip(file, 100);
            }
        }
        assertThatThrownBy(() -> {
                    while (true) {
                        await(disk.write(Rows.put("flushed000001", "again")));
                        disk.database().flush();
                        disk.watch().look(false);
                    }
                })
                .isInstanceOf(DiskFailure.class);
        assertFailed(DiskFailure.Kind.DAMAGED);
    }

    @Test
    void rotInRowsThatNobodyReadsIsFoundWithinOneRound() throws IOException {
        ingest("m");
        machine.files(ROWS).forEach(any -> disk.scrubber().checkNext());
        flip(last(ROWS), Files.size(last(ROWS)) / 2);
        assertThatThrownBy(
                        () -> machine.files(ROWS).forEach(any -> disk.scrubber().checkNext()))
                .isInstanceOf(DiskFailure.class);
        assertFailed(DiskFailure.Kind.DAMAGED);
    }

    @Test
    void aRoundEndsThoughNewFilesComeFasterThanTheyAreChecked() throws IOException {
        ingest("m");
        Path old = last(ROWS);
        checkAmidNewFiles("n", 4);
        flip(old, Files.size(old) / 2);
        assertThatThrownBy(() -> checkAmidNewFiles("p", 30)).isInstanceOf(DiskFailure.class);
        assertFailed(DiskFailure.Kind.DAMAGED);
    }

    private void checkAmidNewFiles(String prefix, int checks) {
        for (int i = 0; i < checks; i++) {
            for (String each : List.of("a", "b")) {
                await(disk.ingest(List.of(disk.stage(Rows.entries(prefix + (100 + i) + each, 300)))));
            }
            disk.scrubber().checkNext();
        }
    }

    @Test
    void aRoundIsShortForASmallReplicaAndTwoWeeksForALargeOne() {
        assertThat(Scrubber.round(100 << 20, 5L << 40)).hasSeconds(30);
        assertThat(Scrubber.round(1L << 30, 5L << 40)).hasMinutes(32);
        assertThat(Scrubber.round(500L << 30, 5L << 40)).hasDays(14);
        assertThat(Scrubber.round(500L << 30, 500L << 30)).hasDays(3);
        assertThat(Scrubber.round(500L << 30, 2_000_000_000_000L)).hasDays(6);
    }

    @Test
    void aLargeReplicaPutsOffItsChecksUntilItsNeighbourHasReturned() throws IOException {
        byte[] noise = new byte[1 << 20];
        new Random(1).nextBytes(noise);
        await(disk.ingest(List.of(disk.stage(Rows.entries("m", 130).stream()
                .map(it -> new Disk.Entry(it.key(), noise))
                .toList()))));
        for (Path file : machine.files(ROWS)) {
            flip(file, 10);
        }
        long minute = Duration.ofMinutes(1).toNanos();
        long now = System.nanoTime();

        disk.setShortHanded(true);
        disk.scrubber().checkIfDue(now + minute, 0, () -> false);
        disk.setShortHanded(false);
        disk.scrubber().checkIfDue(now + minute + minute / 4, 0, () -> false);

        assertThatThrownBy(() -> disk.scrubber().checkIfDue(now + 2 * minute, 0, () -> false))
                .isInstanceOf(DiskFailure.class);
    }

    @Test
    void noCheckWaitsLongForANeighbour() {
        assertThat(Scrubber.delay(100 << 20, 5L << 40, 4)).isZero();
        assertThat(Scrubber.delay(1L << 30, 5L << 40, 16)).hasMinutes(5);
        assertThat(Scrubber.delay(500L << 30, 5L << 40, 8000)).isZero();
    }

    /** The next files of that kind are links to a device that is always full. */
    @ParameterizedTest
    @ValueSource(strings = {"log", "sst"})
    void aFullDiskRefusesWritesAndLosesNothing(String kind) throws IOException {
        List<Path> links = new ArrayList<>();
        int next = Integer.parseInt(last("[0-9]+\\..*").getFileName().toString().substring(0, 6)) + 1;
        for (int number = next; number < next + 10; number++) {
            links.add(Files.createSymbolicLink(
                    machine.replica().resolve("%06d.%s".formatted(number, kind)), Path.of("/dev/full")));
        }
        assertThatThrownBy(() -> {
                    disk.database().flush();
                    await(disk.write(new DiskBatch()));
                    // RocksDB may have tried the flush again, past the links, before this thread woke.
                    disk.watch().look(false);
                    throw machine.failure.join();
                })
                .isInstanceOf(DiskFailure.class);
        assertFailed(DiskFailure.Kind.PASSING);
        await(disk.close());
        for (Path link : links) {
            Files.deleteIfExists(link);
        }

        disk = machine.open();
        assertThat(disk.proof()).isPresent();
        assertThat(Rows.in(disk)).isEqualTo(history.get(history.size() - 1));
        write("z", 1);
    }

    /** The next log is a pipe, whose opening waits for a reader. */
    @Test
    void aWriteThatNeverEndsFailsTheDisk() throws IOException, InterruptedException {
        int next = Integer.parseInt(last("[0-9]+\\..*").getFileName().toString().substring(0, 6)) + 1;
        Path pipe = machine.replica().resolve("%06d.log".formatted(next));
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        await(disk.write(Rows.putAll(Rows.entries("fills the write buffer", 5000))));
        CompletableFuture<Void> stalled = disk.write(Rows.put("a", "1"));
        while (!machine.failure.isDone() && !stalled.isDone()) {
            disk.writer().lookForStall();
            Thread.sleep(1);
        }
        assertThat(stalled).isNotDone();
        try (FileChannel reader = FileChannel.open(pipe)) {
            assertThatThrownBy(() -> await(stalled)).hasMessageContaining("does not end");
        }
        assertFailed(DiskFailure.Kind.PASSING);
    }

    private void assertFailed(DiskFailure.Kind kind) {
        assertThatThrownBy(() -> await(disk.write(Rows.put("late", "1")))).isInstanceOf(DiskFailure.class);
        assertThatThrownBy(() -> await(disk.get(Column.ROWS, List.of(Rows.bytes("a")))))
                .isInstanceOf(DiskFailure.class);
        assertThat(machine.failure.join().kind()).isEqualTo(kind);
    }

    private void write(String prefix, int rows) {
        await(disk.write(Rows.putAll(Rows.entries(prefix, rows))));
        history.add(Rows.in(disk));
    }

    private void ingest(String prefix) {
        await(disk.ingest(List.of(disk.stage(Rows.entries(prefix, 300)))));
        assertThat(machine.ingestedAsFiles).containsOnly(true);
        history.add(Rows.in(disk));
    }

    private void shutDown() throws IOException {
        await(disk.close());
        Machine.copy(machine.replica(), folder.resolve("whole"));
        Machine.copy(machine.memory, folder.resolve("proofs"));
    }

    /** Harms the files as they were at the shutdown. The second opening must not believe what the first did not. */
    private Outcome after(Harm harm) throws IOException {
        Machine.copy(folder.resolve("whole"), machine.replica());
        Machine.copy(folder.resolve("proofs"), machine.memory);
        // Without its stamp a copy passes for the proof itself, as an earlier release left it.
        for (String name : Folders.names(machine.memory)) {
            try (FileChannel proof = FileChannel.open(machine.memory.resolve(name), StandardOpenOption.WRITE)) {
                proof.write(ByteBuffer.allocate(Long.BYTES), Proof.STAMP);
            }
        }
        harm.apply();
        Outcome first = judge();
        assertThat(judge()).isEqualTo(first);
        return first;
    }

    private Outcome judge() {
        try {
            disk = machine.open();
            int writes = history.indexOf(Rows.in(disk));
            assertThat(writes).as("the write that it is as of").isNotNegative();
            if (writes < history.size() - 1) {
                assertThat(disk.proof()).isEmpty();
                return Outcome.OLD;
            }
            return disk.proof().isPresent() ? Outcome.WHOLE : Outcome.UNPROVEN;
        } catch (DiskFailure failure) {
            assertThat(failure.kind()).as(failure.getMessage()).isEqualTo(DiskFailure.Kind.DAMAGED);
            return Outcome.DAMAGED;
        } finally {
            await(disk.close());
        }
    }

    private Path last(String kind) throws IOException {
        List<Path> files = machine.files(kind);
        return files.get(files.size() - 1);
    }

    private static void flip(Path file, long at) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuffer one = ByteBuffer.allocate(1);
            channel.read(one, at);
            channel.write(ByteBuffer.wrap(new byte[] {(byte) (one.get(0) ^ 0x10)}), at);
        }
    }

    private static void cut(Path file, long length) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(length);
        }
    }
}
