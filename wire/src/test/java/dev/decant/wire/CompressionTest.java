package dev.decant.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompressionTest {
    /** In a JVM that has yet to load it. */
    @Test
    void aLibraryThatCouldNotBeUnpackedIsTriedAgain(@TempDir Path folder) throws Exception {
        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + folder.resolve("missing"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        CompressionTest.class.getName())
                .redirectErrorStream(true)
                .start();
        String said = new String(other.getInputStream().readAllBytes(), UTF_8);
        assertThat(other.waitFor()).as(said).isZero();
    }

    public static void main(String[] arguments) throws IOException {
        byte[] plain = new byte[1000];
        assertThat(Compression.shrink(plain)).isSameAs(plain);
        assertThatThrownBy(() -> Compression.expand(new byte[1], 2)).isInstanceOf(LinkageError.class);

        Files.createDirectory(Path.of(System.getProperty("java.io.tmpdir")));

        byte[] sent = Compression.shrink(plain);
        assertThat(sent).hasSizeLessThan(100);
        assertThat(Compression.expand(sent, plain.length)).isEqualTo(plain);
    }
}
