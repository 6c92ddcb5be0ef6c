package dev.decant.cli;

import static dev.decant.cli.terminal.ExitCode.FAILED;
import static dev.decant.cli.terminal.ExitCode.OK;
import static dev.decant.cli.terminal.ExitCode.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.decant.client.DecantClient;
import dev.decant.client.Document;
import dev.decant.client.Documents;
import dev.decant.client.Op;
import dev.decant.client.Table;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A backup outlives a move, a crash of its own, and the whole cluster that it came from. */
@ExtendWith(SharedCluster.class)
@Timeout(600)
class BackupIT {
    private static final int LARGE_DOCUMENTS = 400;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private static Path folder;

    private static Path backup;

    /** What the old cluster acknowledged before the backup began, by table and key. */
    private static final Map<String, Map<String, Document>> ACKNOWLEDGED = new TreeMap<>();

    @BeforeAll
    static void backUpAClusterAndEndIt() throws Exception {
        backup = folder.resolve("backup");
        ClusterShape shape = new ClusterShape()
                .frugal(true)
                .sites(1)
                .nodes(1)
                .sharedRing(true)
                .servers(1)
                .movers(1);
        try (LocalCluster old = LocalCluster.up(folder.resolve("old"), shape)) {
            fill(old);
            backUpAcrossACrashAndAMove(old);
        }
    }

    @Test
    void aBackupIsRestoredIntoANewCluster(LocalCluster fresh) throws Exception {

        Run.of("restore", backup.toString(), "--check").exits(OK);
        refusesEveryDamagedFile(fresh);
        killAfterAPart(fresh, backup.resolve("restores"), 4, "restore", backup);
        Table partial = fresh.client("us-east").tables().get("saved:large").execute();
        assertThat(partial.restoring()).isTrue();
        assertThat(fresh.client("us-east")
                        .batch(List.of(Op.get("saved:large", "absent")))
                        .execute())
                .extracting(Op.Result::status)
                .containsExactly(503);
        Run resumed = decant(fresh, "restore", backup, "--json").exits(OK);

        assertThat(resumed.json().at("/copied/documents").asInt()).isBetween(1, LARGE_DOCUMENTS - 1);
        ACKNOWLEDGED.forEach((table, documents) -> assertHolds(fresh, table, documents));
        assertThat(fresh.client("us-east").tables().list("saved:"))
                .extracting(it -> it.name() + " " + it.primary().shape())
                .containsExactly("saved:large hot/4", "saved:none hot/1", "saved:odd cold/2");

        decant(fresh, "restore", backup, "--table", "saved:odd", "--as", "beside")
                .exits(OK);
        assertHolds(fresh, "beside", ACKNOWLEDGED.get("saved:odd"));
        assertThat(fresh.client("us-east").documents("beside").scanExact(0, 1))
                .filteredOn(it -> it.cell() != null)
                .extracting(Document::key)
                .containsExactlyInAnyOrder("expiring", "patched");
        decant(fresh, "table", "create", "taken", "--placement", "cold", "--shards", 2)
                .exits(OK);
        decant(fresh, "restore", backup, "--table", "saved:odd", "--as", "taken")
                .exits(REFUSED);
        for (String table : List.of("saved:large", "saved:none", "saved:odd", "beside", "taken")) {
            decant(fresh, "table", "delete", table, "--retain", "0s", "--yes").exits(OK);
        }
    }

    private static void fill(LocalCluster cluster) {
        for (String table : List.of("large hot 4", "none hot 1", "odd cold 2", "withdrawn hot 1")) {
            String[] words = table.split(" ");
            decant(cluster, "table", "create", "saved:" + words[0], "--placement", words[1], "--shards", words[2])
                    .exits(OK);
            ACKNOWLEDGED.put("saved:" + words[0], new TreeMap<>());
        }
        decant(cluster, "table", "create", "unsaved", "--placement", "hot").exits(OK);
        DecantClient client = cluster.client("us-east");
        for (int n = 0; n < LARGE_DOCUMENTS; n++) {
            put(
                    client,
                    "saved:large",
                    "k" + n,
                    "{\"n\":\"" + String.valueOf(1_000 + n).repeat(25_000) + "\"}");
        }
        put(client, "saved:odd", "é/\n", " {\"b\" : 1.50E+400,\r\n\t\"b\":\"\\ud800\\u00e9é🍷\"}\n");
        put(client, "saved:odd", "largest", "{" + "\n".repeat((1 << 20) - 2) + "}");
        client.documents("saved:odd").put("deleted", "{}").execute();
        client.documents("saved:odd").delete("deleted").execute();
        amend(cluster, "created", "put", "{ \"a\": 1 }", "--if-absent");
        decant(cluster, "doc", "put", "saved:odd", "created", "{}", "--if-absent")
                .exits(REFUSED);
        decant(cluster, "doc", "delete", "saved:odd", "created", "--if-match", "0", "--yes")
                .exits(REFUSED);
        amend(cluster, "expiring", "put", "{}", "--ttl", "1d");
        String version = amend(cluster, "patched", "put", "{ \"a\": 1.50, \"b\": 2 }", "--ttl", "1d");
        amend(cluster, "patched", "patch", "{\"b\":null,\"\\ud800\":{}}", "--if-match", version);
    }

