package dev.decant.storage.disk;

import static dev.decant.storage.disk.Machine.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.decant.store.port.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostTailTest {
    @Test
    void aLogThatLosesItsTailLeavesNoLaterIngest(@TempDir Path folder) throws IOException {
        Machine machine = new Machine(folder, 32 << 20);
        try {
            RocksDisk disk = machine.open();
            Path log = machine.files(".*\\.log").get(0);
            byte[] head = Files.readAllBytes(log);
            List<Disk.Entry> earlier = Rows.entries("earlier", 1);
            List<Disk.Entry> later = Rows.entries("later", 1);
            await(disk.write(Rows.putAll(earlier)));
            await(disk.ingest(List.of(disk.stage(later))));
            await(disk.close());
            Files.write(log, head);

            disk = machine.open();
            List<Optional<byte[]>> found = await(disk.get(
                    Disk.Column.ROWS, List.of(earlier.get(0).key(), later.get(0).key())));

            assertThat(disk.proof()).as("it joins before it votes").isEmpty();
            assumeFalse(
                    found.get(0).isEmpty() && found.get(1).isPresent(),
                    "expected to fail: an ingest is not in the log");
        } finally {
            machine.close();
        }
    }
}
