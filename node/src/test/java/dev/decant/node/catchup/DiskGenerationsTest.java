package dev.decant.node.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskGenerationsTest {
    @Test
    void anEntryIsAStoredFormat(@TempDir Path data) throws IOException {
        new DiskGenerations(data.resolve("mileage")).raise(7, 0x100);
        assertThat(Files.readAllBytes(data.resolve("mileage")))
                .hasSize(4096)
                .asHexString()
                .startsWith("0000000000000007" + "0000000000000100" + "00");
    }

    @Test
    void theGreatestGenerationOfEachNodeOutlivesARestart(@TempDir Path data) throws IOException {
        DiskGenerations generations = new DiskGenerations(data.resolve("mileage"));
        generations.raise(7, 100);
        generations.raise(-8, 200);
        generations.raise(7, 50);

        DiskGenerations again = new DiskGenerations(data.resolve("mileage"));
        again.raise(9, 300);
        assertThat(again.of(7)).isEqualTo(100);
        assertThat(again.of(-8)).isEqualTo(200);
        assertThat(again.of(9)).isEqualTo(300);
        assertThat(again.of(10)).isZero();
    }

    @Test
    void soDoesTheGreatestCallAndNoBadByteMakesItGreater(@TempDir Path data) throws IOException {
        Path file = data.resolve("mileage");
        new DiskGenerations(file).hear("a to b", 100);
        assertThat(new DiskGenerations(file).hear("a to b", 50)).isEqualTo(100);
        assertThat(new DiskGenerations(file).hear("a to c", 0)).isZero();

        byte[] whole = Files.readAllBytes(file);
        for (int offset = 0; offset < 4 * Long.BYTES; offset++) {
            byte[] bad = whole.clone();
            bad[offset] ^= 0x11;
            Path copy = Files.write(data.resolve("copy" + offset), bad);
            assertThat(new DiskGenerations(copy).hear("a to b", 100)).isEqualTo(100);
        }
    }

    @Test
    void aFileThatHasGrownIsStillRead(@TempDir Path other) throws IOException {
        Path file = other.resolve("mileage");
        new DiskGenerations(file).raise(7, 42);
        Files.write(file, new byte[20], StandardOpenOption.APPEND);
        assertThat(new DiskGenerations(file).of(7)).isEqualTo(42);
    }
}
