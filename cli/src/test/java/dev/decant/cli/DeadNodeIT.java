package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import dev.decant.cluster.layout.ServiceProcess;
import dev.decant.protocol.level.Release;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees of a ring of three, one of which has been killed. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DeadNodeIT {
    private static final String DEAD = "us-east-hot-1";

    private static LocalCluster cluster;

    @BeforeAll
    static void killOneOfThree(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        cluster = LocalCluster.up(
                dir,
                new ClusterShape()
                        .frugal(true)
                        .sites(1)
                        .nodes(3)
                        .sharedRing(true)
                        .servers(1)
                        .movers(1)
                        .nodeHeapMiB(384));
        eventually(() -> assertThat(decant("status")).containsPattern("3/3 up +" + Release.NAME + " +-"));
        cluster.kill(DEAD);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void theCommandsNameIt() {
        eventually(() -> assertThat(decant("status"))
                .contains("2/3 up", "down: " + DEAD + "; ring hot is one failure from an outage"));
        assertThat(decant("node", "list"))
                .containsPattern(DEAD + " +us-east +hot +rack1 +down +\\d+ +- +-")
                .containsPattern("us-east-hot-2 +us-east +hot +rack1 +up +\\d+ +\\d");
    }

    @Test
    void theMetricsNameIt() {
        eventually(() -> assertThat(metrics())
                .containsPattern("decant_node_up\\{node=\"" + DEAD + "\",ring=\"hot\"} 0")
                .contains("decant_ring_failures_to_outage{ring=\"hot\"} 1"));
    }

    @Test
    void theConsoleNamesIt() throws Exception {
        try (Browser browser = new Browser()) {
            browser.open(cluster.processes(Role.SERVER).get(0).url());
            browser.type("input[name=token]", cluster.token() + "\n");
            browser.sees("Ring hot in us-east is one failure from an outage", DEAD + " is down", "2/3 up");
            browser.photograph("dead-node");
            assertThat(browser.errors()).isEmpty();
        }
    }

    /** It cannot finish without its second neighbour, and meanwhile the catalog has no quorum. */
    @Test
    @Order(Integer.MAX_VALUE)
    void onAnEmptyDiskItIsCatchingUpAndThenUp() {
        cluster.pause("us-east-hot-2");
        cluster.emptyDisk(DEAD);
        cluster.start(DEAD);
        eventually(() -> assertThat(decant("node", "list"))
                .containsPattern(DEAD + " .* catching-up")
                .containsPattern("us-east-hot-2 .* down"));

        cluster.resume("us-east-hot-2");
        eventually(() -> assertThat(decant("node", "list")).doesNotContain("catching-up", "down"));
    }

    private static String decant(String... verb) {
        String[] where = {"--dir", cluster.dir().toString()};
        return Run.of(Stream.of(verb, where).flatMap(Stream::of).toArray(String[]::new))
                .exits(ExitCode.OK)
                .out();
    }

    private static String metrics() throws Exception {
        ClusterProcess mover = cluster.processes(Role.MOVER).get(0);
        URI url = URI.create("http://" + mover.address() + ":" + ServiceProcess.Kind.MOVER.port(0) + "/metrics");
        HttpRequest request = HttpRequest.newBuilder(url)
                .header("Authorization", "Bearer " + cluster.token())
                .build();
        return HttpClient.newHttpClient().send(request, BodyHandlers.ofString()).body();
    }

    private static void eventually(ThrowingRunnable check) {
        await().pollInterval(Duration.ofMillis(500))
                .atMost(Duration.ofMinutes(2))
                .untilAsserted(check);
    }
}
