package dev.decant.lab.api;

import static dev.decant.lab.api.Api.doc;
import static dev.decant.lab.api.Sites.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.datastax.oss.driver.api.core.CqlSession;
import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.cassandra.DriverNetwork;
import dev.decant.cassandra.DriverSettings;
import dev.decant.cassandra.StoreConfig;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.LocalCluster;
import dev.decant.cluster.layout.ServiceProcess;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.RecordCodec;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What an operator meets on a bad day, and watches on a good one. */
abstract class OperationCases {
    private static final Path MONITORING = Path.of("../deploy/monitoring");

    private final Sites sites;
    private final LocalCluster cluster;
    private final Api api;

    OperationCases(Sites sites) {
        this.sites = sites;
        this.cluster = sites.cluster();
        this.api = sites.first();
    }

    /** The bad row holds the copy still near its end, which is the one sure way to kill a mover in the middle of it. */
    @Test
    void aCopyStopsAtABadChecksumOutlivesItsMoverAndItsDiskComesBack() {
        String table = sites.create("damaged", 1);
        Map<String, String> versions = sites.fill(table, 20_000);
        Key last = versions.keySet().stream()
                .map(Key::of)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        damage(api.get("/v1/tables/damaged").json().at("/primary/id").asText(), last);
        api.get(doc(table, last.text())).expect(500, "corrupt-document");

        JsonNode move = api.post("/v1/tables/damaged/moves", "{'placement':'cold','shards':8}")
                .expect(202);
        JsonNode stuck = await(
                () -> api.get(Sites.pathOf(move)).json(),
                it -> it.get("waitingFor").asText().contains(last.text()));
        assertThat(stuck.get("state").asText()).isEqualTo("created");

        List<ClusterProcess> movers =
                cluster.processes(Role.MOVER, cluster.sites().get(0));
        ClusterProcess driver = await(() -> moversThatLogged(movers, "corrupt-row", move), it -> !it.isEmpty())
                .get(0);
        cluster.kill(driver.name());
        List<ClusterProcess> others =
                movers.stream().filter(it -> !it.equals(driver)).toList();
        await(() -> moversThatLogged(others, "pass-resumed", move), it -> !it.isEmpty());
        cluster.start(driver.name());

        versions.put(
                last.text(),
                api.put(doc(table, last.text()), "{}")
                        .expect(200)
                        .get("version")
                        .asText());
        sites.awaitState(move, "promoted");
        assertThat(Sites.scan(api, table)).isEqualTo(versions);

        // Around the bad row the copy went through memtables. A second move writes files in every site.
        long earlier = coldBytes();
        sites.awaitState(api.post("/v1/tables/damaged/moves", "{'shards':2}").expect(202), "promoted");
        long before = await(this::coldBytes, bytes -> bytes > earlier + 4_000_000);
        api.delete("/v1/tables/damaged?retain=0s").expect(202);
        long after = await(this::coldBytes, bytes -> bytes < before / 2);
        System.out.printf("placement cold, in all sites: %,d bytes before the purge and %,d after%n", before, after);
    }

    @Test
    void aServerThatMeetsAFactOfALaterReleaseStopsServingThatTableAlone() {
        String table = sites.create("from-the-future", 1);
        String other = sites.create("of-the-present", 1);
        api.put(doc(table, "k"), "{}").expect(200);
        MetadataPartition facts = Catalog.partitionOf(table);
        Object[] line = {
            facts.group(), facts.name(), OrderRank.of(1, 2, "0".repeat(24)).key() + "x"
        };
        String where = " WHERE shelf = ? AND sheet = ? AND key = ?";

        runCql(
                "UPDATE decant_catalog.lines SET value = 0x"
                        + HexFormat.of().formatHex(RecordCodec.out().seal()) + where,
                line);
        try {
            api.get("/v1/tables/" + table).expect(503, "unavailable");
            assertThat(api.get(doc(table, "k")).expect(503).get("detail").asText())
                    .contains(table, "no kind of fact has the code x");
            api.put(doc(other, "k"), "{}").expect(200);
            assertThat(api.all("/v1/tables?prefix=of-the", "tables")).hasSize(1);
            assertThat(sites.linesWith("fact-unreadable")).isPositive();
        } finally {
            runCql("DELETE FROM decant_catalog.lines" + where, line);
        }
        api.get(doc(table, "k")).expect(200);
    }

    private void damage(String storage, Key key) {
        runCql(
                "UPDATE decant_hot.rows SET cell = textAsBlob('not what its checksum says')"
                        + " WHERE storage = ? AND shard = 0 AND hash = ? AND key = ?",
                ByteBuffer.wrap(HexFormat.of().parseHex(storage)),
                key.hash(),
                key.text());
    }

    private void runCql(String statement, Object... values) {
        StoreConfig config = cluster.storage(cluster.sites().get(0));
        try (CqlSession cql = DriverSettings.builder(
                        config.site(), config.rings().get("hot"), DriverNetwork.OWN)
                .build()) {
            cql.execute(statement, values);
        }
    }

    private List<ClusterProcess> moversThatLogged(List<ClusterProcess> movers, String event, JsonNode move) {
        return movers.stream()
                .filter(mover -> sites.logOf(mover).stream()
                        .anyMatch(line -> line.contains(event)
                                && line.contains(move.get("id").asText())))
                .toList();
    }

    private long coldBytes() {
        return cluster.processes(Role.STORAGE).stream()
                .mapToLong(node -> coldBytes(new File(node.dataDir())))
                .sum();
    }

