package dev.decant.storage.disk;

import static dev.decant.storage.disk.Machine.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskSnapshot;
import dev.decant.store.port.Image;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksImagesTest {
    /** A file ends with its format's number and 8 magic bytes. Nodes of release 0.6.0 write this one, and read no later one. */
    @Test
    void anImageHasTheFormatThatEveryNodeReads(@TempDir Path folder) throws IOException {
        Machine machine = new Machine(folder, 32 << 20);
        try {
            byte[] image =
                    Rows.image(machine.open(), Rows.entries("a", 20), 1 << 20).get(0);
            assertThat(ByteBuffer.wrap(image).order(ByteOrder.LITTLE_ENDIAN).getInt(image.length - 12))
                    .isEqualTo(7);
        } finally {
            machine.close();
        }
    }

    /** A fill ends a file at the row that its scan has reached, and goes on with that row. */
    @Test
    void finishingAFileLeavesAScansEntryAsItWas(@TempDir Path folder) throws IOException {
        Machine machine = new Machine(folder, 32 << 20);
        try {
            Disk disk = machine.open();
            await(disk.write(Rows.putAll(Rows.entries("a", 3))));
            List<Disk.Entry> seen = new ArrayList<>();
            try (DiskSnapshot snapshot = disk.snapshot()) {
                snapshot.scanInPlace(Disk.Column.ROWS, Rows.FIRST, Rows.LAST, (key, value) -> {
                    Rows.image(disk, Rows.entries("b", 2), 1 << 20);
                    return seen.add(Disk.Entry.copyOf(key, value));
                });
            }

            assertThat(Rows.of(seen)).isEqualTo(Rows.in(disk));
        } finally {
            machine.close();
        }
    }

    /** Padding aside, every byte is under a checksum. A file that is taken must read well through its index and its filter too. */
    @Test
    void anImageWithAFlippedBitNeverDamagesTheDisk(@TempDir Path folder) throws IOException {
        Machine machine = new Machine(folder, 32 << 20);
        try {
            Disk disk = machine.open();
            List<Disk.Entry> entries = Rows.entries("a", 20);
            byte[] intact = Rows.image(disk, entries, 1 << 20).get(0);
            int refused = 0;
            for (int at = intact.length - 1; at >= 0; at -= intact.length - at < 1900 ? 11 : 400) {
                byte[] flipped = intact.clone();
                flipped[at] ^= 4;
                try {
                    await(disk.ingest(List.of(disk.images().stage(Image.of(List.of(flipped)), Rows.FIRST, Rows.LAST))));
                } catch (Unavailable refusal) {
                    refused++;
                    continue;
                }
                assertThat(Rows.in(disk)).isEqualTo(Rows.of(entries));
                assertThat(await(disk.get(
                                Disk.Column.ROWS,
                                entries.stream().map(Disk.Entry::key).toList())))
                        .allMatch(Optional::isPresent);
            }

            assertThat(refused).isGreaterThan(100);
            await(disk.ingest(List.of(disk.images().stage(Image.of(List.of(intact)), Rows.FIRST, Rows.LAST))));
            machine.restart(true);
            assertThat(Rows.in(machine.open())).isEqualTo(Rows.of(entries));
        } finally {
            machine.close();
        }
    }
}
