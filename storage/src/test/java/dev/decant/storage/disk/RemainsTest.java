package dev.decant.storage.disk;

import static dev.decant.storage.disk.DiskContract.CLUSTER;
import static dev.decant.storage.disk.DiskContract.REPLICA;
import static dev.decant.storage.disk.Machine.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.Remains;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Harms a real folder, sets it aside, and reads what is left. */
class RemainsTest {
    @TempDir
    Path folder;

    private Machine machine;
    private final Map<String, String> written = new TreeMap<>();

    @BeforeEach
    void write() throws IOException {
        machine = new Machine(folder, 32 << 20);
        RocksDisk disk = machine.open();
        await(disk.write(Rows.putAll(noted("flushed", 500))));
        disk.database().flush();
        await(disk.ingest(List.of(disk.stage(noted("ingested", 3000)))));
        for (Disk.Entry entry : noted("logged", 200)) {
            await(disk.write(Rows.putAll(List.of(entry))
                    .put(Disk.Column.STATE, entry.key(), Rows.bytes("no row"))
                    .delete(Disk.Column.LOG, entry.key())));
        }
        await(disk.write(Rows.putAll(noted("spanning", 100))));
        await(disk.write(new DiskBatch().deleteRange(Disk.Column.LOG, Rows.FIRST, Rows.LAST)));
        await(disk.close());
    }

    @AfterEach
    void stop() {
        machine.close();
    }

    @Test
    void everyRowOutlivesTheFilesThatDescribeTheOthers() throws IOException {
        for (Path file : machine.files("MANIFEST.*|CURRENT|OPTIONS.*|identity")) {
            Files.delete(file);
        }
        assertThat(rowsOf(setAside())).isEqualTo(written);
    }

    @ParameterizedTest
    @ValueSource(strings = {".*\\.sst", ".*\\.log"})
    void aFlippedByteCostsOnlyTheRowsBesideIt(String files) throws IOException {
        for (Path file : machine.files(files)) {
            flip(file, (int) Files.size(file) / 3);
        }
        Remains remains = setAside();
        Map<String, String> left = rowsOf(remains);
        assertThat(written).containsAllEntriesOf(left);
        assertThat(written.size() - left.size()).isBetween(1, 20);
        assertThat(remains.leftOut()).isEqualTo(Remains.LeftOut.DAMAGE);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void whateverIsHarmedNoRowIsWrong(long seed) throws IOException {
        Random random = new Random(seed);
        for (Path file : machine.files(".*\\.(sst|log)")) {
            int size = (int) Files.size(file);
            for (int i = 0; i < 3 && size > 0; i++) {
                flip(file, size - 1 - random.nextInt(random.nextBoolean() ? size : Math.min(size, 2000)));
            }
        }
        Map<String, String> left = rowsOf(setAside());
        assertThat(left).isNotEmpty();
        assertThat(written).containsAllEntriesOf(left);
    }

    @Test
    void aLogOfOtherRecordsHidesNoOtherFileAndIsKept() throws IOException {
        Files.copy(machine.files("MANIFEST.*").get(0), machine.replica().resolve("999999.log"));
        Remains remains = setAside();
        assertThat(rowsOf(remains)).isEqualTo(written);
        assertThat(remains.leftOut()).isEqualTo(Remains.LeftOut.UNREAD);
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 64, 200, 1040})
    void aFlippedByteAmongKeysWithALongPrefixCostsNoMore(int prefixBytes) throws IOException {
        RocksDisk disk = machine.open();
        disk.database().flush();
        List<Path> earlier = machine.files(".*\\.sst");
        await(disk.ingest(List.of(disk.stage(noted("p".repeat(prefixBytes), 3000)))));
        await(disk.close());
        for (Path file : machine.files(".*\\.sst")) {
            if (!earlier.contains(file)) {
                flip(file, (int) Files.size(file) / 5);
            }
        }

        assertThat(written.size() - rowsOf(setAside()).size()).isBetween(1, 20);
    }

    @Test
    void aTornLogMayHideTheLastWrites() throws IOException {
        for (Path file : machine.files(".*\\.log")) {
            flip(file, (int) Files.size(file) - 1);
        }
        assertThat(setAside().mayHideItsEnd()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void itTakesTwoSortedFilesToHideTheLastWrites(int files) throws IOException {
        for (Path file : machine.files(".*\\.sst").subList(0, files)) {
            Files.write(file, new byte[100]);
        }
        assertThat(setAside().mayHideItsEnd()).isEqualTo(files == 2);
    }

    @Test
    void aFileThatLostItsLastByteIsKnownToBeLeftOut() throws IOException {
        Path file = machine.files(".*\\.sst").get(0);
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));

        assertThat(setAside().leftOut()).isEqualTo(Remains.LeftOut.DAMAGE);
    }