    /** Not Files.walk, which fails when a compaction deletes a file under it. */
    private static long coldBytes(File file) {
        File[] children = file.listFiles();
        if (children == null) {
            return file.getPath().contains("decant_cold") ? file.length() : 0;
        }
        return Arrays.stream(children).mapToLong(OperationCases::coldBytes).sum();
    }

    @Test
    void onSigtermEveryRequestSucceedsUntilConnectionsAreRefused() {
        String table = sites.create("restarted", 2);
        ClusterProcess server =
                cluster.processes(Role.SERVER).get(cluster.sites().size() - 1);
        List<CompletableFuture<Throwable>> clients = IntStream.range(0, 4)
                .mapToObj(n -> CompletableFuture.supplyAsync(
                        () -> putUntilFailure(doc(table, "k" + n)), task -> new Thread(task).start()))
                .toList();
        await(() -> sites.last().get(doc(table, "k3")).status(), it -> it == 200);
        int linesBefore = sites.linesWith("handshake-outwaited");

        cluster.terminate(server.name());

        assertThat(clients).allSatisfy(client -> assertThat(client.join()).isInstanceOf(ConnectException.class));
        sites.awaitState(api.post("/v1/tables/restarted/moves", "{'shards':4}").expect(202), "promoted");
        assertThat(sites.linesWith("handshake-outwaited")).isEqualTo(linesBefore);
        cluster.start(server.name());
        cluster.awaitReady(server.name());
        sites.last().get(doc(table, "k3")).expect(200);
    }

    private Throwable putUntilFailure(String path) {
        try {
            while (true) {
                sites.last().put(path, "{}").expect(200);
            }
        } catch (CompletionException e) {
            return e.getCause();
        }
    }

    @Test
    void statusShowsEverySiteAndItsDisks() {
        JsonNode status = await(
                () -> api.get("/v1/status").expect(200),
                it -> it.get("sites")
                        .valueStream()
                        .allMatch(site -> site.get("disks").size() == 2
                                && site.get("processes")
                                                .valueStream()
                                                .filter(p -> p.get("ready").asBoolean())
                                                .count()
                                        == 3));
        assertThat(status.get("sites"))
                .extracting(it -> it.get("name").asText())
                .isEqualTo(cluster.sites());
        assertThat(status.get("placements")).allMatch(it -> it.get("freeBytes").asLong() > 0);
    }

    @Test
    void theNodesOfEverySiteAreListed() {
        JsonNode nodes = await(
                () -> api.get("/v1/nodes").expect(200).get("nodes"),
                all -> all.valueStream().allMatch(it -> it.get("state").asText().equals("up")));

        assertThat(nodes)
                .map(it -> List.of(
                        it.get("name").asText(),
                        it.get("site").asText(),
                        it.get("ring").asText()))
                .containsExactlyInAnyOrderElementsOf(cluster.processes(ClusterProcess.Role.STORAGE).stream()
                        .map(it -> List.of(it.name(), it.site(), it.ring()))
                        .toList());
        assertThat(nodes)
                .allMatch(it ->
                        it.get("freeBytes").asLong() > 0 && it.get("usedBytes").asLong() > 0);
    }

    @Test
    void theTrafficOfTheLastMinutesIsKept() {
        JsonNode samples = await(() -> api.get("/v1/traffic").expect(200).get("samples"), it -> it.size() > 1);
        assertThat(samples.findValues("ageSeconds").stream()
                        .map(age -> -age.asDouble())
                        .toList())
                .isSorted();
    }

    @Test
    void theMetricsCountEachOpOfABatchByItsOwnStatus() {
        api.post("/v1/batch", "{'ops':[{'op':'get','table':'never-made','key':'k'}]}")
                .expect(200);

        assertThat(api.get("/metrics").text()).containsPattern("decant_batch_ops_total\\{.*status=\"404\".*} [1-9]");
    }

    @Test
    void alertsAndTheDashboardUseOnlyMetricsThatExist() throws IOException {
        String metrics = await(
                () -> String.join("\n", scrapes()),
                it -> it.contains("decant_agreement_age_seconds") && it.contains("decant_disk_used_bytes"));
        for (String file : List.of("alerts.yaml", "dashboard.json")) {
            assertThat(Pattern.compile("\\b(decant|process)_\\w+")
                            .matcher(Files.readString(MONITORING.resolve(file)))
                            .results()
                            .map(MatchResult::group))
                    .isNotEmpty()
                    .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name + "[{ ]"));
        }
    }

    @Test
    void promtoolAcceptsTheMetricsAndTheAlerts() throws Exception {
        boolean installed =
                Arrays.stream(System.getenv("PATH").split(":")).anyMatch(dir -> Files.exists(Path.of(dir, "promtool")));
        assumeTrue(installed || System.getenv("CI") != null, "promtool is not installed; Debian has it in prometheus");
        for (String scrape : scrapes()) {
            promtool(scrape, "check metrics");
        }
        promtool("", "check rules alerts.yaml");
        promtool("", "test rules alerts.test.yaml");
    }

    private List<String> scrapes() {
        ClusterProcess mover =
                cluster.processes(Role.MOVER).get(cluster.processes(Role.MOVER).size() - 1);
        Api ofMover = new Api(
                api.http(),
                api.reference(),
                "https://" + mover.address() + ":" + ServiceProcess.Kind.MOVER.port(0),
                api.token());
        api.get("/healthz");
        return List.of(api.get("/metrics").text(), ofMover.get("/metrics").text());
    }

    private static void promtool(String input, String arguments) throws Exception {
        Process process = new ProcessBuilder(("promtool " + arguments).split(" "))
                .directory(MONITORING.toFile())
                .redirectErrorStream(true)
                .start();
        try (OutputStream in = process.getOutputStream()) {
            in.write(input.getBytes(UTF_8));
        }
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
