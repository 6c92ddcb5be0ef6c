package dev.decant.node.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class GradualFileDeleterTest {
    private static final int BYTES = 2 << 20;

    @TempDir
    Path disk;

    @Test
    void aDeletedFileIsFreed() throws Exception {
        Path file = expectedBy(new GradualFileDeleter(Duration.ofDays(1)));
        assertThat(bin()).isNotEmptyDirectory();

        Files.delete(file);
        awaitEmptyBin();
    }

    /** Cassandra closes a compaction's scanners twice. */
    @Test
    void aFileThatWasExpectedTwiceIsFreedAsSoon() throws Exception {
        GradualFileDeleter deleter = new GradualFileDeleter(Duration.ofDays(1));
        Path file = expectedBy(deleter);
        deleter.expect(file, bin());
        assertThat(bin().toFile().list()).hasSize(1);

        Files.delete(file);
        awaitEmptyBin();
    }

    @Test
    void aFileThatIncarnationsOnInASnapshotIsLeftWhole() throws Exception {
        Path file = expectedBy(new GradualFileDeleter(Duration.ofSeconds(1)));
        Path snapshot = Files.createLink(disk.resolve("snapshot"), file);

        Files.delete(file);
        awaitEmptyBin();
        assertThat(snapshot).hasSize(BYTES);
    }

    private Path expectedBy(GradualFileDeleter deleter) throws IOException {
        Path file = Files.write(disk.resolve("data"), new byte[BYTES]);
        deleter.expect(file, bin());
        return file;
    }

    private void awaitEmptyBin() throws InterruptedException {
        while (bin().toFile().list().length > 0) {
            Thread.sleep(20);
        }
    }

    private Path bin() {
        return disk.resolve("tmp");
    }
}
