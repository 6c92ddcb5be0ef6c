package dev.decant.lab.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.load.ReviewDocuments;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A cluster with one server in each site, and the steps that most tests begin with. */
final class Sites {
    /** Far more than anything takes: these tests are about what happens, not how soon. */
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final LocalCluster cluster;
    private final HttpClient http;
    private final List<Api> servers;

    Sites(LocalCluster cluster) {
        this.cluster = cluster;
        this.http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(cluster.file().tls().orElseThrow())
                .build();
        List<ClusterProcess> members = cluster.processes(ClusterProcess.Role.SERVER);
        HttpRequest file = HttpRequest.newBuilder(URI.create(members.get(0).url() + "/openapi.json"))
                .build();
        OpenApi reference = new OpenApi(
                Api.parse(http.sendAsync(file, BodyHandlers.ofString()).join().body()));
        this.servers = members.stream()
                .map(it -> new Api(http, reference, it.url(), cluster.token()))
                .toList();
    }

    LocalCluster cluster() {
        return cluster;
    }

    List<Api> all() {
        return servers;
    }

    Api first() {
        return servers.get(0);
    }

    Api last() {
        return servers.get(servers.size() - 1);
    }

    /** Returns once it is usable in every site. */
    String create(String table, int shards) {
        return create(table, "{'placement':'hot','shards':" + shards + "}");
    }

    String create(String table, String body) {
        first().put("/v1/tables/" + table, body).expect(202);
        servers.forEach(
                server -> await(() -> server.get("/v1/tables/" + table).json(), it -> it.hasNonNull("primary")));
        return table;
    }

    /** Puts reviews of about 1 KB through the first site. Gives each key's version. */
    Map<String, String> fill(String table, int documents) {
        Map<String, String> versions = new TreeMap<>();
        for (int from = 0; from < documents; from += 500) {
            List<Integer> keys = IntStream.range(from, Math.min(documents, from + 500))
                    .boxed()
                    .toList();
            String ops = String.join(
                    ",", keys.stream().map(key -> review(table, key)).toList());
            JsonNode results = first().send("POST", "/v1/batch", ("{\"ops\":[" + ops + "]}").getBytes(UTF_8))
                    .expect(200)
                    .get("results");
            for (int i = 0; i < keys.size(); i++) {
                versions.put(
                        ReviewDocuments.key(keys.get(i)),
                        results.get(i).required("version").asText());
            }
        }
        return versions;
    }

    private static String review(String table, int n) {
        return "{\"op\":\"put\",\"table\":\"%s\",\"key\":\"%s\",\"doc\":%s}"
                .formatted(table, ReviewDocuments.key(n), new String(ReviewDocuments.document(table, n, 1), UTF_8));
    }

    static String pathOf(JsonNode move) {
        return "/v1/tables/" + move.get("table").asText() + "/moves/"
                + move.get("id").asText();
    }

    JsonNode awaitState(JsonNode move, String state) {
        return await(
                () -> first().get(pathOf(move)).expect(200),
                it -> it.get("state").asText().equals(state));
    }

    void repair(String table) {
        String id = first().post("/v1/repairs", "{'tables':['" + table + "']}")
                .expect(202)
                .get("id")
                .asText();
        await(
                () -> last().get("/v1/repairs/" + id).expect(200),
                it -> it.get("state").asText().equals("done"));
    }

    List<String> logOf(ClusterProcess process) {
        try {
            return Files.readAllLines(cluster.log(process.name()), ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** In all logs. */
    int linesWith(String text) {
        return (int) cluster.processes().stream()
                .flatMap(it -> logOf(it).stream())
                .filter(it -> it.contains(text))
                .count();
    }

    /** Fails if a key comes twice. */
    static Map<String, String> versionsOf(List<JsonNode> docs) {
        Map<String, String> versions = new TreeMap<>();
        for (JsonNode doc : docs) {
            if (versions.put(doc.get("key").asText(), doc.get("version").asText()) != null) {
                fail("scanned twice: " + doc.get("key"));
            }
        }
        return versions;
    }

    static Map<String, String> scan(Api server, String table) {
        return versionsOf(server.all("/v1/tables/" + table + "/docs?limit=1000", "docs"));
    }

    static <T> T await(Supplier<T> look, Predicate<T> wanted) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        T seen = look.get();
        while (!wanted.test(seen)) {
            if (System.nanoTime() - deadline > 0) {
                fail("after " + PATIENCE + " it is still " + seen);
            }
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
            seen = look.get();
        }
        return seen;
    }
}
