package dev.decant.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.storage.StorageConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetiredSiteRenderTest {
    private static final String WEST = """
              west: {rings: {main: [10.1.0.1]}, servers: {hosts: [10.1.0.1]}, movers: {hosts: [10.1.0.1]}}
            """;
    private static final String BEFORE = """
            name: test
            plaintext: true
            catalogRing: main
            placements: {hot: main}
            sites:
            """ + WEST + """
              east: {rings: {main: [10.2.0.1]}, servers: {hosts: [10.2.0.1]}, movers: {hosts: [10.2.0.1]}}
              north: {rings: {main: [10.3.0.1]}, servers: {hosts: [10.3.0.1]}, movers: {hosts: [10.3.0.1]}}
            """;
    private static final String AFTER = BEFORE.replace("hot: main", "hot: main, big: big")
                    .replace("main: [10.2.0.1]", "main: [10.2.0.1], big: [10.2.1.1]")
                    .replace("main: [10.3.0.1]", "main: [10.3.0.1], big: [10.3.1.1]")
            + "retired: [west]\n";

    @TempDir
    private Path dir;

    @Test
    void aRetiredSiteIsNoPeerAndNeedsNoHostInANewRing() throws IOException {
        Path hosts = dir.resolve("out/hosts");
        Path node = hosts.resolve("10.2.0.1/east-main-1");
        render(BEFORE);
        assertThat(StorageConfig.read(node.resolve("node.json")).seeds()).contains("10.1.0.1:7000");

        render(AFTER);

        for (Path config : List.of(node, hosts.resolve("10.2.1.1/east-big-1"))) {
            assertThat(StorageConfig.read(config.resolve("node.json")).seeds())
                    .containsExactly("10.2.0.1:7000", "10.3.0.1:7000");
        }
        assertThat(hosts.resolve("10.2.0.1/east-server-1/config.json"))
                .content()
                .contains("\"west\"");
        assertThat(hosts.resolve("10.1.0.1")).doesNotExist();
    }

    @Test
    void aRetiredSiteMustStayInTheFile() {
        assertThatThrownBy(() -> render(AFTER.replace(WEST, ""))).hasMessageContaining("leave the retired site west");
    }

    private void render(String topology) throws IOException {
        Path file = Files.writeString(dir.resolve("topology.yaml"), topology);
        new DeploymentWriter(TopologyFile.read(file), dir.resolve("out")).write();
    }
}
