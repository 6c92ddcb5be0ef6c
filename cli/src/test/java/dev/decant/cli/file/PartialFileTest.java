package dev.decant.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartialFileTest {
    @Test
    void aSecondWriterThatStopsHarmsNothingAndLeavesNothing(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("out.jsonl");
        try (var first = new PartialFile(file)) {
            first.write("one ".getBytes(UTF_8));
            try (var second = new PartialFile(file)) {
                second.write("x".getBytes(UTF_8));
            }
            first.write("two".getBytes(UTF_8));
            assertThat(file).doesNotExist();
            first.finish();
        }

        assertThat(file).hasContent("one two");
        assertThat(folder.toFile().list()).containsExactly("out.jsonl");
    }

    @Test
    void onlyAPlainFileIsReplaced(@TempDir Path folder) throws Exception {
        Path link = Files.createSymbolicLink(folder.resolve("link"), Files.createFile(folder.resolve("file")));
        Path pipe = folder.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();

        for (Path other : List.of(link, pipe)) {
            assertThatIOException()
                    .isThrownBy(() -> new PartialFile(other).close())
                    .withMessageContaining("not a plain file");
        }
        assertThat(folder.toFile().list()).containsExactlyInAnyOrder("file", "link", "pipe");
    }
}
