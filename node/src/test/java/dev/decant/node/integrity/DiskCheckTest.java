package dev.decant.node.integrity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.node.catchup.DiskContinuityMarker;
import dev.decant.node.catchup.DiskState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

class DiskCheckTest {
    private static final List<String> BESIDE_THE_DATA = List.of(
            "CompressionInfo.db", "Digest.crc32", "Filter.db", "Partitions.db", "Rows.db", "Statistics.db", "TOC.txt");

    @TempDir
    private Path disk;

    @TempDir
    private Path run;

    @ParameterizedTest
    @FieldSource("BESIDE_THE_DATA")
    void anSSTableWithAnyComponentChangedIsSetAsideAndTheDiskCondemned(String component) throws IOException {
        SSTableFiles good = sstable("hot", 1);
        SSTableFiles bad = sstable("hot", 2);
        Files.writeString(disk.resolve("pulse"), "");
        assertThat(check(DiskState.INTACT)).isEqualTo(DiskState.INTACT);

        flipFirstByte(bad.file(component));
        assertThat(check(DiskState.INTACT)).isEqualTo(DiskState.DAMAGED);
        assertThat(good.folder().toFile().list()).hasSize(8).allMatch(name -> name.startsWith(good.prefix()));
        assertThat(setAside()).hasSize(8).contains(bad.prefix() + "Data.db");
        assertThat(disk.resolve("pulse")).doesNotExist();
        assertThat(ComponentChecksums.fileFor(disk, bad)).doesNotExist();
    }

    /** Neither the list nor the checksums are synced, and either may have reached the disk. */
    @Test
    void aLossOfPowerThatBlanksTheListOfComponentsCostsNoSSTable() throws IOException {
        SSTableFiles empty = sstable("hot", 1);
        SSTableFiles zeroed = sstable("hot", 2);
        SSTableFiles unchecked = sstable("hot", 3);
        Files.write(empty.file("TOC.txt"), new byte[0]);
        Files.write(zeroed.file("TOC.txt"), new byte[94]);
        Files.write(unchecked.file("TOC.txt"), new byte[0]);
        Files.write(ComponentChecksums.fileFor(disk, unchecked), new byte[0]);

        assertThat(check(DiskState.UNPROVEN)).isEqualTo(DiskState.UNPROVEN);
        check(DiskState.DAMAGED);

        for (SSTableFiles sstable : List.of(empty, zeroed, unchecked)) {
            assertThat(sstable.contents()).hasSize(8).containsAll(BESIDE_THE_DATA);
        }
    }

    @Test
    void theChecksumsOfAnSSTableAreAStoredFormat(@TempDir Path folder) throws IOException {
        byte[] stored =
                HexFormat.of().parseHex("01" + "000946696c7465722e6462" + "00000002" + "0000000700000008" + "c386699c");
        ComponentChecksums checksums = ComponentChecksums.load(Files.write(folder.resolve("old"), stored))
                .orElseThrow();
        checksums.save(folder.resolve("new"));

        assertThat(checksums.of("Filter.db")).containsExactly(7, 8);
        assertThat(folder.resolve("new")).hasBinaryContent(stored);
    }

    @Test
    void soAreThoseWithItsChunks(@TempDir Path folder) throws IOException {
        byte[] stored = HexFormat.of()
                .parseHex("02" + "0000000000000100" + "00000002" + "0000000500000006" + "000946696c7465722e6462"
                        + "00000001" + "00000007" + "2114e9c7");

        ComponentChecksums checksums = ComponentChecksums.load(Files.write(folder.resolve("old"), stored))
                .orElseThrow();
        checksums.save(folder.resolve("new"));

        assertThat(checksums.chunks()).isPresent();
        assertThat(checksums.of("Filter.db")).containsExactly(7);
        assertThat(folder.resolve("new")).hasBinaryContent(stored);
    }

    @Test
    void onADamagedDiskTheDataIsReadTooAndHalfWrittenFilesGo() throws IOException {
        SSTableFiles good = sstable("hot", 1);
        flipFirstByte(sstable("hot", 2).file("Data.db"));
        Files.writeString(good.folder().resolve("da-3-bti-Data.db"), "half");
        check(DiskState.DAMAGED);
        assertThat(good.folder().toFile().list()).hasSize(8).allMatch(name -> name.startsWith(good.prefix()));
        assertThat(setAside()).contains("da-2-bti-Data.db", "da-3-bti-Data.db");
    }

