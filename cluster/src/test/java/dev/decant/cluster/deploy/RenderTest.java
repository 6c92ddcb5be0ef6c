package dev.decant.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.server.Config;
import dev.decant.server.FoundingPlan;
import dev.decant.server.json.Json;
import dev.decant.storage.StorageConfig;
import dev.decant.store.format.NodeRef;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RenderTest {
    private static final String TOPOLOGY = """
            name: trial
            placements: {hot: main, cold: main}
            catalogRing: main
            retired: [lost]
            sites:
              home:
                rings: {main: ["10.0.0.{1..3}"]}
                racks: {left: ["10.0.0.{1..2}"], right: [10.0.0.3]}
                servers: {hosts: [10.0.0.1]}
                movers: {hosts: [10.0.0.1]}
              lost:
                rings: {main: [10.0.1.1]}
                servers: {hosts: [10.0.1.1]}
                movers: {hosts: [10.0.1.1]}
            """;
    private static final String ID = "0123456789012345";

    @TempDir
    Path dir;

    @Test
    void everyProcessCanReadItsFilesWhichNameTheClusterAndNoRetiredNode() throws IOException {
        render(TOPOLOGY + "cluster: \"" + ID + "\"");

        Path mover = dir.resolve("out/hosts/10.0.0.1/home-mover-1");
        StorageConfig node = StorageConfig.read(dir.resolve("out/hosts/10.0.0.3/home-main-3/node.json"));
        FoundingPlan plan = Json.read(Files.readAllBytes(mover.resolve(FoundingPlan.FILE)), FoundingPlan.class);
        assertThat(Config.read(mover.resolve("config.json")).store().cluster()).isEqualTo(ID);
        assertThat(node.cluster()).isEqualTo(ID);
        assertThat(Config.read(mover.resolve("config.json")).store().retired()).containsExactly("lost");
        assertThat(node.retired()).containsExactly("lost");
        assertThat(node.seeds()).containsExactlyInAnyOrder("10.0.0.1:7000", "10.0.0.2:7000", "10.0.0.3:7000");
        assertThat(plan.nodes())
                .contains(node.node())
                .extracting(NodeRef::rack)
                .containsExactly("left", "left", "right");
    }

    @Test
    void aHostsNameIsInItsCertificate() throws Exception {
        render(TOPOLOGY.replace("10.0.0.", "db"));

        String identity = Files.readString(dir.resolve("out/hosts/db3/home-main-3/identity.pem"));
        var certificate = (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(
                        new ByteArrayInputStream(identity.substring(identity.indexOf("-----BEGIN CERTIFICATE"))
                                .getBytes(StandardCharsets.US_ASCII)));
        assertThat(certificate.getSubjectAlternativeNames()).containsExactly(List.of(2, "db3"));
    }

    @Test
    void aFolderKeepsItsCluster() throws IOException {
        render(TOPOLOGY + "cluster: \"" + ID + "\"");

        assertThatThrownBy(() -> render(TOPOLOGY)).hasMessageContaining(ID);
    }

    @Test
    void aNodeOnNoRackIsRefused() {
        assertThatThrownBy(() -> render(TOPOLOGY.replace("right: [10.0.0.3]", "right: []")))
                .hasMessageContaining("10.0.0.3 is on none of the racks");
    }

    private void render(String topology) throws IOException {
        Path file = Files.writeString(dir.resolve("trial.yaml"), topology);
        new DeploymentWriter(TopologyFile.read(file), dir.resolve("out")).write();
    }
}