    @Test
    void anErrorThatMayPassIsNotTakenForAnAbsence() throws IOException {
        Remains remains = setAside();
        Path aside = machine.data.resolve("aside").resolve(REPLICA + ".1");
        Path away = Files.move(aside, folder.resolve("away"));
        Files.createSymbolicLink(aside, aside);
        assertThatThrownBy(() -> rowsOf(remains)).isInstanceOf(Unavailable.class);

        Files.delete(aside);
        Files.move(away, aside);
        assertThat(rowsOf(remains)).isEqualTo(written);
        assertThat(remains.leftOut()).isEqualTo(Remains.LeftOut.NOTHING);
    }

    @ParameterizedTest
    @EnumSource(names = {"NotSupported", "InvalidArgument"})
    void whatThisReleaseDoesNotUnderstandIsNoDamage(Status.Code code) {
        Omissions omissions = new Omissions(new BadSectors(() -> 0));
        omissions.passOver(folder, new RocksDBException(new Status(code, Status.SubCode.None, "a later compression")));

        assertThat(omissions.worst()).isEqualTo(Remains.LeftOut.UNREAD);
    }

    @Test
    void noFlippedByteOfAFooterPassesForALaterFormat() throws IOException {
        Path file = machine.files(".*\\.sst").get(0);
        for (int back = 1; back <= 64; back++) {
            Omissions omissions = new Omissions(new BadSectors(() -> 0));
            flip(file, (int) Files.size(file) - back);
            SortedFile.of(file, omissions);
            flip(file, (int) Files.size(file) - back);

            assertThat(omissions.worst()).as("%d from the end", back).isNotEqualTo(Remains.LeftOut.UNREAD);
        }
    }

    /** As a clone does: one small write, and then only ingests. */
    @Test
    void aCloneThatWasCutShortGivesAllThatItHadTaken() {
        await(machine.disks.delete(REPLICA));
        written.clear();
        RocksDisk disk = machine.open();
        await(disk.write(new DiskBatch().put(Disk.Column.STATE, Rows.bytes("half"), new byte[0])));
        await(disk.ingest(List.of(disk.stage(noted("first", 500)))));
        disk.stage(Rows.entries("only staged", 500));
        await(disk.close());
        Remains remains = setAside();

        assertThat(rowsOf(remains)).isEqualTo(written);
        assertThat(remains.leftOut()).isEqualTo(Remains.LeftOut.NOTHING);
    }

    @Test
    void aFolderThatAJoinHasNeededIsNeverSpareAgain() {
        Remains remains = setAside();
        assertThat(remains.isSpare()).isTrue();
        await(remains.markNeeded());

        assertThat(await(machine.disks.remainsOf(CLUSTER, REPLICA)).get(0).isSpare())
                .isFalse();
    }

    @Test
    void onceDeletedNothingIsLeft() throws IOException {
        await(setAside().delete());
        assertThat(await(machine.disks.remainsOf(CLUSTER, REPLICA))).isEmpty();
        assertThat(Folders.names(machine.data.resolve("aside"))).isEmpty();
    }

    @Test
    void aFolderThatIsKeptWhileItIsOpenHasItsRowsThoughTheReplicaErasesThem() throws IOException {
        Disk disk = machine.open();
        BooleanSupplier isGone = await(machine.disks.keepAside(REPLICA));
        assertThat(machine.disks.load().setAside()).isEqualTo(1);
        await(disk.write(new DiskBatch().deleteRange(Disk.Column.ROWS, Rows.FIRST, Rows.LAST)));
        CompletableFuture<Void> erased = disk.erase(List.of(new Disk.Range(Disk.Column.ROWS, Rows.FIRST, Rows.LAST)));
        machine.disks.startUpkeep();
        await(erased);

        Remains kept = await(machine.disks.remainsOf(CLUSTER, REPLICA)).get(0);
        assertThat(rowsOf(kept)).isEqualTo(written);
        assertThat(kept.leftOut()).isEqualTo(Remains.LeftOut.NOTHING);
        assertThat(kept.isSpare()).isFalse();
        assertThat(isGone.getAsBoolean()).isFalse();
        Folders.deleteAll(machine.data.resolve("aside"));
        assertThat(isGone.getAsBoolean()).isTrue();
    }

    @Test
    void anotherClustersFolderIsNotReadEvenWithoutItsName() throws IOException {
        Files.delete(machine.replica().resolve(Identity.FILE));
        setAside();
        assertThat(await(machine.disks.remainsOf(CLUSTER + 1, REPLICA))).isEmpty();
    }

    private List<Disk.Entry> noted(String prefix, int count) {
        List<Disk.Entry> entries = Rows.entries(prefix, count);
        written.putAll(Rows.of(entries));
        return entries;
    }

    private Remains setAside() {
        await(machine.disks.setAside(REPLICA));
        return await(machine.disks.remainsOf(CLUSTER, REPLICA)).get(0);
    }

    private static Map<String, String> rowsOf(Remains remains) {
        List<Disk.Entry> entries = new ArrayList<>();
        remains.scan(Disk.Column.ROWS, Rows.FIRST, Rows.LAST, (key, value) -> entries.add(new Disk.Entry(key, value)));
        assertThat(entries).extracting(it -> Rows.text(it.key())).isSorted();
        return Rows.of(entries);
    }

    private static void flip(Path file, int at) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[at] ^= 4;
        Files.write(file, bytes);
    }
}
