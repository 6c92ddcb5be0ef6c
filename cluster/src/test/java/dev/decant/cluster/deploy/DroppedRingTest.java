package dev.decant.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
    void itComesBackOnlyWithTheNodesThatItHad() throws IOException {
        render(with("10.2.1.1, 10.2.1.2"));
        // As in a folder that an earlier release rendered.
        Files.deleteIfExists(dir.resolve("out/rings.json"));
        render(WITHOUT);
        render(WITHOUT);

        for (String others : List.of("10.2.1.2, 10.2.1.1", "10.2.1.1, 10.2.1.3", "10.2.1.1")) {
            assertThatThrownBy(() -> render(with(others))).hasMessageContaining("ring big had other nodes");
        }
        render(with("10.2.1.1, 10.2.1.2"));
        assertThat(dir.resolve("out/hosts/10.2.1.2/east-big-2")).exists();
    }

    private static String with(String hosts) {
        return WITHOUT.replace("hot: main", "hot: main, big: big")
                .replace("main: [10.2.0.1]", "main: [10.2.0.1], big: [" + hosts + "]");
    }

    private void render(String topology) throws IOException {
        Path file = Files.writeString(dir.resolve("topology.yaml"), topology);
        new DeploymentWriter(TopologyFile.read(file), dir.resolve("out")).write();
    }
}
