package dev.decant.storage.disk;

import static dev.decant.storage.disk.Machine.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.DiskBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowDeletesTest {
    @TempDir
    private Path folder;

    private Machine machine;
    private RocksDisk disk;
    private SlowDeletes deletes;

    @BeforeEach
    void open() throws IOException {
        machine = new Machine(folder, 64 << 20);
        machine.hasClients = true;
        disk = machine.open();
        deletes = disk.database().deletes();
    }

    @AfterEach
    void close() {
        machine.close();
    }

    @Test
    void aPurgedFileGoesInStepsAndCountsAsWorkUntilThen() throws InterruptedException {
        await(disk.ingest(List.of(disk.stage(Rows.entries("a", 4000)))));
        await(disk.write(new DiskBatch().deleteRange(Column.ROWS, Rows.bytes("a"), Rows.bytes("b"))));
        disk.reclaim(Column.ROWS, Rows.bytes("a"), Rows.bytes("b"));
        machine.disks.upkeep().reclaim();
        awaitDeletion();
        assertThat(machine.disks.upkeep().busyDisks()).isOne();

        deletes.work();
        assertThat(machine.diskTurns.get()).isGreaterThan(1);
        assertThat(deletes.isBusyIn(machine.replica())).isFalse();
    }

    @Test
    void soDoTheLogsThatAFlushEndsAndTheFilesThatACompactionReplaces() throws InterruptedException {
        await(disk.write(Rows.putAll(Rows.entries("a", 2000))));
        disk.database().flush();
        awaitDeletion();
        deletes.work();

        await(disk.write(Rows.put("a000001", "later")));
        new KeyRange(Column.ROWS, Rows.FIRST, Rows.LAST).compact(disk.database());
        awaitDeletion();
        deletes.work();
        assertThat(Rows.in(disk)).hasSize(2000);
    }

    @Test
    void aFileThatHasAnotherNameKeepsEveryByte() throws IOException {
        Path linked = Files.write(folder.resolve("linked"), new byte[1 << 20]);
        Path moved = Files.write(folder.resolve("moved"), new byte[1 << 20]);
        Path kept = Files.write(folder.resolve("kept"), new byte[1 << 20]);
        deletes.hold(List.of(linked, moved, kept));
        Path link = Files.createLink(folder.resolve("link"), linked);
        Files.delete(linked);
        Path aside = Files.move(moved, folder.resolve("aside"));

        deletes.work();
        assertThat(List.of(link, aside, kept)).allSatisfy(it -> assertThat(it).hasSize(1 << 20));
        assertThat(deletes.isBusyIn(folder)).isFalse();
    }

    @Test
    void withoutClientsNothingWaits() throws IOException {
        machine.hasClients = false;
        Path file = Files.write(folder.resolve("file"), new byte[1 << 20]);
        deletes.hold(List.of(file));
        Files.delete(file);
        assertThat(deletes.isBusyIn(folder)).isFalse();
    }

    private void awaitDeletion() throws InterruptedException {
        for (int looks = 0; looks < 6000 && !deletes.isBusyIn(machine.replica()); looks++) {
            Thread.sleep(10);
        }
        assertThat(deletes.isBusyIn(machine.replica())).isTrue();
    }
}
