package dev.decant.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cluster.ClusterFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstTokenTest {
    @TempDir
    Path dir;

    @Test
    void onceItIsRevokedNoRenderBringsItBack() throws IOException {
        List<String> first = render("");
        assertThat(first).isNotEmpty().isEqualTo(render(""));

        assertThat(render("firstToken: false\n")).isEmpty();
        assertThat(render("")).isEmpty();
        assertThat(render("firstToken: true\n")).isNotEmpty().doesNotContainAnyElementsOf(first);
    }

    @Test
    void takingItOutOfTheRenderedFilesByHandRevokesItToo() throws IOException {
        render("");
        for (Path config : configs()) {
            Files.writeString(config, Files.readString(config).replaceAll(".*bootstrapTokenSha256.*\n", ""));
        }
        assertThat(render("")).isEmpty();
    }

    @Test
    void soDoesPuttingAnotherValueInItsPlace() throws IOException {
        for (String other : List.of("null", '"' + "0".repeat(64) + '"')) {
            assertThat(render("firstToken: true\n")).isNotEmpty();
            for (Path config : configs()) {
                Files.writeString(
                        config,
                        Files.readString(config).replaceAll("(bootstrapTokenSha256\" *: *)\"\\w+\"", "$1" + other));
            }
            assertThat(render("")).isEmpty();
        }
    }

    @Test
    void aRenderThatStoppedBeforeItWroteTheHostsForgetsNothing() throws IOException {
        render("");
        render("firstToken: false\n");
        ClusterFolder.delete(dir.resolve("out/hosts"));

        assertThat(render("")).isEmpty();
        assertThat(render("firstToken: true\n")).isNotEmpty().isEqualTo(render(""));
    }

    /** Gives the lines that admit a first token. */
    private List<String> render(String field) throws IOException {
        String example = Files.readString(Path.of("../deploy/topology/small.yaml"));
        Path file = Files.writeString(dir.resolve("topology.yaml"), example + field);
        new DeploymentWriter(TopologyFile.read(file), dir.resolve("out")).write();
        List<String> lines = new ArrayList<>();
        for (Path config : configs()) {
            lines.addAll(Files.readAllLines(config));
        }
        return lines.stream().filter(it -> it.contains("bootstrapTokenSha256")).toList();
    }

    private List<Path> configs() throws IOException {
        try (Stream<Path> files = Files.walk(dir.resolve("out/hosts"))) {
            return files.filter(file -> file.endsWith("config.json")).toList();
        }
    }
}
