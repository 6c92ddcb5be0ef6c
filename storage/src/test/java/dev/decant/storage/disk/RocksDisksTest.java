package dev.decant.storage.disk;

import static dev.decant.storage.disk.Machine.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.store.format.Group;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.port.Disk;
import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.DiskSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.CompactionOptions;
import org.rocksdb.Env;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;

@Timeout(300)
class RocksDisksTest {
    @TempDir
    Path folder;

    private Machine machine;

    @BeforeEach
    void start() throws IOException {
        machine = new Machine(folder, 32 << 20);
    }

    @AfterEach
    void stop() {
        machine.close();
    }

    @Test
    void theFolderOfAnotherNodeOrOfCassandraIsLeftAsItIs() throws IOException {
        assertRefused(() -> machine.disksOf("n2", machine.data), "belongs to node n1 of site a, in format");
        Files.createDirectories(folder.resolve("old/commitlog"));
        assertRefused(() -> machine.disksOf("n1", folder.resolve("old")), "`decant upgrade`");
        assertThat(Folders.names(folder.resolve("old"))).containsExactly("commitlog");
    }

    @Test
    void theFolderOfAnotherClusterOrReplicaIsRefused() throws IOException {
        await(machine.open().close());
        assertRefused(
                () -> await(machine.disks.open(8, DiskContract.REPLICA, false, failure -> {})),
                "cluster 0000000000000007");

        ReplicaId neighbour = new ReplicaId(Group.FIRST_DRAWN, "a", 1, 0);
        await(await(machine.disks.open(DiskContract.CLUSTER, neighbour, true, failure -> {}))
                .close());
        byte[] identity = Files.readAllBytes(machine.replica().resolve("identity"));
        Machine.copy(machine.disks.folderOf(neighbour), machine.replica());
        assertRefused(machine::open, "belongs to replica " + neighbour);
        Files.write(machine.replica().resolve("identity"), identity);
        assertRefused(machine::open, "belongs to replica " + neighbour);
        Files.delete(machine.replica().resolve("identity"));
        assertRefused(machine::open, "belongs to replica " + neighbour);
    }

    @Test
    void aFolderOfAnotherFormatIsNeitherUsedNorBuiltOn() throws IOException {
        await(machine.open().close());
        for (Path owned : List.of(machine.replica(), machine.data)) {
            String text = new String(CheckedFile.read(owned.resolve("identity")).orElseThrow(), UTF_8);
            new Identity(text.strip().replaceAll("[0-9]+$", "99")).putOn(owned);
        }
        List<Path> files = machine.files(".*");

        assertRefused(machine::open, "in format 99");
        assertRefused(() -> machine.disksOf("n1", machine.data), "in format 99");
        assertThat(machine.files(".*")).isEqualTo(files);
    }

    @Test
    void aDocumentThatAnEarlierReleaseSavedInDoubtedStays() throws IOException {
        Files.writeString(Files.createDirectory(machine.data.resolve("doubted")).resolve("one"), "text");
        machine.restart(true);
        assertThat(await(machine.disks.doubted())).containsExactly("one");
        assertThat(machine.data.resolve("doubted/one")).hasContent("text");
    }

    @Test
    void theNoteOutlivesTheLossOfEitherCopyAndThatCopyIsWrittenAgain() throws IOException {
        byte[] note = Rows.bytes("the charter");
        await(machine.disks.keepNote(note));

        for (String copy : List.of("note", "note.spare", "note")) {
            Files.write(machine.data.resolve(copy), new byte[20]);
            machine.restart(true);
            assertThat(machine.disks.note()).contains(note);
            machine.disks.upkeep().mendNote();
        }
    }

    @Test
    void aReplicaIsOpenOnlyOnceEvenInTwoFolders() throws IOException {
        Disk disk = machine.open();
        disk.vouch(Rows.bytes("votes"));
        assertRefused(machine::open, "open already");
        try (RocksDisks second = machine.disksOf("n1", folder.resolve("second"))) {
            assertRefused(
                    () -> await(second.open(DiskContract.CLUSTER, DiskContract.REPLICA, false, failure -> {})),
                    "open already");
        }
        await(disk.write(Rows.put("a", "1")));
        await(disk.close());
        assertThat(machine.open().proof()).isPresent();
    }

    @Test
    void theProofsOfAFolderThatIsGoneAreDroppedAtAnyNodesStart() throws IOException {
        await(machine.open().close());
        machine.disksOf("n2", folder.resolve("second")).close();
        assertThat(Folders.names(machine.memory)).hasSize(1);
        Folders.deleteAll(machine.data);
        machine.disksOf("n2", folder.resolve("second")).close();
        assertThat(Folders.names(machine.memory)).isEmpty();
    }

    @Test
    void aFileThatOverlapsAWriteBufferIsWrittenAndCausesNoFlush() throws IOException {
        Disk disk = machine.open();
        await(disk.write(Rows.put("a000007", "old")));
        await(disk.ingest(List.of(disk.stage(Rows.entries("a", 300)))));
        assertThat(machine.files(".*sst")).isEmpty();
        await(disk.ingest(List.of(disk.stage(Rows.entries("b", 300)), disk.stage(Rows.entries("c", 300)))));
        assertThat(machine.ingestedAsFiles).containsExactly(false, true);
        assertThat(Rows.in(disk)).hasSize(900).doesNotContainValue("old");
    }

