package dev.decant.cli;

import static dev.decant.cli.terminal.ExitCode.FAILED;
import static dev.decant.cli.terminal.ExitCode.OK;
import static dev.decant.cli.terminal.ExitCode.REFUSED;
import static dev.decant.cli.terminal.ExitCode.USAGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.bucket.BucketConfig;
import dev.decant.bucket.ConfiguredBuckets;
import dev.decant.client.Document;
import dev.decant.client.Documents;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import dev.decant.cluster.layout.ServiceProcess;
import dev.decant.lab.bucket.Seaweed;
import dev.decant.store.port.Bucket;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The commands of backups to a bucket, and a second cluster that has only the bucket. The same runs on a folder and on SeaweedFS. */
@Timeout(600)
class BucketBackupIT {
    private static final String SITE = "us-east";
    private static final int DOCUMENTS = 300;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path folder;

    @Test
    void inAFolder() throws Exception {
        play(BucketConfig.inFolder(
                Files.createDirectory(folder.resolve("bucket")).toString()));
    }

    @Test
    void atAnEndpoint() throws Exception {
        assumeTrue(Seaweed.isExpected(), "install SeaweedFS, as .ci/run does");
        try (Seaweed seaweed = new Seaweed(folder.resolve("seaweed"))) {
            play(seaweed.bucket());
            for (String cluster : List.of("old", "new")) {
                for (String part : List.of("logs", "data", "cluster.json")) {
                    expectNoKeysIn(folder.resolve(cluster).resolve(part), seaweed.bucket());
                }
            }
        }
    }

