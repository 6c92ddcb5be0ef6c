package dev.decant.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.decant.server.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlierRenderTest {
    @TempDir
    Path dir;

    @Test
    void serversKeepTheOldRingsAndTheSecretsUntilTheUpgradeIsTakenOut() throws IOException {
        renderAsTheEarlierRelease("");
        JsonNode config = render("new", "10.0.1.1", "upgradeFrom: " + dir.resolve("old"));

        assertThat(config.at("/storage/rings/main/contactPoints/0").asText()).isEqualTo("10.0.0.1:9042");
        assertThat(config.at("/storage/rings/main/tls/trustedCertificates").asText())
                .isEqualTo("/etc/new/east-server-1/ca.pem");
        assertThat(config.has("bootstrapTokenSha256")).isTrue();
        assertThat(dir.resolve("new/secrets/token")).hasSameTextualContentAs(dir.resolve("old/secrets/token"));
        assertThat(dir.resolve("new/secrets/ca.pem")).hasSameTextualContentAs(dir.resolve("old/secrets/ca.pem"));
        assertThat(render("new", "10.0.1.1", "").has("storage")).isFalse();
    }

    @Test
    void aFirstTokenThatWasTakenOutByHandStaysRevoked() throws IOException {
        renderAsTheEarlierRelease("bootstrapTokenSha256");
        assertThat(render("new", "10.0.1.1", "upgradeFrom: " + dir.resolve("old"))
                        .has("bootstrapTokenSha256"))
                .isFalse();
    }

    @Test
    void aNewNodeAtAnOldOnesAddressAndAFolderWithoutOldFilesAreRefused() throws IOException {
        renderAsTheEarlierRelease("");
        assertThatThrownBy(() -> render("new", "10.0.0.1", "upgradeFrom: " + dir.resolve("old")))
                .hasMessageContaining("new addresses");
        assertThatThrownBy(() -> render("new", "10.0.1.1", "upgradeFrom: " + dir.resolve("old/secrets")))
                .hasMessageContaining("has no config.json");
        assertThat(dir.resolve("new")).doesNotExist();
    }

    private void renderAsTheEarlierRelease(String fieldTakenOut) throws IOException {
        ObjectNode config = (ObjectNode) render("old", "10.0.0.1", "");
        ObjectNode ring = config.putObject("storage").putObject("rings").putObject("main");
        ring.putArray("contactPoints").add("10.0.0.1:9042");
        ring.putObject("tls").put("trustedCertificates", "/etc/old/east-server-1/ca.pem");
        Files.write(serverOf("old"), Json.write(config.without(List.of("store", fieldTakenOut))));
    }

    private JsonNode render(String name, String node, String more) throws IOException {
        Path file = Files.writeString(dir.resolve(name + ".yaml"), """
                name: test
                placements: {hot: main}
                catalogRing: main
                paths: {config: /etc/%s}
                sites:
                  east: {rings: {main: [%s]}, servers: {hosts: [10.0.2.1]}, movers: {hosts: [10.0.2.1]}}
                %s
                """.formatted(name, node, more));
        new DeploymentWriter(TopologyFile.read(file), dir.resolve(name)).write();
        return Json.read(Files.readAllBytes(serverOf(name)), JsonNode.class);
    }

    private Path serverOf(String name) {
        return dir.resolve(name + "/hosts/10.0.2.1/east-server-1/config.json");
    }
}
