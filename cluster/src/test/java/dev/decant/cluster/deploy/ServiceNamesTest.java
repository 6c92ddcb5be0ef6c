package dev.decant.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServiceNamesTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void serversAndMoversKeepTheirNamesWhenOthersComeAndGo(boolean isOfTheLastRelease) throws IOException {
        render("a, b");
        if (isOfTheLastRelease) {
            Files.deleteIfExists(dir.resolve("out/services.json"));
        }

        List<String> advice = render("b, c");

        for (String kind : List.of("server", "mover")) {
            assertThat(dir.resolve("out/hosts/b/east-" + kind + "-3/config.json"))
                    .content()
                    .contains("80\"");
            assertThat(dir.resolve("out/hosts/b/east-" + kind + "-4/config.json"))
                    .content()
                    .contains("81\"");
            assertThat(dir.resolve("out/hosts/c/east-" + kind + "-5")).exists();
        }
        assertThat(advice).hasSize(4).anyMatch(it -> it.startsWith("east-server-1 on a is left out"));
        assertThat(render("b, c")).isEmpty();
        assertThat(dir.resolve("out/hosts/a/control")).content().contains("east-server-1 server 8080 left-out");
    }

    private List<String> render(String hosts) throws IOException {
        Path file = Files.writeString(dir.resolve("topology.yaml"), """
                name: test
                placements: {hot: main}
                catalogRing: main
                sites:
                  east: {rings: {main: [a]}, servers: {hosts: [%s], perHost: 2}, movers: {hosts: [%s], perHost: 2}}
                """.formatted(hosts, hosts));
        DeploymentWriter writer = new DeploymentWriter(TopologyFile.read(file), dir.resolve("out"));
        writer.write();
        return writer.advice();
    }
}
