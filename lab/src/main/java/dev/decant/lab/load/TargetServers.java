package dev.decant.lab.load;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The API servers of each site, a token that they accept, and the path of the certificate to trust if they use TLS. */
public record TargetServers(String token, Map<String, List<URI>> servers, Optional<String> ca) {

    /** From a local cluster's {@code cluster.json}, or any file with its {@code token} and {@code processes}. */
    public static TargetServers read(Path clusterJson) {
        try {
            JsonNode cluster = HttpAnswer.JSON.readTree(clusterJson.toFile());
            Map<String, List<URI>> servers = new LinkedHashMap<>();
            for (JsonNode process : cluster.path("processes")) {
                if (process.path("role").asText().equals("server")) {
                    servers.computeIfAbsent(process.path("site").asText(), site -> new ArrayList<>())
                            .add(URI.create(process.path("url").asText()));
                }
            }
            return new TargetServers(
                    cluster.path("token").asText(),
                    servers,
                    Optional.ofNullable(cluster.path("ca").textValue()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public List<String> sites() {
        return List.copyOf(servers.keySet());
    }

    @Override
    public String toString() {
        return servers.toString();
    }
}
