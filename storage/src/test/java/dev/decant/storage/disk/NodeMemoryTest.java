package dev.decant.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeMemoryTest {
    @Test
    void itOutlastsTheProcessButNoRebootAndAnotherFolderOfTheNodeLacksIt(@TempDir Path folder) throws IOException {
        try (Machine machine = new Machine(folder, 8 << 20)) {
            machine.disks.keepInMemory(new byte[] {7});

            machine.restart(false);
            assertThat(machine.disks.inMemory().orElseThrow()).containsExactly(7);
            try (RocksDisks copy = machine.disksOf("n1", folder.resolve("copy"))) {
                assertThat(copy.inMemory()).isEmpty();
            }

            machine.restart(true);
            assertThat(machine.disks.inMemory()).isEmpty();
        }
    }
}
