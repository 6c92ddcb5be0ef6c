package dev.decant.cli;

import static dev.decant.cli.terminal.ExitCode.OK;
import static dev.decant.cli.terminal.ExitCode.REFUSED;
import static dev.decant.cli.terminal.ExitCode.USAGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.bucket.BucketConfig;
import dev.decant.client.Document;
import dev.decant.client.Documents;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.bucket.BucketObjects;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive as an operator uses it, on RocksDB and a folder. The scenarios {@code archive} and {@code archive-on-s3} add the faults. */
class ArchiveIT {
    private static final String SITE = "us-east";

    @TempDir
    private Path folder;

    private static List<String> contents(LocalCluster cluster, String table) {
        return cluster.client(SITE).documents(table).scanExact(0, 1).stream()
                .map(it -> it.key() + " " + it.version() + " " + it.json())
                .toList();
    }

    private static void expectRefusals(LocalCluster cluster) {
        Run.on(cluster, "placement add attic --ring hot --bucket none").exits(REFUSED);
        Run.on(cluster, "placement add attic --ring hot --profile archive").exits(REFUSED);
        Run.on(cluster, "placement add attic --ring hot --profile hot --bucket main")
                .exits(USAGE);
        Run.on(cluster, "placement add cold --ring hot --bucket main").exits(REFUSED);
        Run.on(cluster, "placement add archive --ring hot --profile cold").exits(REFUSED);
    }

    @Test
    void anArchivedTableIsReadWrittenAndBackedUpAndItsObjectsGoWithIt() {
        ClusterShape shape = new ClusterShape()
                .frugal(true)
                .sites(1)
                .nodes(1)
                .sharedRing(true)
                .servers(1)
                .movers(1);
        BucketConfig bucket = BucketConfig.inFolder(folder.toString());
        shape.bucket().use(bucket);
        BucketObjects objects = BucketObjects.of(bucket);
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), shape)) {
            expectRefusals(cluster);
            JsonNode added = Run.on(cluster, "placement add attic --ring hot --bucket main --json")
                    .exits(OK)
                    .json();
            assertThat(added.get("profile").asText() + " " + added.get("bucket").asText())
                    .isEqualTo("archive main");
            Run.on(cluster, "table create old --placement hot --shards 2 --key-separator /")
                    .exits(OK);
            Documents documents = cluster.client(SITE).documents("old");
            IntStream.range(0, 300)
                    .forEach(it -> documents
                            .put(
                                    "p" + it % 3 + "/é" + it,
                                    "{\"text\":\"" + "x".repeat(it % 50 == 0 ? 200_000 : 3 * it) + "\"}")
                            .execute());
            List<String> before = contents(cluster, "old");
            List<Document> listed = documents.list("p1/").stream().toList();

            assertThat(Run.on(cluster, "plan archive --idle 0s --to attic")
                            .exits(OK)
                            .out())
                    .contains("placement=attic", "this saves about");
            Run.on(cluster, "move start old --placement attic --retain 0s --wait")
                    .exits(OK);

            assertThat(objects.archivedIn(SITE)).isNotEmpty();
            assertThat(contents(cluster, "old")).isEqualTo(before);
            assertThat(documents.list("p1/").stream().toList()).isEqualTo(listed);
            Run.on(cluster, "backup schedule b --bucket main --every never").exits(OK);
            Run.on(cluster, "backup point b").exits(OK);
            documents.patch("p0/é0", "{\"patched\":true}").execute();
            documents.delete("p1/é1").execute();
            assertThat(documents.get("p0/é0").execute().orElseThrow().json()).contains("patched", "x".repeat(200_000));
            assertThat(documents.get("p1/é1").execute()).isEmpty();
            Run.on(cluster, "backup point b").exits(OK);
            Run.on(cluster, "table restore again --placement archive --shards 2 --backup b --from old --at now")
                    .exits(OK);
            assertThat(contents(cluster, "again"))
                    .isEqualTo(contents(cluster, "old"))
                    .hasSize(299);

            Run.on(cluster, "bucket claim none --yes").exits(REFUSED);
            Run.on(cluster, "bucket claim main --yes").exits(OK);
            Run.on(cluster, "table delete old --retain 0s --yes").exits(OK);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> objects.archivedIn(SITE).isEmpty());
        }
    }
}
