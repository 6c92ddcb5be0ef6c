package dev.decant.cli.verb;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.decant.cli.file.InputFile;
import dev.decant.cli.file.LocalPath;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.client.DecantClient;
import dev.decant.client.TrustedCertificates;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which cluster to talk to. A flag wins over the environment. */
final class ConnectionOptions {
    @Option(names = "--url", paramLabel = "URL", description = "API servers of one site, comma-separated [DECANT_URL].")
    @Nullable
    String urls;

    @Option(names = "--token", paramLabel = "TOKEN", description = "A token, or @FILE to read it [DECANT_TOKEN].")
    @Nullable
    String token;

    @Option(names = "--dir", paramLabel = "DIR", description = "A local cluster, in place of both [DECANT_DIR].")
    @Nullable
    String dir;

    @Option(names = "--site", paramLabel = "SITE", description = "The site to keep to [DECANT_SITE].")
    @Nullable
    String site;

    @Option(names = "--ca", paramLabel = "FILE", description = "PEM certificates to trust for HTTPS [DECANT_CA].")
    @Nullable
    String authorities;

    private record Target(
            List<URI> servers,
            @Nullable String token,
            @Nullable String authorities) {}

    /** @param tls null to trust what the JVM does */
    record Access(
            List<URI> servers,
            @Nullable String site,
            String secret,
            @Nullable SSLContext tls) {
        private static final int ATTEMPTS_ELSEWHERE = 3;

        DecantClient.Builder client() {
            var client = DecantClient.builder().servers(servers).site(site).token(secret);
            return tls == null ? client : client.tls(tls);
        }

        /** A user who reaches the cluster through a proxy with TLS must not have the token sent past it in the clear. */
        DecantClient clientOf(String otherSite, List<URI> its) {
            if (its.isEmpty()
                    || (servers.stream().allMatch(Access::isSecure)
                            && !its.stream().allMatch(Access::isSecure))) {
                throw ExitCode.UNREACHABLE.because("no safe address of its servers is known: give one with --url");
            }
            return client().servers(its)
                    .site(otherSite)
                    .attempts(ATTEMPTS_ELSEWHERE)
                    .build();
        }

        private static boolean isSecure(URI server) {
            return server.getScheme().equals("https");
        }
    }

    Access read(Map<String, String> environment) {
        try {
            String site = either(this.site, environment.get("DECANT_SITE"));
            Target target = target(environment, site);
            String secret = secret(either(token, target.token()));
            String authorities = either(this.authorities, either(target.authorities(), environment.get("DECANT_CA")));
            return new Access(
                    target.servers(),
                    site,
                    secret,
                    authorities == null ? null : TrustedCertificates.only(LocalPath.parse(authorities)));
        } catch (IOException e) {
            throw ExitCode.USAGE.because("cannot read the connection's settings: " + e);
        }
    }

    private Target target(Map<String, String> environment, @Nullable String site) throws IOException {
        String urls = dir != null ? this.urls : either(this.urls, environment.get("DECANT_URL"));
        String dir = urls != null ? this.dir : either(this.dir, environment.get("DECANT_DIR"));
        if (dir != null) {
            Target local = localCluster(LocalPath.parse(dir), site);
            return urls == null ? local : new Target(servers(urls), local.token(), local.authorities());
        }
        if (urls == null) {
            throw ExitCode.USAGE.because("which cluster? Give --url and --token, or the --dir of a local one;"
                    + " or set DECANT_URL and DECANT_TOKEN, or DECANT_DIR");
        }
        return new Target(servers(urls), environment.get("DECANT_TOKEN"), null);
    }

    private static Target localCluster(Path dir, @Nullable String wanted) throws IOException {
        Path manifest = dir.resolve("cluster.json");
        if (!Files.exists(manifest)) {
            throw ExitCode.USAGE.because("no cluster in " + dir + ". Start one with: decant cluster up --dir " + dir);
        }
        JsonNode cluster = new ObjectMapper().readTree(manifest.toFile());
        String site = either(wanted, cluster.path("sites").path(0).asText());
        var servers = new ArrayList<URI>();
        for (JsonNode process : cluster.path("processes")) {
            if (process.path("role").asText().equals("server")
                    && process.path("site").asText().equals(site)) {
                servers.add(URI.create(process.path("url").asText()));
            }
        }
        if (servers.isEmpty()) {
            throw ExitCode.USAGE.because("no site '" + site + "' among " + cluster.path("sites"));
        }
        return new Target(
                servers, cluster.path("token").asText(), cluster.path("ca").textValue());
    }

    private static List<URI> servers(String urls) {
        return Arrays.stream(urls.split(",", -1))
                .map(String::strip)
                .map(url -> Optional.of(url)
                        .filter(u -> u.matches("https?://([a-zA-Z0-9.-]+|\\[[0-9a-fA-F:]+])(:\\d{1,5})?/?"))
                        .map(URI::create)
                        .orElseThrow(
                                () -> ExitCode.USAGE.because("'" + url + "' is not a URL such as https://host:8080")))
                .toList();
    }

    private static String secret(@Nullable String token) throws IOException {
        if (token == null) {
            throw ExitCode.USAGE.because("a token is needed: set DECANT_TOKEN, or give --token");
        }
        String secret = (token.startsWith("@") ? InputFile.read(LocalPath.parse(token.substring(1))) : token).strip();
        if (!secret.matches("\\p{Graph}+")) {
            throw ExitCode.USAGE.because("a token is one word of ASCII");
        }
        return secret;
    }

    private static @Nullable String either(@Nullable String preferred, @Nullable String fallback) {
        return preferred != null ? preferred : fallback;
    }
}
