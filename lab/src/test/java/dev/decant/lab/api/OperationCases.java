package dev.decant.lab.api;

import static dev.decant.lab.api.Api.doc;
import static dev.decant.lab.api.Sites.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.LocalCluster;
import dev.decant.cluster.layout.ServiceProcess;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.DirectStore;
import dev.decant.mover.config.Placement;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.level.Release;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.RecordCodec;
import dev.decant.store.format.Group;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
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

    @Test
    void aRowWithABadChecksumIsNeverStored() {
        String table = sites.create("damaged", 1);
        String version =
                api.put(doc(table, "k"), "{}").expect(200).get("version").asText();
        Row row = Row.document(Key.of("k"), new Version(Version.GREATEST_MICROS, 1), "{}".getBytes(UTF_8));
        row.cell()[Row.HEADER_BYTES] ^= 1;

        try (DirectStore store = new DirectStore(cluster, cluster.sites().get(0))) {
            String storage =
                    api.get("/v1/tables/damaged").json().at("/primary/id").asText();
            assertThatThrownBy(() -> store.write(storage, row)).hasMessageContaining("checksum");
        }

        assertThat(Sites.scan(api, table)).isEqualTo(Map.of("k", version));
    }

    /** A low greatest rate holds the copy still, which is the one sure way to kill a mover in the middle of it. */
    @Test
    void aCopyOutlivesItsMoverAndItsDiskComesBack() {
        String table = sites.create("resumed", 1);
        Map<String, String> versions = sites.fill(table, 20_000);
        List<ClusterProcess> movers =
                cluster.processes(Role.MOVER, cluster.sites().get(0));
        ClusterProcess driver = movers.get(0);
        ClusterProcess successor = movers.get(1);
        long earlier = coldBytes();
        JsonNode move;

        api.put("/v1/background", "{'maxBytesPerSecond':20000}").expect(200);
        try {
            cluster.kill(successor.name());
            await(() -> sites.last().get("/v1/background").json(), it -> it.hasNonNull("maxBytesPerSecond"));
            double copiedBefore = copiedBytesOf(driver);
            move = api.post("/v1/tables/resumed/moves", "{'placement':'cold','shards':8}")
                    .expect(202);
            await(() -> copiedBytesOf(driver), bytes -> bytes > copiedBefore);
            assertThat(api.get(Sites.pathOf(move)).json().get("state").asText()).isEqualTo("created");

            cluster.kill(driver.name());
            cluster.start(successor.name());
            String id = move.get("id").asText();
            await(
                    () -> sites.logOf(successor),
                    log -> log.stream().anyMatch(it -> it.contains("pass-resumed") && it.contains(id)));
        } finally {
            api.put("/v1/background", "{}").expect(200);
            movers.stream().filter(it -> !cluster.isRunning(it.name())).forEach(it -> cluster.start(it.name()));
        }
        sites.awaitState(move, "promoted");
        assertThat(Sites.scan(api, table)).isEqualTo(versions);

        long before = await(this::coldBytes, bytes -> bytes > earlier + 4_000_000);
        api.delete("/v1/tables/resumed?retain=0s").expect(202);
        await(this::coldBytes, bytes -> bytes - earlier < (before - earlier) / 2);
    }

    private double copiedBytesOf(ClusterProcess mover) {
        Matcher metric = Pattern.compile("\ndecant_copied_bytes_total (\\S+)").matcher(metricsOf(mover));
        assertThat(metric.find()).isTrue();
        return Double.parseDouble(metric.group(1));
    }

    /** Of the files of rows in every site, by the file system. */
    private long coldBytes() {
        List<Long> groups;
        try (DirectStore store = new DirectStore(cluster, cluster.sites().get(0))) {
            groups = store.read(PlacementRegistry.PARTITION).stream()
                    .map(it -> Placement.of(it.key(), it.value()))
                    .filter(it -> it.isCalled("cold"))
                    .flatMap(it -> it.groups().stream())
                    .toList();
        }
        String folders = String.join("|", groups.stream().map(Group::nameOf).toList());
        return cluster.processes(Role.STORAGE).stream()
                .flatMap(node -> new DataFolderFaults(node).files("replicas/(" + folders + ")-.*\\.sst").stream())
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    @Test
    void aServerThatMeetsAFactOfALaterReleaseStopsServingThatTableAlone() {
        String table = sites.create("from-the-future", 1);
        String other = sites.create("of-the-present", 1);
        api.put(doc(table, "k"), "{}").expect(200);
        MetadataPartition facts = Catalog.partitionOf(table);
        MetadataRow line = new MetadataRow(
                OrderRank.of(1, 2, "0".repeat(24)).key() + "x",
                1,
                RecordCodec.out().seal());

        try (DirectStore store = new DirectStore(cluster, cluster.sites().get(0))) {
            store.write(facts, line).join();
            try {
                api.get("/v1/tables/" + table).expect(503, "unavailable");
                assertThat(api.get(doc(table, "k")).expect(503).get("detail").asText())
                        .contains(table, "no kind of fact has the code x");
                api.put(doc(other, "k"), "{}").expect(200);
                assertThat(api.all("/v1/tables?prefix=of-the", "tables")).hasSize(1);
                assertThat(sites.linesWith("fact-unreadable")).isPositive();
            } finally {
                store.erase(facts, line);
            }
        }
        api.get(doc(table, "k")).expect(200);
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
    void theLogHasOperatorsCallsAndMovesAsJsonAndNoCallOnADocument() {
        String table = sites.create("logged", 1);
        String put = api.put(doc(table, "k"), "{}").header("X-Request-Id");
        Api.Answer order = api.post("/v1/tables/logged/moves", "{'shards':2,'retain':'0s'}");
        JsonNode move = sites.awaitState(order.expect(202), "purged");

        assertThat(linesAbout('"' + order.header("X-Request-Id") + '"'))
                .anyMatch(it -> it.toString().contains("/v1/tables/logged/moves"));
        assertThat(linesAbout("\"move\":" + move.get("id")))
                .allMatch(it -> it.path("table").asText().equals(table));
        assertThat(sites.linesWith('"' + put + '"')).isZero();
    }

    /** Waits for the first. A line that is still being written is left out. */
    private List<JsonNode> linesAbout(String text) {
        return await(
                () -> cluster.processes().stream()
                        .flatMap(it -> sites.logOf(it).stream())
                        .filter(it -> it.contains(text) && it.endsWith("}"))
                        .map(Api::parse)
                        .toList(),
                lines -> !lines.isEmpty());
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
                        it.get("freeBytes").asLong() > 0 && it.get("usedBytes").asLong() > 0)
                .allMatch(it -> it.hasNonNull("pendingCompactions")
                        && it.get("filesSetAside").isInt());

        String table = sites.create("counted", 1);
        await(
                () -> {
                    api.put(doc(table, "k"), "{}").expect(200);
                    return api.get("/v1/nodes").json().findValues("requestsPerSecond");
                },
                rates -> rates.stream().anyMatch(it -> it.asLong() > 0));
    }

    @Test
    void aNewClusterIsAtTheLatestLevelAndEveryProcessShowsItsRelease() {
        JsonNode level = api.get("/v1/level").expect(200);
        assertThat(level.get("current").asInt()).isEqualTo(FormatLevel.LATEST.code());
        assertThat(level.get("waitingFor")).isEmpty();
        assertThat(api.get("/v1/status").json().findValuesAsText("release")).containsOnly(Release.NAME);
        assertThat(api.get("/metrics").text())
                .containsPattern("decant_release\\{.*release=\"" + Release.NAME + "\".*} 1")
                .containsPattern("decant_format_level\\S* " + FormatLevel.LATEST.code());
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
    void aLateTryOfAChangeOfASettingIsRefused() {
        String pin = "/v1/tables/" + sites.create("late-pin", 1) + "/pin";
        expectLateTryRefused(pin, "PUT", pin, "", () -> api.delete(pin));
        String policy = "/v1/policies/late";
        expectLateTryRefused(
                policy,
                "PUT",
                policy,
                "{'kind':'archive','tablePrefix':'late-none','idle':'30d'}",
                () -> api.delete(policy));
        String backup = "/v1/backups/late";
        expectLateTryRefused(backup, "PUT", backup, "{'bucket':'main','every':'never'}", () -> api.delete(backup));
        expectLateTryRefused("/v1/level", "POST", "/v1/level/hold", "", () -> api.post("/v1/level/resume", ""));
    }

    private void expectLateTryRefused(
            String setting, String method, String path, String body, Supplier<Api.Answer> next) {
        String generation =
                api.get(setting + "/generation").expect(200).get("generation").asText();
        Supplier<Api.Answer> first = () -> api.send(
                method,
                path,
                body.replace('\'', '"').getBytes(StandardCharsets.UTF_8),
                "Decant-Generation",
                generation);
        first.get().expect(200);
        first.get().expect(200);
        next.get().expect(200);
        first.get().expect(409, "changed-meanwhile");
    }

    @Test
    void alertsAndTheDashboardUseOnlyMetricsThatExist() throws IOException {
        api.put("/v1/feeds/watched", "{'tablePrefix':'watched-'}").expect(200);
        api.put("/v1/backups/watched", "{'bucket':'main','tablePrefix':'watched-'}")
                .expect(200);
        String metrics = await(
                () -> String.join("\n", scrapes()),
                it -> it.contains("decant_agreement_age_seconds")
                        && it.contains("decant_disk_used_bytes")
                        && it.contains("decant_feed_lag_seconds{")
                        && it.contains("decant_backup_interval_seconds{"));
        api.delete("/v1/feeds/watched").expect(200);
        api.delete("/v1/backups/watched").expect(200);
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
        List<ClusterProcess> movers = cluster.processes(Role.MOVER);
        api.get("/healthz");
        return List.of(api.get("/metrics").text(), metricsOf(movers.get(0)), metricsOf(movers.get(movers.size() - 1)));
    }

    private String metricsOf(ClusterProcess mover) {
        String url = "https://" + mover.address() + ":" + ServiceProcess.Kind.MOVER.port(0);
        return new Api(api.http(), api.reference(), url, api.token())
                .get("/metrics")
                .text();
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