    @Test
    void anSSTableThatWasHalfDeletedGoesWhole() throws IOException {
        SSTableFiles good = sstable("hot", 1);
        Files.delete(sstable("hot", 2).file("Data.db"));
        assertThat(check(DiskState.INTACT)).isEqualTo(DiskState.INTACT);
        assertThat(good.folder().toFile().list()).hasSize(8).allMatch(name -> name.startsWith(good.prefix()));
    }

    @Test
    void dataThatWasWrittenAfterItsChecksumsIsReadOnAnyDisk() throws IOException {
        Path data = sstable("hot", 1).file("Data.db");
        FileTime later = FileTime.from(Instant.now().plusSeconds(1));
        Files.setLastModifiedTime(data, later);
        assertThat(check(DiskState.INTACT)).isEqualTo(DiskState.INTACT);
        Files.setLastModifiedTime(Files.writeString(data, "another file's rows"), later);
        assertThat(check(DiskState.INTACT)).isEqualTo(DiskState.DAMAGED);
    }

    @Test
    void soIsSmallDataThatKeptAnOlderTime() throws IOException {
        replaceDataByAnOlderFileOf(256 << 10);
        assertThat(check(DiskState.INTACT)).isEqualTo(DiskState.DAMAGED);
    }

    @Test
    void soIsLargeDataThatKeptAnOlderTime() throws IOException {
        replaceDataByAnOlderFileOf((256 << 10) + 1);
        assertThat(check(DiskState.INTACT)).isEqualTo(DiskState.DAMAGED);
    }

    private void replaceDataByAnOlderFileOf(int bytes) throws IOException {
        SSTableFiles sstable = sstable("hot", 1);
        Instant now = Instant.now();
        Files.setLastModifiedTime(ComponentChecksums.fileFor(disk, sstable), FileTime.from(now.minusSeconds(60)));
        Files.setLastModifiedTime(
                Files.write(sstable.file("Data.db"), new byte[bytes]), FileTime.from(now.minusSeconds(120)));
    }

    @Test
    void checksumsThatAreDamagedThemselvesCostNoSSTable() throws IOException {
        SSTableFiles sstable = sstable("hot", 1);
        Path checksums = ComponentChecksums.fileFor(disk, sstable);
        byte[] bytes = Files.readAllBytes(checksums);
        bytes[bytes.length - 6]++;
        Files.write(checksums, bytes);
        assertThat(check(DiskState.INTACT)).isEqualTo(DiskState.INTACT);
        check(DiskState.DAMAGED);
        assertThat(sstable.file("Data.db")).exists();
    }

    @Test
    void theSchemaGoesAsAWholeAndWithTheCommitLog() throws IOException {
        flipFirstByte(sstable("system_schema", 1).file("Filter.db"));
        sstable("system_schema", 2);
        Path log = Files.createFile(
                Files.createDirectory(disk.resolve("commitlog")).resolve("CommitLog-8-1.log"));
        assertThat(check(DiskState.UNPROVEN)).isEqualTo(DiskState.DAMAGED);
        assertThat(log).doesNotExist();
        assertThat(disk.resolve("data/system_schema")).doesNotExist();
    }

    @Test
    void hintsAreKeptUnlessTheirHeaderIsDamagedAndCostNoCatchUp() throws IOException {
        byte[] asCassandraWroteIt = HexFormat.of()
                .parseHex("00000003000001a2e399565e6a0e3213764b4137a2a43ae6ffa2259f00000002e777882d7b7d60ef09c9");
        Path hints = Files.createDirectory(disk.resolve("hints"));
        Files.write(hints.resolve("good.hints"), asCassandraWroteIt);
        for (int at = 0; at < asCassandraWroteIt.length; at++) {
            byte[] changed = asCassandraWroteIt.clone();
            changed[at] ^= 1;
            Files.write(hints.resolve(at + ".hints"), changed);
        }
        assertThat(check(DiskState.INTACT)).isEqualTo(DiskState.INTACT);
        assertThat(hints.toFile().list()).containsExactly("good.hints");
    }