    private static String amend(LocalCluster cluster, String key, String verb, String... rest) {
        decant(
                        cluster,
                        Stream.concat(Stream.of("doc", verb, "saved:odd", key), Stream.of(rest))
                                .toArray())
                .exits(OK);
        Document document = cluster.client("us-east")
                .documents("saved:odd")
                .get(key)
                .execute()
                .orElseThrow();
        ACKNOWLEDGED.get("saved:odd").put(key, document);
        return document.version();
    }

    private static void put(DecantClient client, String table, String key, String json) {
        ACKNOWLEDGED
                .get(table)
                .put(
                        key,
                        new Document(key, client.documents(table).put(key, json).execute(), json));
    }

    private static void backUpAcrossACrashAndAMove(LocalCluster cluster) throws Exception {
        killAfterAPart(cluster, backup.resolve("manifest"), 2, "backup", backup, "--prefix", "saved:");
        assertThat(decant(cluster, "restore", backup).exits(REFUSED).err()).contains("unfinished");
        decant(cluster, "backup", backup).exits(REFUSED);

        decant(cluster, "move", "start", "saved:large", "--placement", "cold", "--shards", 16, "--retain", "0s")
                .exits(OK);
        decant(cluster, "move", "watch", "saved:large", "--until", "purged").exits(OK);
        decant(cluster, "table", "delete", "saved:withdrawn", "--yes").exits(OK);
        decant(cluster, "table", "create", "saved:withdrawn", "--placement", "hot")
                .exits(OK);
        ACKNOWLEDGED.remove("saved:withdrawn");
        decant(cluster, "move", "start", "saved:large", "--shards", 2, "--retain", "0s")
                .exits(OK);

        assertThat(decant(cluster, "backup", backup, "--prefix", "saved:")
                        .exits(FAILED)
                        .err())
                .contains("--skip-deleted");
        decant(cluster, "backup", backup, "--prefix", "saved:", "--skip-deleted")
                .exits(OK);
        assertThat(decant(cluster, "backup", backup, "--prefix", "saved:")
                        .exits(REFUSED)
                        .err())
                .contains("finished");
    }

    private static void refusesEveryDamagedFile(LocalCluster cluster) throws IOException {
        try (Stream<Path> files = Files.list(backup)) {
            for (Path file :
                    files.filter(it -> !it.toString().endsWith(".partial")).toList()) {
                byte[] whole = Files.readAllBytes(file);
                byte[] flipped = whole.clone();
                flipped[whole.length / 2] ^= 1;
                for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, whole.length - 1))) {
                    Files.write(file, damaged);
                    decant(cluster, "restore", backup).exits(REFUSED);
                }
                Files.delete(file);
                decant(cluster, "restore", backup).exits(REFUSED);
                Files.write(file, whole);
            }
        }
        assertThat(cluster.client("us-east").tables().list("saved:")).isEmpty();
    }

    /** As a process of its own, paced so that it has most of its work ahead when its log has so many lines. */
    private static void killAfterAPart(LocalCluster cluster, Path log, int lines, Object... command) throws Exception {
        Stream<String> java = Stream.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Decant.class.getName());
        Process process = new ProcessBuilder(Stream.of(java, words(cluster, command), Stream.of("--rate", "3MB/s"))
                        .flatMap(it -> it)
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve(command[0] + ".log").toFile())
                .start();
        try {
            await().atMost(Duration.ofMinutes(2))
                    .failFast(() -> !process.isAlive())
                    .until(() -> Files.exists(log) && Files.readAllLines(log).size() >= lines);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private static void assertHolds(LocalCluster cluster, String table, Map<String, Document> expected) {
        Documents documents = cluster.client("us-east").documents(table);
        assertThat(documents.scan()).extracting(Document::key).containsExactlyInAnyOrderElementsOf(expected.keySet());
        expected.forEach((key, document) -> assertThat(
                        documents.get(key).execute().orElseThrow().equals(document))
                .as("%s of %s has the bytes and version that it had", key, table)
                .isTrue());
    }

    private static Run decant(LocalCluster cluster, Object... command) {
        return Run.of(words(cluster, command).toArray(String[]::new));
    }

    private static Stream<String> words(LocalCluster cluster, Object... command) {
        return Stream.concat(Stream.of(command), Stream.of("--dir", cluster.dir()))
                .map(Object::toString);
    }
}
