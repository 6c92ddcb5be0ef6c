package dev.decant.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The release's script, with a {@code java} that only says how it was started. */
class LauncherTest {
    /** Not cleaned up, as the script removes a file of its own a moment after it has ended. */
    @TempDir(cleanup = CleanupMode.NEVER)
    Path dir;

    @ParameterizedTest
    @ValueSource(strings = {"doc put", "doc export", "move start", "token create"})
    void theJvmIsTheProcessThatItsCallerCanKillAndLogsNothingAmongTheResults(String command) throws IOException {
        Path java = Files.createDirectories(dir.resolve("bin")).resolve("java");
        Files.writeString(java, "#!/bin/sh\nprintf '%s\\n' $$ \"$@\"\n");
        Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
        ProcessBuilder launcher = new ProcessBuilder(
                Stream.concat(Stream.of("bash", "src/main/sh/decant"), Stream.of(command.split(" ", 2)))
                        .toList());
        launcher.environment().put("JAVA_HOME", dir.toString());
        launcher.environment().put("DECANT_CACHE", dir.resolve("cache").toString());

        Process process = launcher.start();
        List<String> said = new String(process.getInputStream().readAllBytes(), UTF_8)
                .lines()
                .toList();

        assertThat(said).startsWith(Long.toString(process.pid())).contains("-Xlog:disable");
    }

    @Test
    void aReleaseThatWasUnpackedOverAnotherSaysSo() throws IOException, InterruptedException {
        Path script = Files.copy(
                Path.of("src/main/sh/decant"),
                Files.createDirectories(dir.resolve("bin")).resolve("decant"));
        Path jars = Files.createDirectories(dir.resolve("lib"));
        Files.createFile(jars.resolve("decant-cli-0.5.0.jar"));
        Files.createFile(jars.resolve("decant-cli-0.6.0.jar"));

        Process process = new ProcessBuilder("bash", script.toString(), "--version").start();

        assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8)).contains("two releases");
        assertThat(process.waitFor()).isOne();
    }

    @Test
    void aCheckoutRunsNoJarThatAnEarlierVersionHasLeft() throws IOException {
        Path script = Files.copy(Path.of("../decant"), dir.resolve("decant"));
        Files.writeString(dir.resolve("pom.xml"), "<project>\n  <version>0.6.0</version>\n</project>\n");
        Files.writeString(
                Files.createDirectories(dir.resolve("cli/src/main/sh")).resolve("decant"),
                "echo \"$DECANT_CLASS_PATH\"\n");
        Path built = Files.createDirectories(dir.resolve("store/target"));
        Files.createFile(built.resolve("decant-store-0.5.0.jar"));
        Files.createFile(built.resolve("decant-store-0.6.0.jar"));
        ProcessBuilder launcher = new ProcessBuilder("bash", script.toString());
        launcher.environment().put("DECANT_BUILT", "1");

        String path = new String(launcher.start().getInputStream().readAllBytes(), UTF_8);

        assertThat(path).contains("decant-store-0.6.0.jar").doesNotContain("decant-store-0.5.0.jar");
    }
}
