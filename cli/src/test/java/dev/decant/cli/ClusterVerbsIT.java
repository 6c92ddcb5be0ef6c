package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.client.DecantClient;
import dev.decant.client.DecantException;
import dev.decant.client.Documents;
import dev.decant.cluster.ClusterException;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Each verb of cluster/README.md, judged by what a client sees. */
class ClusterVerbsIT {
    private static final String EAST_SERVER = "us-east-server-1";
    private static final Duration A_WHILE = Duration.ofMillis(1500);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    private static LocalCluster cluster;
    private static Documents east;
    private static Documents west;

    @BeforeAll
    static void up() {
        cluster("up --sites 2 --nodes 1 --servers 1 --movers 1 --shared-ring --node-heap 384 --frugal")
                .exits(ExitCode.OK);
        cluster = LocalCluster.attach(dir);
        east = cluster.client("us-east").documents("t");
        west = cluster.client("us-west").documents("t");
        cluster.client("us-east").tables().create("t", "hot", 1).execute();
        eventually()
                .until(() -> east.get("none").execute().isEmpty()
                        && west.get("none").execute().isEmpty());
    }

    @AfterEach
    void heal() {
        cluster("heal").exits(ExitCode.OK);
    }

    @AfterAll
    static void downLeavesNoProcess() {
        cluster("down").exits(ExitCode.OK);
        assertThat(processesIn(dir)).isEmpty();
    }

    @Test
    void theClusterFileHasWhatCheckersRelyOn() throws IOException {
        JsonNode file = new ObjectMapper().readTree(dir.resolve("cluster.json").toFile());

        assertThat(file.path("placements")).hasToString("[\"hot\",\"cold\"]");
        assertThat(file.path("sites")).hasToString("[\"us-east\",\"us-west\"]");
        assertThat(Stream.of("delay", "lease", "catalogRing")
                        .map(field -> file.path(field).asText()))
                .containsExactly("80ms", "10s", "hot");
        assertThat(file.findValuesAsText("role"))
                .containsExactly("storage", "storage", "server", "server", "mover", "mover");
        assertThat(file.findValuesAsText("dataDir")).hasSize(2).allMatch(data -> Files.isDirectory(Path.of(data)));
        assertThat(file.findValuesAsText("url")).hasSize(4);
        assertThat(file.findValuesAsText("rack")).hasSize(2);
        assertThat(file.findValues("pid"))
                .allMatch(pid -> ProcessHandle.of(pid.asLong()).isPresent());
    }

    @Test
    void aCutSiteServesOnAndIsHeardAfterHealing() {
        cluster("cut us-east").exits(ExitCode.OK);
        east.put("cut", "{}").execute();
        assertStaysInTheEast("cut");

        cluster("heal").exits(ExitCode.OK);
        eventually().until(() -> west.get("cut").execute().isPresent());
    }

    @Test
    void aDelayHoldsBackOnlyWhatCrossesSites() {
        long crossedBefore = cluster.crossSiteBytes();
        cluster("delay 10m").exits(ExitCode.OK);
        // Streams between sites are compressed.
        byte[] noise = new byte[100_000];
        new Random(1).nextBytes(noise);
        east.put("delay", "{\"text\":\"%s\"}".formatted(HexFormat.of().formatHex(noise)))
                .execute();
        assertStaysInTheEast("delay");

        cluster("delay 80ms").exits(ExitCode.OK);
        eventually().until(() -> west.get("delay").execute().isPresent());
        assertThat(cluster.crossSiteBytes()).isGreaterThan(crossedBefore + 100_000);
    }

    @Test
    void whatALagHeldBackArrivesWhenItEnds() {
        cluster("lag hot 10m").exits(ExitCode.OK);
        east.put("lag", "{}").execute();
        assertStaysInTheEast("lag");

        cluster("lag hot 0s").exits(ExitCode.OK);
        eventually().until(() -> west.get("lag").execute().isPresent());
    }

