package dev.decant.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KernelThreadTest {
    @TempDir
    Path threads;

    @ParameterizedTest
    @CsvSource({
        "R, loop, S, 0, true",
        "S, rocksdb:low, R, 0, true",
        "S, paced, R, 5, true",
        "S, rocksdb:low, D, 0, false",
        "S, loop, R, 0, false",
        "D, rocksdb:low, R, 0, false"
    })
    void aWriterLacksCpuOnlyIfItOrABackgroundThreadWantsACore(
            String state, String other, String otherState, int policy, boolean lacks) throws IOException {
        thread(other, otherState, policy);
        assertThat(thread("disk-write", state, 0).mayLackCpu()).isEqualTo(lacks);
    }

    @Test
    void aThreadThatLooksAtItselfIsRunning() {
        assertThat(KernelThread.current().orElseThrow().mayLackCpu()).isTrue();
    }

    private KernelThread thread(String name, String state, int policy) throws IOException {
        Path folder = Files.createDirectory(threads.resolve(name));
        Files.writeString(
                folder.resolve("stat"), "7 (%s) %s %s%d 0 0\n".formatted(name, state, "0 ".repeat(37), policy));
        return new KernelThread(folder);
    }
}
