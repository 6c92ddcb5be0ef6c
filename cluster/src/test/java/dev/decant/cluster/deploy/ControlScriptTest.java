package dev.decant.cluster.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cluster.layout.Template;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A host's script, with one storage node that does not listen yet. */
class ControlScriptTest {
    private record Outcome(int code, String text) {}

    @TempDir
    Path dir;

    @BeforeEach
    void render() throws IOException {
        render(dir.toString());
    }

    private void render(String config) throws IOException {
        Files.createDirectories(dir.resolve("node"));
        Path command = Files.createDirectories(dir.resolve("bin")).resolve("decant");
        Files.writeString(command, "#!/bin/sh\necho \"$@\" >" + dir.resolve("arguments") + "\necho node goes on\n");
        assertThat(command.toFile().setExecutable(true)).isTrue();
        Files.writeString(
                dir.resolve("control"),
                new Template("control.sh")
                        .with("host", "127.0.0.1")
                        .with("release", dir)
                        .with("processes", "node storage 1")
                        .with("config", config)
                        .with("state", dir)
                        .with("logs", dir)
                        .text());
    }

    @Test
    void itSeesANodeThatSystemdStartedAndLeavesItToSystemdToStop() throws Exception {
        Process node = new ProcessBuilder("bash", "-c", "read", "@" + dir.resolve("node/java.args")).start();
        try {
            assertThat(control("status").text()).isEqualTo("node starting");
            assertThat(control("go-on")).isEqualTo(new Outcome(0, "node goes on"));
            assertThat(dir.resolve("arguments")).hasContent("node go-on --config " + dir.resolve("node/node.json"));

            assertThat(control("start").code()).isZero();
            assertThat(dir.resolve("node.pid")).doesNotExist();
            assertThat(control("stop"))
                    .matches(it -> it.code() == 1 && it.text().contains("systemctl stop decant-node"));
            assertThat(node.isAlive()).isTrue();

            Files.writeString(dir.resolve("node.pid"), node.pid() + "\n");
            assertThat(control("stop")).isEqualTo(new Outcome(0, ""));
            node.waitFor();
        } finally {
            node.destroy();
        }
    }

    @Test
    void soItDoesIfThePathEndsInASlash() throws Exception {
        render(dir + "/");
        Process node = new ProcessBuilder("bash", "-c", "read", "@" + dir.resolve("node/java.args")).start();
        try {
            assertThat(control("status").text()).isEqualTo("node starting");
        } finally {
            node.destroy();
        }
    }

    @Test
    void anOrderThatNoNodeGetsFails() throws Exception {
        assertThat(control("go-on").code()).isEqualTo(1);
        assertThat(control("stop")).isEqualTo(new Outcome(0, ""));
    }

    private Outcome control(String verb) throws Exception {
        Process script = new ProcessBuilder("bash", dir.resolve("control").toString(), verb)
                .redirectErrorStream(true)
                .start();
        String text = new String(script.getInputStream().readAllBytes(), UTF_8).strip();
        return new Outcome(script.waitFor(), text);
    }
}