    @Test
    void filesThatAvoidWhatWasWrittenLatelyAreIngestedAsFiles() {
        Disk disk = machine.open();
        await(disk.ingest(List.of(disk.stage(Rows.entries("a000050-", 2)))));
        for (String key : List.of("a", "a000007", "a000100-1", "a000100-2", "b")) {
            await(disk.write(Rows.put(key, "late")));
        }
        List<Disk.Entry> all = Rows.entries("a", 300);
        assertThat(disk.writtenLatelyAmong(all.stream().map(Disk.Entry::key).toList()))
                .containsExactly(Rows.bytes("a000007"), Rows.bytes("a000100-1"));
        await(disk.ingest(List.of(
                disk.stage(all.subList(0, 7)), disk.stage(all.subList(8, 101)), disk.stage(all.subList(101, 300)))));
        assertThat(machine.ingestedAsFiles).containsExactly(true, true);
    }

    @Test
    void aRestartDiscardsStagedFiles() throws IOException {
        machine.open().stage(Rows.entries("a", 300));
        assertThat(Folders.names(machine.replica().resolve("staging"))).hasSize(1);
        machine.restart(false);
        assertThat(Rows.in(machine.open())).isEmpty();
        assertThat(Folders.names(machine.replica().resolve("staging"))).isEmpty();
    }

    @Test
    void whatIsInMemoryIsAnsweredAtOnce() {
        Disk disk = machine.open();
        await(disk.write(Rows.put("written", "1")));
        await(disk.ingest(List.of(disk.stage(Rows.entries("a", 300)))));
        assertThat(disk.get(Column.ROWS, List.of(Rows.bytes("written"), Rows.bytes("none"))))
                .isCompleted();
        await(disk.get(Column.ROWS, List.of(Rows.bytes("a000100"))));
        assertThat(disk.get(Column.ROWS, List.of(Rows.bytes("a000100")))).isCompleted();
    }

    @Test
    void everyRowIsFoundThoughTheCacheHoldsHardlyAnything() throws IOException {
        machine.close();
        machine = new Machine(folder, 64 << 10);
        Disk disk = machine.open();
        List<Disk.Entry> entries = new ArrayList<>(Rows.entries("a", 5000));
        await(disk.ingest(List.of(disk.stage(entries))));
        Collections.shuffle(entries, new Random(1));
        for (Disk.Entry entry : entries.subList(0, 1000)) {
            assertThat(await(disk.get(Column.ROWS, List.of(entry.key()))).get(0))
                    .contains(entry.value());
        }
    }

    @Test
    void aReadShowsAWriteWholeAndOnlyOnceItIsCounted() throws IOException {
        RocksDisk disk = machine.open();
        List<byte[]> both = List.of(Rows.bytes("a"), Rows.bytes("b"));
        try (FileChannel file = FileChannel.open(
                machine.memory.resolve(Folders.names(machine.memory).get(0)))) {
            ByteBuffer proof = file.map(FileChannel.MapMode.READ_ONLY, 0, Long.BYTES);
            for (int i = 0; i < 300; i++) {
                long counted = proof.getLong(0);
                String value = String.valueOf(i);
                disk.write(Rows.put("a", value).put(Column.ROWS, both.get(1), Rows.bytes(value)));
                List<Optional<String>> seen;
                do {
                    seen = await(disk.get(Column.ROWS, both)).stream()
                            .map(it -> it.map(Rows::text))
                            .toList();
                    assertThat(seen.get(0)).isEqualTo(seen.get(1));
                } while (!seen.get(0).equals(Optional.of(value)));
                assertThat(proof.getLong(0)).isNotEqualTo(counted);
            }
        }
    }

    @Test
    void aSizeIsOfTheBytesBeforeCompression() {
        Disk disk = machine.open();
        await(disk.ingest(List.of(disk.stage(Rows.entries("a", 8000)))));
        await(disk.write(Rows.putAll(Rows.entries("b", 3))));
        assertThat(disk.sizeOf(Column.ROWS, Rows.bytes("a"), Rows.bytes("a006000")))
                .isBetween(5_500_000L, 6_500_000L);
        assertThat(disk.sizeOf(Column.ROWS, Rows.bytes("b"), Rows.bytes("c"))).isEqualTo(3 * 1007);
        assertThat(disk.sizeOf(Column.ROWS, Rows.bytes("c"), Rows.LAST)).isZero();
    }

    @Test
    void rowsThatAreStillInMemoryAreCountedExactly() {
        RocksDisk disk = machine.open();
        await(disk.write(Rows.putAll(Rows.entries("a", 2500))));

        assertThat(disk.sizeOf(Column.ROWS, Rows.bytes("a"), Rows.LAST)).isEqualTo(2500 * 1007);
    }

    @Test
    void theFirstRowsOfARangeDoNotMisleadItsSize() {
        RocksDisk disk = machine.open();
        for (int i = 0; i < 100; i++) {
            await(disk.write(Rows.put("a" + i, "marker")));
        }
        await(disk.write(Rows.putAll(Rows.entries("b", 3000))));
        disk.database().flush();
        await(disk.ingest(List.of(disk.stage(Rows.entries("c", 17_000)))));

        assertThat(disk.sizeOf(Column.ROWS, Rows.bytes("a"), Rows.LAST)).isBetween(19_100_000L, 21_100_000L);
    }