    @Test
    void aRingsOnlyNodeDoesNotStartWithoutItsOnlyCopy() throws IOException {
        SSTableFiles only = sstable("hot", 1);
        flipFirstByte(only.file("Filter.db"));
        assertThatThrownBy(() -> check(DiskState.INTACT, false)).hasMessageContaining("no other node has a copy");
        assertThat(only.file("Data.db")).exists();
    }

    @ParameterizedTest
    @ValueSource(strings = {"data/hot/table/da-1-bti-Data.db", "commitlog/CommitLog-8-1.log", "inventory"})
    void aListedFileThatIsGoneCondemnsTheDiskWhateverTheClockSays(String gone) throws IOException {
        sstable("hot", 1);
        Files.createFile(Files.createDirectory(disk.resolve("commitlog")).resolve("CommitLog-8-1.log"));
        Files.writeString(disk.resolve("pulse"), "");
        new Inventory(disk, run).replace(List.of("data/hot/table/da-1-bti-Data.db", "commitlog/CommitLog-8-1.log"));
        assertThat(check(DiskState.INTACT)).isEqualTo(DiskState.INTACT);

        Files.delete(disk.resolve(gone));
        assertThat(check(DiskState.INTACT)).isEqualTo(DiskState.DAMAGED);
        assertThat(disk.resolve("pulse")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"data/hot/table/da-1-bti-Data.db", "commitlog/CommitLog-8-1.log"})
    void aRingsOnlyNodeStartsAsDamagedWithoutWhatNobodyCanGiveBack(String gone) throws IOException {
        sstable("hot", 1);
        SSTableFiles other = sstable("hot", 2);
        new Inventory(disk, run).replace(List.of(gone));
        Files.deleteIfExists(disk.resolve(gone));
        assertThat(check(DiskState.INTACT, false)).isEqualTo(DiskState.DAMAGED);
        assertThat(other.file("Data.db")).exists();
    }

    @Test
    void aRingsOnlyNodeKeepsItsSchemaThoughOneOfItsFilesWasHalfDeleted() throws IOException {
        SSTableFiles schema = sstable("system_schema", 1);
        Files.delete(sstable("system_schema", 2).file("Data.db"));
        assertThat(check(DiskState.DAMAGED, false)).isEqualTo(DiskState.DAMAGED);
        assertThat(schema.file("Data.db")).exists();
    }

    @Test
    void aFileThatIsGoneDoesNotMakeItReplayADamagedCommitLog() throws IOException {
        Files.writeString(
                Files.createDirectory(disk.resolve("commitlog")).resolve("CommitLog-8-1.log"), "garbage".repeat(10));
        new Inventory(disk, run).replace(List.of("data/hot/table/da-1-bti-Data.db"));
        assertThatThrownBy(() -> check(DiskState.INTACT, false)).hasMessageContaining("is damaged");
    }

    @Test
    void aRingsOnlyNodeStartsAfterAWriteOfItsCommitLogThatFailed() throws IOException {
        sstable("system_schema", 1);
        byte[] torn = CommitLogCheckTest.segment();
        torn[CommitLogCheckTest.END - 1] ^= 1;
        Path segment =
                Files.write(Files.createDirectory(disk.resolve("commitlog")).resolve("CommitLog-8-5.log"), torn);
        CommitLogProgress progress = new CommitLogProgress(run);
        assertThatThrownBy(() -> check(DiskState.INTACT, false), "with no notes")
                .hasMessageContaining("is damaged");

        progress.note(5, CommitLogCheckTest.END);
        assertThatThrownBy(() -> check(DiskState.INTACT, false), "if it was acknowledged")
                .hasMessageContaining("is damaged");

        progress.note(5, CommitLogCheckTest.END - CommitLogCheckTest.SECTION);
        assertThat(check(DiskState.INTACT, false)).isEqualTo(DiskState.DAMAGED);
        assertThat(segment).hasBinaryContent(torn);

        progress.note(6, CommitLogCheckTest.END);
        Files.write(segment.resolveSibling("CommitLog-8-6.log"), new byte[200]);
        assertThatThrownBy(() -> check(DiskState.INTACT, false), "beside a damaged one")
                .hasMessageContaining("6.log is damaged");
    }

