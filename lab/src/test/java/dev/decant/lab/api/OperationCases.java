package dev.decant.lab.api;

import static dev.decant.lab.api.Api.doc;
import static dev.decant.lab.api.Sites.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.LocalCluster;
import dev.decant.cluster.layout.ServiceProcess;
import java.io.IOException;
import java.io.OutputStream;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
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
