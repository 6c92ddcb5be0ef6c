package dev.decant.storage.disk;

import static dev.decant.storage.disk.Machine.await;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.store.port.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

            assertThatThrownBy(machine::open).hasStackTraceContaining("has lost a write that came before an ingest");
        } finally {
            machine.close();
        }
    }
}
