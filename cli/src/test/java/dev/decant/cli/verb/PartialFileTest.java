package dev.decant.cli.verb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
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
}
