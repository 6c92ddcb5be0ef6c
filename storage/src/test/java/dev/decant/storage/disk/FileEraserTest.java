package dev.decant.storage.disk;

import static dev.decant.storage.disk.Machine.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.store.port.Disk;
import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.DiskSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.MutableColumnFamilyOptions;

@Timeout(300)
class FileEraserTest {
    /** No part of it repeats, so LZ4 leaves it as it is. */
    private static final String SECRET = "Qz7wXk2LpV9n";

    private static final List<Disk.Range> RANGES = List.of(
            new Disk.Range(Column.ROWS, Rows.bytes("a"), Rows.bytes("b")),
            new Disk.Range(Column.LOG, Rows.FIRST, Rows.LAST));

    @TempDir
    Path folder;

    private Machine machine;
    private RocksDisk disk;

    @BeforeEach
    void writeTheSecret() throws IOException {
        machine = new Machine(folder, 32 << 20);
        disk = machine.open();
        await(disk.ingest(
                List.of(disk.stage(List.of(new Disk.Entry(Rows.bytes("a0" + SECRET), Rows.bytes("ingested")))))));
        await(disk.write(Rows.put("a1" + SECRET, "flushed")
                .put(Column.ROWS, Rows.bytes("c"), Rows.bytes("kept"))
                .put(Column.LOG, Rows.bytes("1"), Rows.bytes(SECRET))));
        disk.database().flush();
        await(disk.write(Rows.put("a2", SECRET)));
        disk.vouch(Rows.bytes("votes"));
    }

    @AfterEach
    void stop() {
        machine.close();
    }

    @Test
    void whatWasDeletedLeavesEveryKindOfFileAndTheRestStaysWhole() throws Exception {
        deleteTheSecret();
        assertThat(kindsWithTheSecret()).containsExactlyInAnyOrder(".sst", ".log", "MANIFEST-");
        finish(disk.erase(RANGES));
        assertThat(kindsWithTheSecret()).isEmpty();
        machine.restart(false);
        disk = machine.open();
        assertThat(Rows.in(disk)).isEqualTo(Map.of("c", "kept"));
        assertThat(disk.proof()).isPresent();
    }

    @Test
    void anErasureWaitsForOlderSnapshotsAndForAHold() throws Exception {
        CompletableFuture<Void> erased;
        try (DiskSnapshot older = disk.snapshot()) {
            deleteTheSecret();
            erased = disk.erase(RANGES);
            machine.disks.upkeep().reclaim();
            assertThat(Rows.in(older)).hasSize(4);
        }
        machine.isHeld = true;
        machine.disks.upkeep().reclaim();
        assertThat(disk.eraser().isBusy()).isTrue();
        assertThat(kindsWithTheSecret()).hasSize(3);
        machine.isHeld = false;
        finish(erased);
        assertThat(kindsWithTheSecret()).isEmpty();
    }

    @Test
    void anErasureTakesWhatARunningCompactionKeepsForAnEndedSnapshot() throws Exception {
        Database database = disk.database();
        database.run(rocks -> rocks.setOptions(
                database.handle(Column.ROWS),
                MutableColumnFamilyOptions.builder()
                        .setTargetFileSizeBase(1)
                        .setDisableAutoCompactions(true)
                        .build()));
        // Its first file is begun before the erasure, and these rows push the secret into a later one.
        for (int i = 0; i < 4; i++) {
            await(disk.write(
                    Rows.put("A" + i, "0".repeat(20_000)).put(Column.ROWS, Rows.bytes("c"), Rows.bytes("kept"))));
        }
        try (DiskSnapshot older = disk.snapshot()) {
            deleteTheSecret();
            database.flush();
            database.gate().setShut(true);
            database.run(rocks -> rocks.setOptions(
                    database.handle(Column.ROWS),
                    MutableColumnFamilyOptions.builder()
                            .setLevel0FileNumCompactionTrigger(1)
                            .setDisableAutoCompactions(false)
                            .build()));
            while (database.gate().waiting() == 0
                    && database.use(rocks -> rocks.getColumnFamilyMetaData(database.handle(Column.ROWS))
                                    .levels()
                                    .get(0)
                                    .size())
                            > 0) {
                Thread.sleep(10);
            }
            assertThat(Rows.in(older)).containsValue(SECRET);
        }

        CompletableFuture<Void> erased = disk.erase(RANGES);
        CompletableFuture<Void> opened = CompletableFuture.runAsync(
                () -> database.gate().setShut(false), CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
        disk.eraser().work(() -> false);
        await(opened);
        finish(erased);

        assertThat(kindsWithTheSecret()).isEmpty();
    }

    @Test
    void anErasureAddsNoFilesWhileCompactionIsHalted() throws Exception {
        machine.isHeld = true;
        machine.disks.upkeep().paceCompaction();
        machine.isHeld = false;
        deleteTheSecret();
        List<Path> before = machine.files(".*sst");

        CompletableFuture<Void> erased = disk.erase(RANGES);
        machine.disks.upkeep().reclaim();
        assertThat(machine.files(".*sst")).isEqualTo(before);

        machine.disks.upkeep().paceCompaction();
        finish(erased);
        assertThat(kindsWithTheSecret()).isEmpty();
    }

    @Test
    void anErasureFailsIfItsDiskIsClosedFirst() {
        CompletableFuture<Void> erased = disk.erase(RANGES);
        await(disk.close());
        assertThatThrownBy(() -> await(erased)).isInstanceOf(DiskFailure.class);
    }

    private void deleteTheSecret() {
        await(disk.write(new DiskBatch()
                .deleteRange(Column.ROWS, Rows.bytes("a"), Rows.bytes("b"))
                .put(Column.LOG, Rows.bytes("1"), Rows.bytes("thinned"))));
    }

    private void finish(CompletableFuture<Void> erased) throws InterruptedException {
        while (!erased.isDone()) {
            machine.disks.upkeep().reclaim();
            Thread.sleep(10);
        }
        await(erased);
    }

    private Set<String> kindsWithTheSecret() throws IOException {
        Set<String> kinds = new TreeSet<>();
        for (Path file : machine.files(".*")) {
            if (Files.isRegularFile(file) && Files.readString(file, ISO_8859_1).contains(SECRET)) {
                kinds.add(file.getFileName().toString().replaceAll("[0-9]", ""));
            }
        }
        return kinds;
    }
}