    @Test
    void aRingsOnlyNodeDoesNotReplayItsCommitLogWithPartOfTheSchema() throws IOException {
        sstable("system_schema", 1);
        Files.createFile(Files.createDirectory(disk.resolve("commitlog")).resolve("CommitLog-8-1.log"));
        new Inventory(disk, run).replace(List.of("data/system_schema/table/da-2-bti-Data.db"));
        assertThatThrownBy(() -> check(DiskState.INTACT, false)).hasMessageContaining("no other node has a copy");
        Files.delete(disk.resolve("inventory"));
        assertThat(check(DiskState.INTACT, false)).isEqualTo(DiskState.DAMAGED);
    }

    @Test
    void aCommitLogThatLacksWhatItHadSyncedIsDamagedAfterARebootToo() throws IOException {
        sstable("system_schema", 1);
        Files.write(Files.createDirectory(disk.resolve("commitlog")).resolve("CommitLog-8-5.log"), new byte[200]);
        new CommitLogReach(4, 100).saveIn(disk);
        assertThat(check(DiskState.UNPROVEN)).isEqualTo(DiskState.UNPROVEN);
        new CommitLogReach(5, 100).saveIn(disk);
        assertThat(check(DiskState.UNPROVEN)).isEqualTo(DiskState.DAMAGED);
    }

    @Test
    void anInventoryThatIsDeletedUnderARunningNodeForgetsNothing() throws IOException {
        Inventory running = new Inventory(disk, run);
        running.replace(List.of("data/hot/table/da-1-bti-Data.db"));
        Files.delete(disk.resolve("inventory"));
        sstable("hot", 2);
        running.add(List.of("data/hot/table/da-2-bti-Data.db"));
        assertThat(check(DiskState.INTACT)).isEqualTo(DiskState.DAMAGED);
    }

    @Test
    void norDoesOneThatIsPutBackUnderARunningNodePassForCurrent() throws IOException {
        Inventory running = new Inventory(disk, run);
        running.replace(List.of());
        byte[] old = Files.readAllBytes(disk.resolve("inventory"));
        running.add(List.of("data/hot/table/da-1-bti-Data.db"));
        Files.write(disk.resolve("inventory"), old);
        sstable("hot", 2);
        running.add(List.of("data/hot/table/da-2-bti-Data.db"));
        assertThat(check(DiskState.INTACT)).isEqualTo(DiskState.DAMAGED);
    }

    @Test
    void anotherNodesDiskIsRefused() throws IOException {
        new DiskOwner(disk, "hot-10.0.0.1").claim();
        new DiskOwner(disk, "hot-10.0.0.1").refuseAnothersDisk();
        assertThatThrownBy(new DiskOwner(disk, "hot-10.0.0.11")::refuseAnothersDisk)
                .hasMessageContaining("is the disk of hot-10.0.0.1,");
    }

    private DiskState check(DiskState judged) throws IOException {
        return check(judged, true);
    }

    private DiskState check(DiskState judged, boolean hasPeers) throws IOException {
        return new DiskCheck(
                        disk,
                        DiskContinuityMarker.of("node", disk, run),
                        new CommitLogProgress(run),
                        new Inventory(disk, run),
                        hasPeers)
                .run(judged);
    }

    private SSTableFiles sstable(String keyspace, int id) throws IOException {
        SSTableFiles sstable = new SSTableFiles(
                Files.createDirectories(disk.resolve("data").resolve(keyspace).resolve("table")), "da-" + id + "-bti-");
        for (String component : BESIDE_THE_DATA) {
            Files.writeString(sstable.file(component), component);
        }
        Files.writeString(sstable.file("Data.db"), "rows");
        int digest = ComponentChecksums.crc(ByteBuffer.wrap("rows".getBytes(StandardCharsets.UTF_8)));
        Files.writeString(sstable.file("Digest.crc32"), Integer.toUnsignedString(digest));
        Files.writeString(sstable.file("TOC.txt"), String.join("\n", BESIDE_THE_DATA) + "\nData.db\n");
        ComponentChecksums checksums = ComponentChecksums.compute(sstable);
        checksums.add(new ChunkChecksums(4, "rows".getBytes(StandardCharsets.UTF_8)));
        checksums.save(ComponentChecksums.fileFor(disk, sstable));
        return sstable;
    }

    private static void flipFirstByte(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[0] ^= 1;
        Files.write(file, bytes);
    }

    private List<String> setAside() throws IOException {
        try (Stream<Path> files = Files.walk(disk.resolve("unreadable"))) {
            return files.filter(Files::isRegularFile)
                    .map(file -> file.getFileName().toString())
                    .toList();
        }
    }
}