    @Test
    void norDoTheyIfOnlyTheyCompress() {
        RocksDisk disk = machine.open();
        Random random = new Random(1);
        byte[] noise = new byte[37_500];
        for (int i = 0; i < 2; i++) {
            await(disk.write(Rows.put("a" + i, "0".repeat(600_000))));
        }
        for (int i = 0; i < 100; i++) {
            random.nextBytes(noise);
            await(disk.write(Rows.put("b" + i, Base64.getEncoder().encodeToString(noise))));
        }
        disk.database().flush();

        assertThat(disk.sizeOf(Column.ROWS, Rows.bytes("a"), Rows.LAST)).isBetween(5_900_000L, 6_500_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void randomWritesIngestsPurgesAndRestartsLoseNoRowAndBringNoneBack(int seed) {
        Random random = new Random(seed);
        NavigableMap<String, String> expected = new TreeMap<>();
        RocksDisk disk = machine.open();
        for (int step = 0; step < 120; step++) {
            String shard = "s" + random.nextInt(5);
            switch (random.nextInt(7)) {
                case 0, 1 -> {
                    String key = "%s%06d".formatted(shard, random.nextInt(400));
                    await(disk.write(Rows.put(key, "step " + step)));
                    expected.put(key, "step " + step);
                }
                case 2 -> {
                    List<Disk.Entry> entries = Rows.entries(shard, 200 + random.nextInt(200));
                    await(disk.ingest(List.of(disk.stage(entries))));
                    expected.putAll(Rows.of(entries));
                }
                case 3 -> {
                    await(disk.write(
                            new DiskBatch().deleteRange(Column.ROWS, Rows.bytes(shard), Rows.bytes(shard + "z"))));
                    disk.reclaim(Column.ROWS, Rows.bytes(shard), Rows.bytes(shard + "z"));
                    expected.subMap(shard, shard + "z").clear();
                }
                case 4 -> disk.database().flush();
                case 5 -> machine.disks.upkeep().reclaim();
                default -> {
                    machine.restart(random.nextBoolean());
                    disk = machine.open();
                }
            }
            assertThat(Rows.in(disk).equals(expected)).as("after step %d", step).isTrue();
        }
    }

    @Test
    void aDiskWhoseWritesAllEndIsNotStalled() {
        RocksDisk disk = machine.open();

        for (int look = 0; look < 3 * SyncWriter.LOOKS_AT_A_STALL; look++) {
            CompletableFuture<Void> write = disk.write(Rows.putAll(Rows.entries("a", 20)));
            disk.lookForStall();
            await(write);
        }

        assertThat(machine.failure).isNotDone();
    }

    @Test
    void aDiskWhoseWritesRocksDbHasStoppedClosesAndOpensAgain() throws Exception {
        RocksDisk disk = machine.open();
        machine.isHeld = true;
        machine.disks.upkeep().paceCompaction();
        for (int i = 0; i < 3 * RocksEngine.FAR_BEHIND_FILES; i++) {
            await(disk.write(Rows.put("a", "confirmed")));
            disk.database().flush();
        }
        while (disk.database().use(rocks -> rocks.getLongProperty("rocksdb.is-write-stopped")) == 0) {
            Thread.sleep(1);
        }
        CompletableFuture<Void> stopped = disk.write(Rows.put("b", "stopped"));
        while (!machine.failure.isDone()) {
            disk.lookForStall();
            Thread.sleep(1);
        }

        disk.close().get();

        assertThatThrownBy(() -> await(stopped)).isInstanceOf(DiskFailure.class);
        RocksDisk again = machine.open();
        await(again.write(Rows.put("c", "later")));
        assertThat(Rows.in(again)).containsOnlyKeys("a", "c");
    }

    @Test
    void spaceComesBackOnceNoHoldOrSnapshotIsInTheWayAlsoAfterARestart() {
        RocksDisk disk = machine.open();
        await(disk.ingest(List.of(disk.stage(Rows.entries("a", 1000)))));
        DiskSnapshot before = disk.snapshot();
        purge(disk, "a", "b");
        machine.disks.upkeep().reclaim();
        assertThat(Rows.in(before)).hasSize(1000);

        before.close();
        machine.isHeld = true;
        machine.disks.upkeep().reclaim();
        assertThat(rowBytes(disk)).isGreaterThan(400_000);

        machine.isHeld = false;
        machine.restart(true);
        disk = machine.open();
        machine.disks.upkeep().reclaim();
        assertThat(rowBytes(disk)).isLessThan(10_000);
    }

    /** Compaction cuts a deletion where its files end, so a file inside the range can have the part that hides another's rows. */
    @Test
    void aSnapshotFromAfterAPurgeGetsNoRowBack() {
        RocksDisk disk = machine.open();
        var rows = disk.database().handle(Column.ROWS);
        disk.database()
                .run(rocks -> rocks.setOptions(
                        rows,
                        MutableColumnFamilyOptions.builder()
                                .setDisableAutoCompactions(true)
                                .build()));
        await(disk.ingest(List.of(disk.stage(Rows.entries("a", 1000)))));
        await(disk.write(new DiskBatch().deleteRange(Column.ROWS, Rows.bytes("a000001"), Rows.bytes("b"))));
        disk.database().flush();
        disk.database().run(rocks -> {
            var levels = rocks.getColumnFamilyMetaData(rows).levels();
            List<String> flushed = List.of(levels.get(0).files().get(0).fileName());
            try (CompactionOptions options = new CompactionOptions()) {
                rocks.compactFiles(options, rows, flushed, levels.size() - 2, 0, null);
            }
        });
        await(disk.write(new DiskBatch().deleteRange(Column.ROWS, Rows.bytes("b"), Rows.bytes("c"))));
        disk.reclaim(Column.ROWS, Rows.bytes("a000001"), Rows.bytes("c"));

        try (DiskSnapshot after = disk.snapshot()) {
            machine.disks.upkeep().reclaim();
            assertThat(Rows.in(after).size()).isEqualTo(1);
            assertThat(rowBytes(disk)).isLessThan(10_000);
        }
    }

    @Test
    void aSnapshotBetweenTwoPurgesOfOneRangeKeepsItsRows() {
        RocksDisk disk = machine.open();
        purge(disk, "a", "b");
        disk.database().flush();
        await(disk.write(Rows.putAll(Rows.entries("a", 300))));
        disk.database().run(rocks -> rocks.compactRange(disk.database().handle(Column.ROWS)));

        try (DiskSnapshot between = disk.snapshot()) {
            purge(disk, "a", "b");
            machine.disks.upkeep().reclaim();
            assertThat(Rows.in(between).size()).isEqualTo(300);
        }
    }

    @Test
    void aHaltedDiskDropsPurgedFilesOnceALaterSnapshotHasEndedThoughOthersFollowIt() {
        RocksDisk disk = haltedWithAPurge();
        DiskSnapshot first = disk.snapshot();
        machine.disks.upkeep().reclaim();
        assertThat(rowBytes(disk)).isGreaterThan(400_000);

        try (DiskSnapshot next = disk.snapshot()) {
            first.close();
            machine.disks.upkeep().reclaim();
            assertThat(rowBytes(disk)).isLessThan(10_000);
            assertThat(Rows.in(next)).isEmpty();
        }
    }

    @Test
    void itTriesAgainAfterAFlushAndAddsNoFileForThat() {
        RocksDisk disk = haltedWithAPurge();
        DiskSnapshot snapshot = disk.snapshot();
        machine.disks.upkeep().reclaim();
        disk.database().flush();
        long files = uncompactedFiles(disk);
        await(disk.write(Rows.put("c", "kept")));
        machine.disks.upkeep().reclaim();

        snapshot.close();
        machine.disks.upkeep().reclaim();

        assertThat(rowBytes(disk)).isLessThan(10_000);
        assertThat(uncompactedFiles(disk)).isEqualTo(files);
    }

    @Test
    void itKeepsAFileThatCameIntoTheRangeWhileItWaited() {
        RocksDisk disk = haltedWithAPurge();
        DiskSnapshot snapshot = disk.snapshot();
        machine.disks.upkeep().reclaim();
        await(disk.write(Rows.putAll(Rows.entries("a", 300))));
        machine.disks.upkeep().paceCompaction();
        disk.database().run(rocks -> rocks.compactRange(disk.database().handle(Column.ROWS)));

        snapshot.close();
        machine.disks.upkeep().reclaim();

        assertThat(Rows.in(disk)).hasSize(300);
    }

    @Test
    void itDropsTheFilesThatAnAbortedCompactionWasReading() throws InterruptedException {
        RocksDisk disk = machine.open();
        await(disk.ingest(List.of(disk.stage(Rows.entries("a", 1000)))));
        await(disk.ingest(List.of(disk.stage(Rows.entries("c", 5000)))));
        long before = rowBytes(disk);
        disk.database().gate().setShut(true);
        purge(disk, "a", "b");
        for (int i = 0; i < 4; i++) {
            await(disk.write(Rows.put("d", "version " + i)));
            disk.database().flush();
        }
        while (disk.database().gate().waiting() == 0) {
            Thread.sleep(10);
        }
        AtomicBoolean isHeld = new AtomicBoolean();
        disk.reclaimer().reclaim(() -> isHeld.getAndSet(true), false);
        assertThat(rowBytes(disk)).isGreaterThan(before);

        abortAtTheGate(disk);
        machine.disks.upkeep().reclaim();

        assertThat(rowBytes(disk)).isLessThan(before - 400_000);
    }

    @Test
    void aReclaimerThatOnlyWaitsForFillsToEndKeepsNoTurn() {
        RocksDisk disk = haltedWithAPurge();

        assertThat(Upkeep.usesItsTurn(disk, true)).isFalse();
        assertThat(Upkeep.usesItsTurn(disk, false)).isTrue();
    }

    private RocksDisk haltedWithAPurge() {
        RocksDisk disk = machine.open();
        await(disk.ingest(List.of(disk.stage(Rows.entries("a", 1000)))));
        machine.isHeld = true;
        machine.disks.upkeep().paceCompaction();
        machine.isHeld = false;
        purge(disk, "a", "b");
        return disk;
    }

    @Test
    void besideFillsSpaceWaitsAndSoDoesCompactionUntilFilesPileUp() throws InterruptedException {
        RocksDisk disk = machine.open();
        Upkeep upkeep = machine.disks.upkeep();
        machine.isFilling = true;
        for (int look = 0; look <= Upkeep.LOOKS_DEFERRED; look++) {
            upkeep.paceCompaction();
        }
        await(disk.ingest(List.of(disk.stage(Rows.entries("a", 1000)))));
        purge(disk, "a", "b");
        upkeep.reclaim();
        for (int files = 1; files <= Upkeep.FILES_PUT_OFF; files++) {
            upkeep.paceCompaction();
            await(disk.write(Rows.put("c", "version " + files)));
            disk.database().flush();
            assertThat(uncompactedFiles(disk)).isEqualTo(files);
        }
        assertThat(rowBytes(disk)).isGreaterThan(400_000);

        upkeep.paceCompaction();
        while (uncompactedFiles(disk) > 0) {
            Thread.sleep(10);
        }
        machine.isFilling = false;
        upkeep.reclaim();
        assertThat(rowBytes(disk)).isLessThan(10_000);
    }

    @Test
    @Tag("slow")
    void aPurgeHasOnlyTheFilesNearItWrittenAgain() throws IOException {
        RocksDisk disk = machine.open();
        Random random = new Random(1);
        int files = 60;
        for (int file = 0; file < files; file++) {
            byte[] noise = new byte[8 << 20];
            random.nextBytes(noise);
            await(disk.ingest(List.of(disk.stage(List.of(
                    new Disk.Entry(Rows.bytes("%02d-a".formatted(file)), noise),
                    new Disk.Entry(Rows.bytes("%02d-c".formatted(file)), Rows.bytes("last")))))));
            await(disk.write(Rows.put("%02d-b".formatted(file), "a client's")));
        }
        List<Path> before = machine.files(".*\\.sst");

        purge(disk, "00", "00-c");
        machine.disks.upkeep().reclaim();

        assertThat(disk.reclaimer().isBusy()).isFalse();
        assertThat(machine.files(".*\\.sst")).filteredOn(before::contains).hasSizeBetween(files / 2, files - 1);
    }

    @Test
    void smallRangesThatShareFilesAreReclaimedAndTheirNeighboursStay() {
        RocksDisk disk = machine.open();
        List<Disk.Entry> entries = Rows.entries("a", 3000);
        for (int i = 0; i < 3000; i += 500) {
            await(disk.ingest(List.of(disk.stage(entries.subList(i, i + 500)))));
        }
        purge(disk, "a000001", "a000003");
        long before = rowBytes(disk);
        machine.disks.upkeep().reclaim();
        assertThat(rowBytes(disk)).as("two rows are not worth a file").isEqualTo(before);

        purge(disk, "a000003", "a000200");
        purge(disk, "a000200", "a002999");
        machine.disks.upkeep().reclaim();
        assertThat(rowBytes(disk)).isLessThan(10_000);
        machine.restart(false);
        assertThat(Rows.in(machine.open())).containsOnlyKeys("a000000", "a002999");
    }

    @Test
    void whatIsWrittenIntoARangeAfterItsDeletionIsNotReclaimed() {
        RocksDisk disk = machine.open();
        purge(disk, "a", "b");
        await(disk.write(Rows.putAll(Rows.entries("a", 300))));
        disk.database().run(rocks -> rocks.compactRange(disk.database().handle(Column.ROWS)));
        await(disk.ingest(List.of(disk.stage(Rows.entries("aa", 300)))));
        machine.disks.upkeep().reclaim();
        assertThat(Rows.in(disk)).hasSize(600);
    }

    @Test
    void aHoldStopsCompactionUntilItIsFarBehind() throws InterruptedException {
        RocksDisk disk = machine.open();
        machine.isHeld = true;
        machine.disks.upkeep().paceCompaction();
        for (int i = 0; i < RocksEngine.FAR_BEHIND_FILES; i++) {
            await(disk.write(Rows.put("a", "version " + i)));
            disk.database().flush();
        }
        assertThat(uncompactedFiles(disk)).isEqualTo(RocksEngine.FAR_BEHIND_FILES);

        machine.disks.upkeep().paceCompaction();
        while (uncompactedFiles(disk) > 0) {
            Thread.sleep(5);
        }
        assertThat(machine.disks.compactedBytes()).isPositive();
    }

    @Test
    void compactionHasThePriorityOfTheWritersThatWaitForIt() throws IOException {
        RocksDisk disk = machine.open();
        for (int i = 0; i < 2; i++) {
            await(disk.write(Rows.put("a", "version " + i)));
            disk.database().flush();
        }
        disk.database().run(rocks -> rocks.compactRange(disk.database().handle(Column.ROWS)));

        List<String> compacting = new ArrayList<>();
        for (String thread : Folders.names(Path.of("/proc/self/task"))) {
            try {
                String stat = Files.readString(Path.of("/proc/self/task", thread, "stat"));
                if (stat.contains("(rocksdb:low)")) {
                    compacting.add(nicenessIn(stat));
                }
            } catch (IOException ended) {
                // Those of compaction never end.
            }
        }
        assertThat(compacting).containsOnly(nicenessIn(Files.readString(Path.of("/proc/thread-self/stat"))));
    }

    private static String nicenessIn(String stat) {
        return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[16];
    }

    @Test
    void aDiskThatOpensBetweenTwoLooksHardlyCompactsUntilTheNext() throws InterruptedException {
        Upkeep upkeep = machine.disks.upkeep();
        upkeep.deferCompaction();
        upkeep.paceCompaction();
        RocksDisk disk = machine.open();
        long began = 0;
        for (int files = 0; files < 4; files++) {
            await(disk.write(Rows.putAll(Rows.entries("a", 3_000))));
            began = System.nanoTime();
            disk.database().flush();
        }
        Thread.sleep(300);

        long compacted = machine.disks.compactedBytes();
        double seconds = (System.nanoTime() - began) / 1e9;
        assertThat(compacted).isLessThan((long) (1e6 + 5e6 * seconds));
    }

    @Test
    void aCompactionThatIsDueWaitsForAWhileAfterAStart() throws InterruptedException {
        RocksDisk disk = machine.open();
        Upkeep upkeep = machine.disks.upkeep();
        upkeep.deferCompaction();
        for (int look = 0; look < Upkeep.LOOKS_DEFERRED; look++) {
            upkeep.paceCompaction();
            if (look % 10 == 0) {
                await(disk.write(Rows.put("a", "version " + look)));
                disk.database().flush();
            }
        }
        assertThat(uncompactedFiles(disk)).isEqualTo(Upkeep.LOOKS_DEFERRED / 10);

        upkeep.paceCompaction();

        while (uncompactedFiles(disk) > 0) {
            Thread.sleep(5);
        }
    }

    @Test
    void filesAreWrittenAgainOnlyOnceFillsHaveEnded() {
        RocksDisk disk = machine.open();
        await(disk.ingest(List.of(disk.stage(Rows.entries("a", 20_000)))));
        long before = rowBytes(disk);
        purge(disk, "a005000", "a015000");

        disk.reclaimer().reclaim(() -> false, true);
        assertThat(rowBytes(disk)).isGreaterThanOrEqualTo(before);
        assertThat(disk.reclaimer().isBusy()).isTrue();

        disk.reclaimer().reclaim(() -> false, false);
        assertThat(rowBytes(disk)).isLessThan(before * 6 / 10);
    }

    @Test
    void aShortHoldThrowsNoCompactionAway() throws InterruptedException {
        RocksDisk disk = machine.open();
        await(disk.ingest(List.of(disk.stage(Rows.entries("a", 20_000)))));
        long before = rowBytes(disk);
        CompletableFuture<Void> reclaiming = beginToReclaimSlowly(disk);
        holdAndSeeNothingCompacted(Duration.ofMinutes(1));
        machine.isHeld = false;
        machine.cores = Double.POSITIVE_INFINITY;
        machine.disks.upkeep().paceCompaction();
        reclaiming.join();
        assertThat(rowBytes(disk)).isLessThan(before * 6 / 10);
    }

    @Test
    void aHoldAfterTheFullPaceLetsNothingBeCompactedAndLetsFlushesEnd() throws InterruptedException {
        RocksDisk disk = machine.open();
        await(disk.ingest(List.of(disk.stage(Rows.entries("a", 80_000)))));
        CompletableFuture<Void> reclaiming = beginToReclaimSlowly(disk);
        machine.cores = Double.POSITIVE_INFINITY;
        machine.disks.upkeep().paceCompaction();
        awaitCompacted(machine.disks.compactedBytes() + 500_000, reclaiming);

        holdAndSeeNothingCompacted(Duration.ofMinutes(1));
        for (var entry : Rows.entries("b", 8_000)) {
            disk.write(new DiskBatch().put(Column.ROWS, entry.key(), entry.value()));
        }
        await(disk.write(Rows.put("b", "flushed")));
        disk.database().flush();
        await(disk.ingest(List.of(disk.stage(Rows.entries("c", 8_000)))));

        machine.isHeld = false;
        machine.disks.upkeep().paceCompaction();
        reclaiming.join();
    }

    @Test
    void aDiskClosesThoughItsCompactionStandsStill() throws InterruptedException {
        RocksDisk disk = machine.open();
        await(disk.ingest(List.of(disk.stage(Rows.entries("a", 40_000)))));
        CompletableFuture<Void> reclaiming = beginToReclaimSlowly(disk);
        holdAndSeeNothingCompacted(Duration.ofMinutes(1));

        await(disk.close());
        reclaiming.join();
    }

    @Test
    void compactionsThatStandStillOnEveryThreadKeepNoOtherDiskFromBeingHaltedOrClosed() throws Exception {
        RocksDisk last = machine.open();
        int threads = Env.getDefault().getBackgroundThreads(Priority.LOW);
        List<RocksDisk> held = new ArrayList<>();
        for (int group = 1; group <= threads; group++) {
            ReplicaId id = new ReplicaId(Group.FIRST_DRAWN + group, "a", 0, 0);
            RocksDisk disk = (RocksDisk) await(machine.disks.open(DiskContract.CLUSTER, id, false, failure -> {}));
            makeCompactionDueAtTheGate(disk);
            while (disk.database().gate().waiting() == 0) {
                Thread.sleep(5);
            }
            held.add(disk);
        }
        makeCompactionDueAtTheGate(last);

        machine.isHeld = true;
        CompletableFuture.runAsync(machine.disks.upkeep()::paceCompaction).get(2, TimeUnit.MINUTES);
        last.close().get(2, TimeUnit.MINUTES);

        machine.isHeld = false;
        machine.disks.upkeep().paceCompaction();
        while (held.stream().anyMatch(it -> uncompactedFiles(it) > 0)) {
            Thread.sleep(5);
        }
    }

    @Test
    void holdsThatComeAndGoOnMoreDisksThanThreadsLeaveNoneStuck() throws Exception {
        List<RocksDisk> disks = new ArrayList<>();
        for (int group = 0; group <= Env.getDefault().getBackgroundThreads(Priority.LOW) + 1; group++) {
            ReplicaId id = new ReplicaId(Group.FIRST_DRAWN + group, "a", 0, 0);
            disks.add((RocksDisk) await(machine.disks.open(DiskContract.CLUSTER, id, false, failure -> {})));
        }
        for (int hold = 0; hold < 8; hold++) {
            Collections.rotate(disks, 1);
            disks.forEach(RocksDisksTest::makeCompactionDueAtTheGate);
            for (boolean isHeld : List.of(true, false, true, false)) {
                machine.isHeld = isHeld;
                CompletableFuture.runAsync(machine.disks.upkeep()::paceCompaction)
                        .get(2, TimeUnit.MINUTES);
            }
            while (disks.stream().anyMatch(it -> uncompactedFiles(it) >= 4)) {
                Thread.sleep(5);
            }
        }
        // A compaction whose gate has opened still counts as waiting until its thread gets a core.
        while (disks.stream().anyMatch(it -> it.database().gate().waiting() > 0)) {
            Thread.sleep(5);
        }
        assertThat(disks).allMatch(it -> uncompactedFiles(it) < 4);
    }

    @Test
    void aDiskIsHaltedThoughTheHaltOfAnotherHasNotEnded() throws InterruptedException {
        RocksDisk slow = machine.open();
        ReplicaId id = new ReplicaId(Group.FIRST_DRAWN + 1, "a", 0, 0);
        RocksDisk next = (RocksDisk) await(machine.disks.open(DiskContract.CLUSTER, id, false, failure -> {}));
        KeyRange all = new KeyRange(Column.ROWS, Rows.bytes("a"), Rows.LAST);
        CompletableFuture<Void> halts;

        synchronized (slow.database().gate()) {
            halts = CompletableFuture.runAsync(() -> machine.disks.upkeep().haltTogether(List.of(slow, next)));
            while (all.compact(next.database())) {
                Thread.sleep(5);
            }
            assertThat(halts).isNotDone();
        }
        await(halts);
    }

    @Test
    void aHaltedCompactionOfLargeRowsGoesOnForNoMoreThanItsOverrun() throws InterruptedException {
        assertThat(shareOfTheOverrunThatIsUsed(2000, 10_000)).isBetween(0.5, 1.2);
    }

    @Test
    void soDoesOneOfVeryLargeRows() throws InterruptedException {
        double share = shareOfTheOverrunThatIsUsed(220, 250_000);

        assertThat(share).isPositive();
        assumeTrue(share <= 1.2, "expected to fail: RocksDB looks for an abort only once in 1,024 keys");
    }

    private double shareOfTheOverrunThatIsUsed(int rowsOfAFile, int rowBytes) throws InterruptedException {
        RocksDisk disk = machine.open();
        Random random = new Random(1);
        disk.database().gate().setShut(true);
        // Each is more than a level holds, so the second is compacted with the first.
        for (int file = 0; file < 2; file++) {
            DiskBatch batch = new DiskBatch();
            for (int row = 0; row < rowsOfAFile; row++) {
                byte[] value = new byte[rowBytes];
                random.nextBytes(value);
                batch.put(Column.ROWS, Rows.bytes(row + " " + file), value);
            }
            await(disk.write(batch));
            disk.database().flush();
        }
        while (disk.database().gate().waiting() == 0) {
            Thread.sleep(5);
        }
        long overrun = Overrun.of(disk.database(), 1L << 30);
        long before = machine.disks.compactedBytes();

        abortAtTheGate(disk);

        return (double) (machine.disks.compactedBytes() - before) / overrun;
    }

    private static void abortAtTheGate(RocksDisk disk) throws InterruptedException {
        CompletableFuture<Void> aborted =
                CompletableFuture.runAsync(() -> disk.database().run(RocksDB::abortAllCompactions));
        while (new KeyRange(Column.STATE, Rows.bytes("a"), Rows.LAST).compact(disk.database())) {
            Thread.sleep(5);
        }
        disk.database().gate().setShut(false);
        await(aborted);
    }

    private static void makeCompactionDueAtTheGate(RocksDisk disk) {
        disk.database().gate().setShut(true);
        for (int i = 0; i < 4; i++) {
            await(disk.write(Rows.put("a", "version " + i)));
            disk.database().flush();
        }
    }

    @Test
    void aHoldThatCutsReclaimingShortIsNoFailure() throws InterruptedException {
        RocksDisk disk = machine.open();
        await(disk.ingest(List.of(disk.stage(Rows.entries("a", 20_000)))));
        long before = rowBytes(disk);
        CompletableFuture<Void> reclaiming = beginToReclaimSlowly(disk);
        // As if it read on and on, and wrote nothing.
        disk.database().gate().openForGood();
        holdAndSeeNothingCompacted(Duration.ZERO);
        reclaiming.join();

        machine.isHeld = false;
        machine.cores = Double.POSITIVE_INFINITY;
        machine.disks.upkeep().paceCompaction();
        machine.disks.upkeep().reclaim();
        assertThat(rowBytes(disk)).isLessThan(before * 6 / 10);
        assertThat(disk.database().<Long>use(rocks -> rocks.getLongProperty("rocksdb.background-errors")))
                .isZero();
    }

    @Test
    void smallFilesAreMergedOnceTheyAreMany() {
        RocksDisk disk = machine.open();
        SmallFiles smallFiles = new SmallFiles(disk.database(), 5);
        List<Long> counts = new ArrayList<>();
        for (int i = 0; i < 5; i++) {
            await(disk.ingest(List.of(disk.stage(Rows.entries("a" + i, 300)))));
            smallFiles.merge(() -> false);
            counts.add(property(disk, "rocksdb.num-files-at-level6"));
        }
        assertThat(counts).containsExactly(1L, 2L, 3L, 4L, 1L);
        assertThat(Rows.in(disk)).hasSize(1500);
    }

    @Test
    void theBuffersAreFlushedOnceABurstIsOverAndNotBefore() throws IOException {
        machine.close();
        machine = new Machine(folder, 256 << 20);
        RocksDisk disk = machine.open();
        List<Long> files = new ArrayList<>();
        for (int rows : List.of(2500, 0, 2500, 10)) {
            await(disk.write(Rows.putAll(Rows.entries("a" + files.size(), rows))));
            disk.calmFlush().look();
            files.add(property(disk, "rocksdb.num-files-at-level0"));
        }
        assertThat(files).containsExactly(0L, 0L, 0L, 1L);
    }

    @Test
    void aFlushLeavesItsRowsInMemoryOnlyWhileRowsAreBeingRead() throws IOException {
        try (Machine roomy = new Machine(folder.resolve("roomy"), 256 << 20)) {
            RocksDisk disk = roomy.open();
            List<Boolean> wereKept = new ArrayList<>();
            for (int read : List.of(0, 200, 0)) {
                List<Disk.Entry> entries = Rows.entries("a" + wereKept.size(), WarmFlush.FEWEST_ROWS);
                List<byte[]> keys = entries.stream().map(Disk.Entry::key).toList();
                await(disk.write(Rows.putAll(entries)));
                await(disk.get(Column.ROWS, keys.subList(0, read)));
                disk.warmFlush().look();
                disk.database().flush();
                org.rocksdb.Holder<byte[]> found = new org.rocksdb.Holder<>();
                disk.database()
                        .run(rocks -> rocks.keyMayExist(disk.database().handle(Column.ROWS), keys.get(500), found));
                wereKept.add(Arrays.equals(found.getValue(), entries.get(500).value()));
            }
            assertThat(wereKept).containsExactly(false, true, false);
            assertThat(property(disk, "rocksdb.block-cache-capacity")).isEqualTo(256 << 20);
        }
    }

    @Test
    void aKeyThatWasJustLookedUpShowsEachKindOfChange() throws IOException {
        try (Machine own = new Machine(folder.resolve("own"), 64 << 20)) {
            RocksDisk disk = own.open();
            byte[] key = Rows.bytes("k");
            List<String> seen = new ArrayList<>();
            Runnable look = () -> seen.add(await(disk.get(Column.ROWS, List.of(key)))
                    .get(0)
                    .map(Rows::text)
                    .orElse("none"));
            look.run();
            await(disk.write(Rows.put("k", "put")));
            look.run();
            await(disk.write(new DiskBatch().delete(Column.ROWS, key)));
            look.run();
            await(disk.ingest(List.of(disk.stage(List.of(new Disk.Entry(key, Rows.bytes("ingested")))))));
            look.run();
            await(disk.write(new DiskBatch().deleteRange(Column.ROWS, Rows.FIRST, Rows.LAST)));
            look.run();
            assertThat(seen).containsExactly("none", "put", "none", "ingested", "none");
        }
    }

    @Test
    void theLibraryIsUnpackedOnceAndAgainIfItIsDamaged() throws IOException {
        Path unpacked = RocksLibrary.unpackInto(folder);
        Path library = unpacked.resolve(Folders.names(unpacked).stream()
                .filter(it -> it.endsWith(".so"))
                .findFirst()
                .orElseThrow());
        Object inode = Files.getAttribute(library, "unix:ino");
        long size = Files.size(library);
        RocksLibrary.unpackInto(folder);
        assertThat(Files.getAttribute(library, "unix:ino")).isEqualTo(inode);
        Files.write(library, new byte[1]);
        RocksLibrary.unpackInto(folder);
        assertThat(library).hasSize(size);
    }

    private static void purge(Disk disk, String from, String to) {
        await(disk.write(new DiskBatch().deleteRange(Column.ROWS, Rows.bytes(from), Rows.bytes(to))));
        disk.reclaim(Column.ROWS, Rows.bytes(from), Rows.bytes(to));
    }

    private static long rowBytes(RocksDisk disk) {
        return property(disk, "rocksdb.live-sst-files-size");
    }

    private static long uncompactedFiles(RocksDisk disk) {
        return property(disk, "rocksdb.num-files-at-level0");
    }

    private static long property(RocksDisk disk, String name) {
        return Long.parseLong(disk.database()
                .use(rocks -> rocks.getProperty(disk.database().handle(Column.ROWS), name)));
    }

    private static void assertRefused(ThrowingCallable call, String why) {
        assertThatThrownBy(call)
                .hasMessageContaining(why)
                .isInstanceOfSatisfying(
                        DiskFailure.class, it -> assertThat(it.kind()).isEqualTo(DiskFailure.Kind.FOREIGN));
    }

    /** One look must do it. */
    private void holdAndSeeNothingCompacted(Duration gatePatience) throws InterruptedException {
        machine.disks.upkeep().setGatePatience(gatePatience);
        machine.isHeld = true;
        machine.disks.upkeep().paceCompaction();
        long before = machine.disks.compactedBytes();
        Thread.sleep(300);
        assertThat(machine.disks.compactedBytes()).isEqualTo(before);
    }

    private CompletableFuture<Void> beginToReclaimSlowly(RocksDisk disk) throws InterruptedException {
        purge(disk, "a005000", "a015000");
        machine.cores = 0;
        machine.disks.upkeep().paceCompaction();
        CompletableFuture<Void> reclaiming = CompletableFuture.runAsync(machine.disks.upkeep()::reclaim);
        awaitCompacted(500_000, reclaiming);
        return reclaiming;
    }

    private void awaitCompacted(long bytes, CompletableFuture<Void> reclaiming) throws InterruptedException {
        while (machine.disks.compactedBytes() < bytes && !reclaiming.isDone()) {
            Thread.sleep(5);
        }
    }
}
