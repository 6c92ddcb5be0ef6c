package dev.decant.cluster.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cluster.layout.Template;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
        render(dir.toString(), "node storage 1");
    }

    private void render(String config, String processes) throws IOException {
        Files.createDirectories(dir.resolve("node"));
        Path command = Files.createDirectories(dir.resolve("bin")).resolve("decant");
        Files.writeString(command, "#!/bin/sh\necho \"$@\" >" + dir.resolve("arguments") + "\necho node goes on\n");
        assertThat(command.toFile().setExecutable(true)).isTrue();
        Files.writeString(
                dir.resolve("control"),
                new Template("control.sh")
                        .with("host", "127.0.0.1")
                        .with("release", dir)
                        .with("processes", processes)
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
    void itStartsNothingOnTheJarsOfTwoReleases() throws Exception {
        Path jars = Files.createDirectories(dir.resolve("lib"));
        Files.createFile(jars.resolve("decant-cli-0.5.0.jar"));
        Files.createFile(jars.resolve("decant-cli-0.6.0.jar"));

        assertThat(control("start").code()).isOne();
        assertThat(dir.resolve("node.pid")).doesNotExist();
    }

    @Test
    void soItDoesIfThePathEndsInASlash() throws Exception {
        render(dir + "/", "node storage 1");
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

    @Test
    void aWordThatNamesNothingOnThisHostFails() throws Exception {
        for (String verb : List.of("start", "stop", "stop-now", "status", "wait", "go-on")) {
            for (String word : List.of("nod", "server")) {
                assertThat(control(verb, word))
                        .matches(it -> it.code() == 2 && it.text().contains("has no " + word));
            }
        }
    }

    @Test
    void aSecondNameIsNotPassedOver() throws Exception {
        assertThat(control("stop", "node", "other").code()).isEqualTo(2);
    }

    @Test
    void aStrangerOnAProcessesPortIsNeitherStoppedNorTakenForIt() throws Exception {
        try (ServerSocket stranger = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            render(dir.toString(), "node server " + stranger.getLocalPort());

            for (String verb : List.of("stop", "start", "wait")) {
                assertThat(control(verb))
                        .matches(it -> it.code() == 1 && it.text().contains("another process"));
            }
            assertThat(dir.resolve("node.pid")).doesNotExist();
        }
    }

    @Test
    void aProcessThatIsLeftOutIsStillStoppedButNeverStarted() throws Exception {
        render(dir.toString(), "node server 1 left-out");
        Process left = new ProcessBuilder("bash", "-c", "read", "@" + dir.resolve("node/java.args")).start();
        try {
            Files.writeString(dir.resolve("node.pid"), left.pid() + "\n");
            assertThat(control("status"))
                    .matches(it -> it.code() == 1 && it.text().contains("left out"));
            assertThat(control("stop")).isEqualTo(new Outcome(0, ""));
            left.waitFor();
            assertThat(control("start", "server").code()).isEqualTo(2);
        } finally {
            left.destroy();
        }
    }

    private Outcome control(String... words) throws Exception {
        List<String> command =
                new ArrayList<>(List.of("bash", dir.resolve("control").toString()));
        command.addAll(List.of(words));
        Process script = new ProcessBuilder(command).redirectErrorStream(true).start();
        String text = new String(script.getInputStream().readAllBytes(), UTF_8).strip();
        return new Outcome(script.waitFor(), text);
    }
}
