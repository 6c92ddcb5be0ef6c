package dev.decant.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(strings = {"rw-------", "r--r-----", "rw-rw-rw-"})
    void aFileKeepsItsModeEvenWhileItIsWritten(String mode, @TempDir Path folder) throws IOException {
        Path file = Files.createFile(folder.resolve("out.jsonl"));
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));
        try (var next = new PartialFile(file);
                var both = Files.list(folder)) {
            for (Path one : both.toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(one)))
                        .isEqualTo(mode);
            }
            next.write("new".getBytes(UTF_8));
            next.finish();
        }

        assertThat(file).hasContent("new");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo(mode);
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
