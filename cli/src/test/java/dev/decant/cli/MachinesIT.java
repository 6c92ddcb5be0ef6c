package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.client.DecantClient;
import dev.decant.client.Machines;
import dev.decant.client.StorageNode;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The verbs for nodes, on a cluster that ends on other machines than it began on. */
@Timeout(900)
class MachinesIT {
    private static final String SITE = "us-east";

    @TempDir
    Path dir;

    private LocalCluster cluster;
    private DecantClient client;

    @Test
    void nodesComeAndGo() throws Exception {
        ClusterShape shape = new ClusterShape()
                .sites(1)
                .sharedRing(true)
                .servers(1)
                .movers(1)
                .frugal(true)
                .nodeHeapMiB(256)
                .replaceAfter(Duration.ofSeconds(10));
        try (LocalCluster up = LocalCluster.up(dir, shape)) {
            cluster = up;
            client = up.client(SITE);
            decant("table create t --placement hot --shards 4").exits(ExitCode.OK);
            decant("doc put t k {}").exits(ExitCode.OK);
            whatIsUnsafeIsRefused();
            aDeadNodeIsReplacedUnaskedAndLeavesAfterItsReturn();
            aPlannedStopWaitsForANeighbour();
            twoDeadNodesOfTheCatalogAreGivenUp();
        }
    }

    private void whatIsUnsafeIsRefused() {
        String address = cluster.process(node(1)).address() + ":7000";
        refused("node drain " + node(1), "nowhere-to-go");
        refused("node drain nobody", "node-not-found");
        refused("node remove --yes --accept-loss " + node(1), "node-is-up");
        refused("node add other --in us-east --ring hot --address " + address, "address-in-use");
        refused("node add other --in mars --ring hot --address " + address, "invalid-site");
        refused("node add " + node(1) + " --in us-east --ring cold --address " + address, "node-exists");
        assertThat(client.nodes().execute())
                .extracting(StorageNode::stage)
                .containsExactly("settled", "settled", "settled");
    }

    private void aDeadNodeIsReplacedUnaskedAndLeavesAfterItsReturn() throws InterruptedException {
        assertThat(decant("cluster add-node --site us-east --ring hot")
                        .exits(ExitCode.OK)
                        .out()
                        .strip())
                .isEqualTo(node(4));
        await(() -> shown(4).stage().equals("settled") && shown(4).replicas() > 0 && allVote());

        cluster.kill(node(1));
        await(() -> shown(1).replicas() == 0 && allVote());
        cluster.start(node(1));
        await(() -> shown(1).stage().equals("settled") && shown(1).replicas() > 0 && allVote());

        assertThat(decant("node drain --dry-run " + node(1)).exits(ExitCode.OK).out())
                .startsWith("Would drain");
        refused("node drain --dry-run " + node(1) + " " + node(2), "nowhere-to-go");
        refused("node drain " + node(1) + " " + node(2), "nowhere-to-go");
        assertThat(shown(1).stage()).isEqualTo("settled");
        decant("node drain --wait " + node(1)).exits(ExitCode.OK);
        assertThat(dir.resolve("data").resolve(node(1)).resolve("replicas")).isEmptyDirectory();
        decant("node remove --yes --wait " + node(1)).exits(ExitCode.OK);
        refused("node drain " + node(1), "node-removed");
        cluster.kill(node(1));
        await(this::allVote);
    }

    private void aPlannedStopWaitsForANeighbour() throws Exception {
        cluster.kill(node(2));
        CompletableFuture<Void> stopped = CompletableFuture.runAsync(() -> cluster.terminate(node(3)));
        while (!Files.readString(cluster.log(node(3))).contains("stop-delayed")) {
            assertThat(stopped).isNotDone();
            Thread.sleep(100);
        }
        cluster.kill(node(3));
        stopped.join();
    }

    private void twoDeadNodesOfTheCatalogAreGivenUp() throws InterruptedException {
        String config = dir.resolve("conf/us-east-mover-1/config.json").toString();
        assertThat(Run.of("node", "give-up", "--config", config, "--dry-run")
                        .exits(ExitCode.OK)
                        .out()
                        .lines())
                .containsExactly(node(2), node(3));
        assertThat(Run.of("node", "give-up", "--config", config, "--yes")
                        .exits(ExitCode.FAILED)
                        .err())
                .contains("nowhere to go");

        cluster.startNode(SITE, "hot", Optional.empty());
        cluster.startNode(SITE, "hot", Optional.empty());
        // A spare counts only once it has found its cluster.
        await(() -> Run.of("node", "give-up", "--config", config, "--yes").out().contains("given up"));

        cluster.awaitReady("us-east-server-1");
        await(this::allVote);
        await(() -> client.nodes().execute().stream()
                .map(StorageNode::name)
                .toList()
                .equals(List.of(node(4), node(5), node(6))));
        assertThat(decant("doc get t k").exits(ExitCode.OK).out()).contains("{}");
    }

    private boolean allVote() {
        return client.machines().groups().pageSize(4).stream()
                .allMatch(group -> group.replicas().stream()
                        .map(Machines.Replica::state)
                        .toList()
                        .equals(List.of("voting", "voting", "voting")));
    }

    private StorageNode shown(int number) {
        return client.nodes().execute().stream()
                .filter(it -> it.name().equals(node(number)))
                .findFirst()
                .orElseThrow();
    }

    private void refused(String command, String code) {
        assertThat(decant(command + " --json")
                        .exits(ExitCode.REFUSED)
                        .json()
                        .at("/error/code")
                        .asText())
                .isEqualTo(code);
    }

    private Run decant(String command) {
        return Run.of((command + " --dir " + dir).split(" "));
    }

    private static String node(int number) {
        return "us-east-hot-" + number;
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(300);
        }
    }
}
