package dev.decant.node.catchup;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineMemoryTest {
    private static final long A_FEW_TICKS_OF_THE_KERNEL = 30;

    private final String name = "test " + UUID.randomUUID();
    private final Path file = MachineMemory.fileOf(name);

    @AfterEach
    void free() throws IOException {
        Files.deleteIfExists(file);
    }

    @Test
    void eachRunFindsWhatTheLastOneLeft() throws InterruptedException {
        assertThat(swapFor(1)).isZero();
        assertThat(swapFor(2)).isEqualTo(1);
        assertThat(swapFor(3)).isEqualTo(2);
    }

    @Test
    void aCopyThatIsPutBackIsNoMemory(@TempDir Path copies) throws Exception {
        swapFor(1);
        Path copy = Files.copy(file, copies.resolve("old"), COPY_ATTRIBUTES);
        swapFor(2);
        Files.copy(copy, file, COPY_ATTRIBUTES, REPLACE_EXISTING);
        assertThat(swapFor(3)).isZero();
    }

    @Test
    void norIsOneThatIsWrittenOverTheFile() throws Exception {
        swapFor(1);
        byte[] copy = Files.readAllBytes(file);
        swapFor(2);
        Files.write(file, copy);
        assertThat(swapFor(3)).isZero();
    }

    private long swapFor(long next) throws InterruptedException {
        ByteBuffer memory = MachineMemory.named(name, Long.BYTES);
        Thread.sleep(A_FEW_TICKS_OF_THE_KERNEL);
        long left = memory.getLong(0);
        memory.putLong(0, next);
        return left;
    }
}
