package dev.decant.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.cluster.ClusterFolder;
import dev.decant.cluster.layout.Credentials;
import dev.decant.server.Config;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirstTokenTest {
    private static final String TOPOLOGY = """
            name: trial
            placements: {hot: main}
            catalogRing: main
            sites:
              east: {rings: {main: [10.1.0.1]}, servers: {hosts: [10.1.0.1]}, movers: {hosts: [10.1.0.1]}}
              west: {rings: {main: [10.2.0.1]}, servers: {hosts: [10.2.0.1]}, movers: {hosts: [10.2.0.1]}}
            """;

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
    void everyLaterFileNamesEachRevokedOneOnce() throws IOException {
        List<String> revoked = new ArrayList<>();
        for (int turn = 0; turn < 2; turn++) {
            render("firstToken: true\n");
            revoked.add(Config.read(configs().get(0)).bootstrapTokenSha256());
            render("firstToken: false\n");
            render("");
        }
        render("firstToken: true\n");

        for (Path config : configs()) {
            assertThat(Config.read(config).revokedTokensSha256()).containsExactlyInAnyOrderElementsOf(revoked);
        }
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

    @ParameterizedTest
    @CsvSource({"false,true", "true,false", "false,false"})
    void aRenderThatIsRefusedChangesNothing(boolean before, boolean asked) throws IOException {
        render("firstToken: " + before + "\n");
        // As if the topology had been another, or a secret been cut short.
        for (List<String> harm : List.of(
                List.of("cluster.json", "(catalogRing\" *: *\")", "$1other-", "the catalog was on ring"),
                List.of("secrets/generation-0/storage-secret", "\\w", "", "cut short"))) {
            Path file = dir.resolve("out").resolve(harm.get(0));
            String whole = Files.readString(file);
            Files.writeString(file, whole.replaceAll(harm.get(1), harm.get(2)));
            Map<Path, String> files = everyFile();

            assertThatThrownBy(() -> render("firstToken: " + asked + "\n")).hasMessageContaining(harm.get(3));
            assertThat(everyFile()).isEqualTo(files);
            Files.writeString(file, whole);
        }
    }

    private Map<Path, String> everyFile() throws IOException {
        Map<Path, String> contents = new HashMap<>();
        try (Stream<Path> files = Files.walk(dir.resolve("out"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                contents.put(file, Credentials.sha256(Files.readString(file)));
            }
        }
        return contents;
    }

    /** Gives the lines that admit a first token. */
    private List<String> render(String field) throws IOException {

        Path file = Files.writeString(dir.resolve("topology.yaml"), TOPOLOGY + field);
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
