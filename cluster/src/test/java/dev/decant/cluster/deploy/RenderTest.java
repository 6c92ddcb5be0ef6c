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
import java.time.Duration;
import java.time.Instant;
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
    private static final String NODE = "out/hosts/10.0.0.3/home-main-3";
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

        X509Certificate certificate = certificateIn("out/hosts/db3/home-main-3/identity.pem");
        assertThat(certificate.getSubjectAlternativeNames())
                .containsExactly(List.of(2, "db3"), List.of(2, "decant.internal"));
    }

    @Test
    void eachRenderIssuesCertificatesOf825DaysFromOneAuthorityOfTenYears() throws Exception {
        render(TOPOLOGY);
        X509Certificate first = certificateIn(NODE + "/identity.pem");
        X509Certificate authority = certificateIn("out/secrets/ca.pem");
        render(TOPOLOGY);
        X509Certificate second = certificateIn(NODE + "/identity.pem");

        second.verify(authority.getPublicKey());
        assertThat(second).isNotEqualTo(first);
        assertThat(daysLeftOf(second)).isBetween(823L, 825L);
        assertThat(daysLeftOf(authority)).isBetween(3648L, 3653L);
    }

    @Test
    void onlyPlaintextTakesTlsAway() throws IOException {
        render(TOPOLOGY + "plaintext: true");
        assertThat(dir.resolve(NODE + "/node.json")).content().doesNotContain("identity.pem");

        render(TOPOLOGY);
        assertThat(dir.resolve(NODE + "/node.json")).content().contains("identity.pem");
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

    @Test
    void hostsKeepTheirNamesAsOthersComeAndGoAndNoNameIsGivenTwice() throws IOException {
        assertThat(render(TOPOLOGY)).isEmpty();

        assertThat(render(TOPOLOGY.replace("\"10.0.0.{1..3}\"", "10.0.0.9, 10.0.0.3, 10.0.0.1")
                        .replace("right: [", "right: [10.0.0.9, ")))
                .containsExactly(
                        "once it runs: decant node add home-main-4 --in home --ring main --address 10.0.0.9:7000",
                        "home-main-2 on 10.0.0.2 is left out: drain and remove it before you switch it off");
        assertThat(dir.resolve("out/hosts/10.0.0.2")).doesNotExist();
        assertThat(node("10.0.0.9/home-main-4").node().rack()).isEqualTo("right");
        assertThat(node("10.0.0.3/home-main-3").seeds())
                .containsExactlyInAnyOrder("10.0.0.1:7000", "10.0.0.3:7000", "10.0.0.9:7000");

        render(TOPOLOGY);
        assertThat(node("10.0.0.2/home-main-5").node().rack()).isEqualTo("left");
    }

    @Test
    void anAddedSitesNodesKnowTheOldSitesAndItsServersOnlyItsOwn() throws IOException {
        render(TOPOLOGY);
        Path server = dir.resolve("out/hosts/10.0.2.1/new-server-1");

        assertThat(
                        render(
                                TOPOLOGY
                                        + "  new: {rings: {main: [10.0.2.1]}, servers: {hosts: [10.0.2.1]}, movers: {hosts: [10.0.2.1]}}"))
                .containsExactly("once it runs: decant site add new --nodes " + server.resolve(FoundingPlan.FILE));
        assertThat(Json.read(Files.readAllBytes(server.resolve(FoundingPlan.FILE)), FoundingPlan.class)
                        .nodes())
                .contains(node("10.0.2.1/new-main-1").node());
        assertThat(node("10.0.2.1/new-main-1").seeds()).contains("10.0.0.1:7000", "10.0.2.1:7000");
        assertThat(Config.read(server.resolve("config.json")).store().seeds()).containsExactly("10.0.2.1:7000");
    }

    private StorageConfig node(String folder) throws IOException {
        return StorageConfig.read(dir.resolve("out/hosts/" + folder + "/node.json"));
    }

    /** Gives its advice. */
    private X509Certificate certificateIn(String file) throws Exception {
        String text = Files.readString(dir.resolve(file));
        return (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(
                        text.substring(text.indexOf("-----BEGIN CERTIFICATE")).getBytes(StandardCharsets.US_ASCII)));
    }

    private static long daysLeftOf(X509Certificate certificate) {
        return Duration.between(Instant.now(), certificate.getNotAfter().toInstant())
                .toDays();
    }

    private List<String> render(String topology) throws IOException {
        Path file = Files.writeString(dir.resolve("trial.yaml"), topology);
        DeploymentWriter writer = new DeploymentWriter(TopologyFile.read(file), dir.resolve("out"));
        writer.write();
        return writer.advice();
    }
}
