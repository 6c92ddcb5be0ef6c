package dev.decant.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.os.FolderLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class NodeMainTest {
    @Test
    @Timeout(300)
    void aSecondStartOnADataFolderInUseChangesNothing(@TempDir Path dir) throws Exception {
        Path data = Files.createDirectory(dir.resolve("data"));
        Path run = Files.createDirectory(dir.resolve("run"));
        Files.writeString(dir.resolve("node.properties"), """
                name=hot-127.0.0.1
                data.dir=%s
                run.dir=%s
                neighbours=
                distant=
                members=
                bulk.port=1
                secret=
                """.formatted(
                        Files.createSymbolicLink(dir.resolve("link"), data), run));
        FolderLock.take(data, Duration.ZERO);

        Path log = dir.resolve("log");
        Process second = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin/java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        NodeMain.class.getName(),
                        dir.toString())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();

        assertThat(second.waitFor()).isOne();
        assertThat(data).isEmptyDirectory();
        assertThat(run).isEmptyDirectory();
        assertThat(log).content().contains("is in use by another process");
    }
}
