package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.client.Background;
import dev.decant.client.DecantClient;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.faults.DataFolderFaults;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What the console says of real trouble, on a cluster of its own. */
class ConsoleFaultsIT {
    @AutoClose
    private static Browser browser;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        browser = new Browser();
        cluster = LocalCluster.up(
                dir,
                new ClusterShape()
                        .frugal(true)
                        .sites(2)
                        .nodes(3)
                        .sharedRing(true)
                        .servers(1)
                        .movers(1)
                        .delay(Duration.ofMillis(20)));
        browser.open(
                cluster.processes(ClusterProcess.Role.SERVER, "us-east").get(0).url());
        browser.type("input[name=token]", cluster.token() + "\n");
    }

    @BeforeEach
    void awaitCalm() {
        browser.click("Overview");
        browser.sees("Placements");
        await().atMost(Duration.ofMinutes(2)).until(() -> browser.count(".notices p") == 0);
    }

    @AfterEach
    void noScriptHasFailed() {
        assertThat(browser.errors()).isEmpty();
    }

    /** No table is done before the rate is lifted, so all that shows is the progress of copies. */
    @Test
    void aThrottledBatchShowsItsProgressAndHasNoEtaInACut() throws IOException {
        DecantClient client = cluster.client("us-east");
        List<String> tables = List.of("a", "b", "c");
        String document = "{\"text\":\"" + "x".repeat(100_000) + "\"}";
        for (String table : tables) {
            client.tables().create(table, "hot", 1).execute();
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> client.tables().get(table).execute().primary() != null);
            IntStream.range(0, 80)
                    .forEach(n -> client.documents(table).put("k" + n, document).execute());
        }
        client.background()
                .set(new Background.Wanted(null, 200_000L, null, null))
                .execute();
        client.batches()
                .apply("batch slow\n" + String.join(" placement=cold\n", tables) + " placement=cold")
                .execute();

        await().atMost(Duration.ofMinutes(2))
                .until(() ->
                        browser.text().matches("(?s).*0\\s*promoted.*\\([1-9][0-9]?% of the work\\)\\s*ETA [0-9].*"));
        browser.photograph("throttled");
        cluster.cut("us-west");
        try {
            browser.sees("It may be cut off", "ETA unknown");
            browser.click("Nodes");
            browser.sees("unreachable");
            assertThat(browser.text()).doesNotContain("is down", "lost a quorum");
        } finally {
            cluster.heal();
            client.background()
                    .set(new Background.Wanted(null, null, null, null))
                    .execute();
        }
    }

    @Test
    void anOutageIsNoCutAndNeitherIsADeadMover() {
        whileDead(nodesOf("us-west").subList(0, 2), () -> {
            browser.sees("in us-west has lost a quorum, and fails requests", "old news");
            assertThat(browser.text()).doesNotContain("cut off");
        });
        whileDead(
                cluster.processes(ClusterProcess.Role.MOVER, "us-west"),
                () -> browser.sees("its movers are down or stuck"));
        whileDead(
                cluster.processes(ClusterProcess.Role.MOVER, "us-east"),
                () -> browser.sees("No mover of us-east is ready"));
    }

    @Test
    void withoutItsOwnQuorumItShowsTheNodes() {
        List<ClusterProcess> dead = nodesOf("us-east").subList(0, 2);
        whileDead(
                dead,
                () -> browser.sees(
                        "only the nodes can be shown",
                        dead.get(0).name() + ", " + dead.get(1).name()));
    }

    @Test
    void aFullDiskShows(@TempDir Path scratch) throws IOException {
        assumeTrue(DataFolderFaults.canMount(scratch.resolve("probe")), "it needs the right to mount");
        ClusterProcess node = nodesOf("us-west").get(2);
        DataFolderFaults disk = new DataFolderFaults(node);
        whileDead(List.of(node), disk::mount);
        try {
            disk.resize(200);
            disk.fill();
            browser.sees(node.name() + " is full", "1 full");
            browser.photograph("full");
        } finally {
            disk.makeRoom();
            whileDead(List.of(node), () -> {
                Path files = disk.snapshot();
                DataFolderFaults.unmount(disk.path());
                disk.putBack(files);
            });
        }
    }

    private static List<ClusterProcess> nodesOf(String site) {
        return cluster.processes(ClusterProcess.Role.STORAGE, site);
    }

    private static void whileDead(List<ClusterProcess> processes, Runnable meanwhile) {
        processes.forEach(it -> cluster.kill(it.name()));
        try {
            meanwhile.run();
        } finally {
            processes.forEach(it -> cluster.start(it.name()));
            processes.forEach(it -> cluster.awaitReady(it.name()));
        }
    }
}