    @Test
    void anIsolatedServerIsReachedButReachesNoStorage() {
        Documents impatient = DecantClient.builder()
                .servers(List.of(URI.create(cluster.process(EAST_SERVER).url())))
                .token(cluster.token())
                .attempts(1)
                .timeout(A_WHILE)
                .build()
                .documents("t");
        cluster("isolate " + EAST_SERVER).exits(ExitCode.OK);

        assertThatThrownBy(() -> impatient.put("isolate", "{}").execute())
                .isInstanceOf(DecantException.Unanswered.class);
        assertThatThrownBy(() -> impatient.put("isolate", "not JSON").execute())
                .isInstanceOf(DecantException.Refused.class);

        cluster("heal").exits(ExitCode.OK);
        eventually().until(() -> east.put("isolate", "{}").execute() != null);
    }

    /** A version's time is the median of the server's clock and its replicas'. */
    @Test
    void aSkewedSiteStampsWithItsOwnClocks() {
        List<String> skewed = List.of("us-west-server-1", "us-west-hot-1");
        skewed.forEach(name -> cluster("skew " + name + " -1h").exits(ExitCode.OK));
        cluster.kill("us-west-server-1");
        cluster("start us-west-server-1").exits(ExitCode.OK);
        cluster.awaitReady("us-west-server-1");

        String earlier = east.put("skew-east", "{}").execute();
        String later = west.put("skew-west", "{}").execute();
        assertThat(later).isLessThan(earlier);

        skewed.forEach(name -> cluster("skew " + name + " 0s").exits(ExitCode.OK));
        assertThat(west.put("skew-ended", "{}").execute()).isGreaterThan(earlier);
    }

    @Test
    void startRevivesADeadProcessAndNoOther() {
        ClusterProcess before = cluster.process("us-east-mover-1");
        assertThat(cluster("start " + before.name()).exits(ExitCode.FAILED).err())
                .contains("is still running");

        cluster.kill(before.name());
        assertThat(cluster("status").out()).containsPattern(before.name() + " .* dead");
        cluster("start " + before.name()).exits(ExitCode.OK);
        cluster.awaitReady(before.name());

        assertThat(cluster.process(before.name()).pid()).isNotEqualTo(before.pid());
    }

    @Test
    void mistakesAreNamed() {
        assertThat(cluster("up").exits(ExitCode.FAILED).err()).contains("a cluster is running");
        assertThat(cluster("cut mars").exits(ExitCode.FAILED).err()).contains("us-east, us-west");
        assertThat(cluster("lag warm 1s").exits(ExitCode.FAILED).err()).contains("the rings are hot");
        assertThat(cluster("isolate us-east-hot-1").exits(ExitCode.FAILED).err())
                .contains("is a storage node");
    }

    @Test
    void aFailedStartBesideItSaysWhyAndLeavesNoProcess(@TempDir Path other) {
        Path config = other.resolve("conf/us-west-hot-1/node.json");
        ClusterShape shape =
                new ClusterShape().sites(2).nodes(1).sharedRing(true).nodeHeapMiB(256);

        assertThatThrownBy(() ->
                        LocalCluster.up(other, shape, step -> config.toFile().delete()))
                .isInstanceOf(ClusterException.class)
                .hasMessageContainingAll("us-west-hot-1 died while starting", "node.json");
        assertThat(processesIn(other)).isEmpty();
    }

    private static void assertStaysInTheEast(String key) {
        assertThat(east.get(key).execute()).isPresent();
        eventually().during(A_WHILE).until(() -> west.get(key).execute().isEmpty());
    }

    private static Run cluster(String verb) {
        return Run.of(Stream.of(new String[] {"cluster"}, verb.split(" "), new String[] {"--dir", dir.toString()})
                .flatMap(Stream::of)
                .toArray(String[]::new));
    }

    private static ConditionFactory eventually() {
        return await().atMost(Duration.ofMinutes(2)).ignoreExceptionsInstanceOf(DecantException.class);
    }

    private static Stream<String> processesIn(Path folder) {
        return ProcessHandle.allProcesses()
                .flatMap(process -> process.info().commandLine().stream())
                .filter(command -> command.contains("@" + folder));
    }
}
