package dev.decant.cluster.deploy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.decant.cluster.ClusterException;
import dev.decant.cluster.layout.CertificateAuthority;
import dev.decant.cluster.layout.ServiceFiles;
import dev.decant.cluster.layout.ServiceProcess;
import dev.decant.cluster.layout.Topology;
import dev.decant.server.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The folder that a release before 0.3.0 rendered, or any other that holds its servers' and movers' {@code config.json}. */
final class EarlierRender {
    private static final int DEPTH = 4;

    private final Path folder;
    private final List<JsonNode> configs = new ArrayList<>();

    EarlierRender(Path folder) throws IOException {
        this.folder = folder;
        if (!Files.isDirectory(folder)) {
            throw new ClusterException("upgradeFrom names " + folder + ", which is no folder");
        }
        try (Stream<Path> found = Files.find(folder, DEPTH, (path, is) -> path.endsWith(ServiceFiles.CONFIG))) {
            for (Path file : found.sorted().toList()) {
                configs.add(Json.read(Files.readAllBytes(file), JsonNode.class));
            }
        }
        configs.removeIf(config -> !config.has("storage"));
    }

    Path folder() {
        return folder;
    }

    /** Before anything is written. */
    void requireFit(Topology topology) {
        topology.services().forEach(this::configFor);
        Set<String> oldHosts = new HashSet<>();
        configs.forEach(config -> config.findValues("contactPoints")
                .forEach(points ->
                        points.forEach(point -> oldHosts.add(point.asText().replaceFirst(":\\d+$", "")))));
        topology.rings().stream()
                .flatMap(ring -> ring.nodes().stream())
                .filter(node ->
                        oldHosts.contains(node.address()) && !topology.retired().contains(node.site()))
                .findFirst()
                .ifPresent(node -> {
                    throw new ClusterException(
                            node.address()
                                    + " is a node of Cassandra, which runs on during the upgrade: give the rings new addresses");
                });
    }

    /** The rings as that process reached them, or else as another of its site did. */
    JsonNode ringsOf(ServiceProcess service, Path itsFolder) {
        JsonNode config = configFor(service);
        JsonNode storage = config.path("storage").deepCopy();
        // The authority's certificate lay in the process's own folder, which may now be another.
        String rendered = "/" + config.path("name").asText() + "/" + CertificateAuthority.TRUSTED;
        for (JsonNode tls : storage.findValues("tls")) {
            if (tls.path("trustedCertificates").asText().endsWith(rendered)) {
                ((ObjectNode) tls)
                        .put(
                                "trustedCertificates",
                                itsFolder.resolve(CertificateAuthority.TRUSTED).toString());
            }
        }
        return storage;
    }

    private JsonNode configFor(ServiceProcess service) {
        return configs.stream()
                .filter(it -> it.path("site").asText().equals(service.site()))
                .min(Comparator.comparing(it -> !it.path("name").asText().equals(service.name())))
                .orElseThrow(() -> new ClusterException("%s has no %s of site %s with \"storage\""
                        .formatted(folder, ServiceFiles.CONFIG, service.site())));
    }
}