    private static void expectNoKeysIn(Path place, BucketConfig bucket) throws IOException {
        try (Stream<Path> files = Files.walk(place)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                String text = Files.readString(file, java.nio.charset.StandardCharsets.ISO_8859_1);
                assertThat(text.contains(bucket.accessKey()) || text.contains(bucket.secretKey()))
                        .as("a key in %s", file)
                        .isFalse();
            }
        }
    }

    private LocalCluster up(String name, BucketConfig bucket) {
        ClusterShape shape = new ClusterShape()
                .frugal(true)
                .sites(1)
                .nodes(1)
                .sharedRing(true)
                .servers(1)
                .movers(1);
        shape.bucket().use(bucket);
        return LocalCluster.up(folder.resolve(name), shape);
    }

    private static Map<String, Document> contents(LocalCluster cluster, String table) {
        return cluster.client(SITE).documents(table).scanExact(0, 1).stream()
                .collect(Collectors.toMap(Document::key, it -> new Document(it.key(), it.version(), it.json())));
    }

    private void play(BucketConfig bucket) throws Exception {
        Map<String, Document> first;
        Map<String, Document> second;
        String firstPoint;
        try (LocalCluster old = up("old", bucket)) {
            Run.on(old, "table create shop:orders --placement hot --shards 4 --key-separator /")
                    .exits(OK);
            Run.on(old, "backup schedule b --bucket none").exits(REFUSED);
            Run.on(old, "backup schedule b --bucket main --prefix shop: --every never")
                    .exits(OK);
            Run.on(old, "backup schedule b --bucket main --keep 365d").exits(OK);
            assertThat(Run.on(old, "backup schedule b --bucket main --keep 40d")
                            .exits(USAGE)
                            .err())
                    .contains("shorten its keep of 365d", "--yes");
            assertThat(Run.on(old, "backup schedule b --bucket main").exits(OK).out())
                    .contains("shop:", "never", "365d");
            Documents orders = old.client(SITE).documents("shop:orders");
            IntStream.range(0, DOCUMENTS)
                    .forEach(it -> orders.put("p" + it % 7 + "/é" + it, "{ \"n\" : " + it + " }")
                            .execute());
            orders.patch("p1/é1", "{\"patched\":true}").execute();
            orders.delete("p2/é2").execute();
            first = contents(old, "shop:orders");
            JsonNode point = Run.on(old, "backup point b --json").exits(OK).json();
            firstPoint = point.get("id").asText();

            orders.put("p3/é3", "{\"bad\":true}").execute();
            orders.delete("p4/é4").execute();
            orders.put("p0/added", "{}").execute();
            second = contents(old, "shop:orders");
            Run.on(old, "backup point b").exits(OK);
            assertThat(Run.on(old, "backup points b --json").exits(OK).json()).hasSize(2);
            assertThat(Run.on(old, "backup schedules --json")
                            .exits(OK)
                            .json()
                            .at("/0/ageMillis")
                            .isNumber())
                    .isTrue();
            Run.on(old, "backup check b").exits(OK);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> metricsOfMover(old).contains("decant_backup_age_seconds{backup=\"b\"}"));

            String revert =
                    "table revert shop:orders --at " + point.get("ended").asText();
            assertThat(Run.on(old, revert + " --dry-run").exits(OK).out()).contains("2 put, 1 deleted");
            assertThat(contents(old, "shop:orders")).isEqualTo(second);
            Run.on(old, revert + " --yes").exits(OK);
            Map<String, Document> reverted = contents(old, "shop:orders");
            assertThat(reverted.keySet()).isEqualTo(first.keySet());
            first.forEach(
                    (key, document) -> assertThat(reverted.get(key).json()).isEqualTo(document.json()));
            Run.on(old, "backup unschedule b").exits(OK);
            Run.on(old, "move start shop:orders --placement archive --wait").exits(OK);
            assertThat(contents(old, "shop:orders")).isEqualTo(reverted);
        }
        try (LocalCluster fresh = up("new", bucket)) {
            String from = " --placement cold --shards 2 --bucket main --backup b --from shop:orders ";
            Run.on(fresh, "table restore one" + from + "--point " + firstPoint).exits(OK);
            Run.on(fresh, "table restore two" + from + "--at now").exits(OK);
            Run.on(fresh, "table restore two" + from + "--point " + firstPoint).exits(REFUSED);
            Run.on(fresh, "table restore two" + from + "--at now --dry-run").exits(REFUSED);
            Run.on(fresh, "table restore three" + from + "--at 2001-01-01T00:00:00Z --dry-run")
                    .exits(REFUSED);
            assertThat(Run.on(fresh, "table restore three" + from + "--point " + firstPoint + " --dry-run")
                            .exits(OK)
                            .out())
                    .contains(firstPoint);
            assertThat(Run.on(fresh, "table show one").exits(OK).out()).contains(firstPoint);
            Run.on(fresh, "table restore three" + from + "--at 2001-01-01T00:00:00Z")
                    .exits(REFUSED);
            assertThat(contents(fresh, "one")).isEqualTo(first);
            assertThat(contents(fresh, "two")).isEqualTo(second);
            assertThat(fresh.client(SITE).documents("one").list("p0/").stream()).hasSize(DOCUMENTS / 7 + 1);

            String lost = loseTheLargestObject(ConfiguredBuckets.open(Map.of("main", bucket), Runnable::run)
                    .named("main"));
            assertThat(Run.on(fresh, "table restore three" + from + "--at now")
                            .exits(FAILED)
                            .err())
                    .contains(lost);
            assertThat(Run.on(fresh, "backup check b --bucket main")
                            .exits(FAILED)
                            .err())
                    .contains(lost);
            assertThat(get(fresh, fresh.processes(Role.SERVER).get(0).url() + "/v1/tables/three/docs/a"))
                    .contains("\"restoring\"", "503");
        }
    }

    private static String loseTheLargestObject(Bucket bucket) {
        String chain = "backups/b/chains/";
        for (int depth = 0; depth < 2; depth++) {
            chain += bucket.list(chain).join().get(0).name();
        }
        String name = chain
                + Collections.max(bucket.list(chain).join(), Comparator.comparingLong(Bucket.Entry::bytes))
                        .name();
        bucket.delete(name).join();
        return name;
    }

    private static String metricsOfMover(LocalCluster cluster) throws Exception {
        return get(
                cluster,
                "http://" + cluster.processes(Role.MOVER).get(0).address() + ":" + ServiceProcess.Kind.MOVER.port(0)
                        + "/metrics");
    }

    private static String get(LocalCluster cluster, String url) throws Exception {
        return HttpClient.newHttpClient()
                .send(
                        HttpRequest.newBuilder(URI.create(url))
                                .header("Authorization", "Bearer " + cluster.token())
                                .build(),
                        HttpResponse.BodyHandlers.ofString())
                .body();
    }
}
