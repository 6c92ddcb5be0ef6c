package dev.decant.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DroppedRingTest {
    private static final String WITHOUT = """
            name: test
            plaintext: true
            catalogRing: main
            placements: {hot: main}
            sites:
              east: {rings: {main: [10.2.0.1]}, servers: {hosts: [10.2.0.1]}, movers: {hosts: [10.2.0.1]}}
            """;

    @TempDir
    private Path dir;

    @Test
    void itsHostsComeBackWithTheirNames() throws IOException {
        render(with("10.2.1.1, 10.2.1.2"));
        // As in a folder that an earlier release rendered.
        Files.deleteIfExists(dir.resolve("out/rings.json"));
        render(WITHOUT);
        render(WITHOUT);

        render(with("10.2.1.2, 10.2.1.1"));
        assertThat(dir.resolve("out/hosts/10.2.1.2/east-big-2")).exists();
    }

    @Test
    void hostsComeAndGoAndNoNameIsGivenTwice() throws IOException {
        assertThat(render(with("a, b, c"))).isEmpty();

        assertThat(render(with("d, b")))
                .containsExactly(
                        "once it runs: decant node add east-big-4 --in east --ring big --address d:7000",
                        "east-big-1 on a is left out: drain and remove it before you switch it off",
                        "east-big-3 on c is left out: drain and remove it before you switch it off");
        assertThat(dir.resolve("out/hosts/a")).doesNotExist();

        assertThat(render(with("a, b, d"))).hasSize(1);
        assertThat(List.of("a/east-big-5", "b/east-big-2", "d/east-big-4"))
                .allMatch(it -> Files.exists(dir.resolve("out/hosts").resolve(it)));
    }

    private static String with(String hosts) {
        return WITHOUT.replace("hot: main", "hot: main, big: big")
                .replace("main: [10.2.0.1]", "main: [10.2.0.1], big: [" + hosts + "]");
    }

    private List<String> render(String topology) throws IOException {
        Path file = Files.writeString(dir.resolve("topology.yaml"), topology);
        DeploymentWriter writer = new DeploymentWriter(TopologyFile.read(file), dir.resolve("out"));
        writer.write();
        return writer.advice();
    }
}
