package dev.decant.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.lab.load.SiteConnections;
import dev.decant.lab.load.Stats;
import dev.decant.lab.load.TargetServers;
import dev.decant.lab.load.Traffic;
import dev.decant.store.format.Group;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The main job , over TLS in three sites, with every answer checked. */
class MainJobIT {
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final int DOCUMENTS = 12_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    private LocalCluster cluster;
    private Load load;

    @Test
    void aTableMovesThroughACancelARollbackAndFailingNodes() {
        ClusterShape shape = new ClusterShape()
                .sites(3)
                .nodes(3)
                .racks(3)
                .sharedRing(true)
                .servers(1)
                .movers(1)
                .secure(true)
                .nodeHeapMiB(256)
                .frugal(true);
        try (LocalCluster started = LocalCluster.up(dir.resolve("cluster"), shape);
                Load clients = new Load(
                        TargetServers.read(started.dir().resolve("cluster.json")),
                        List.of(new Table("reviews", "hot", 4, DOCUMENTS)),
                        dir.resolve("history.bin"))) {
            cluster = started;
            load = clients;
            ProcessLogs logs = new ProcessLogs(cluster);
            load.createTables();
            load.preload();
            try (Traffic traffic = load.start(RequestMix.SEARCHING, 60)) {
                cancelAfterAKill();
                rollBackAfterARebootAndALostDisk();
                Stats served = traffic.sample();
                assertThat(served.requests() - served.failed()).isGreaterThan(served.requests() / 2);
            }
            load.settle(PATIENCE);
            assertThat(load.check().examples()).isEmpty();
            assertThat(logs.events("invariant-broken")).isEmpty();
            assertThat(cluster.processes()).allMatch(it -> cluster.isRunning(it.name()));
            await(
                    "every node to show as up",
                    () -> cluster.client("us-east").nodes().execute().stream()
                                    .filter(it -> it.state().equals("up"))
                                    .count()
                            == 9);
        }
    }

    private void cancelAfterAKill() {
        Move move = startHeld(8);
        fail("us-east-hot-1", name -> {});
        awaitState(move, "consistent");
        Move cancel = order(() -> load.moves(0).order(site(), move, "cancel"));
        awaitState(cancel, "purged");
        assertThat(cancel.to()).isEqualTo(move.from());
    }

    private void rollBackAfterARebootAndALostDisk() {
        Move move = startHeld(2);
        fail("us-west-hot-2", cluster::loseMemory);
        promote(move);
        fail("eu-west-hot-3", cluster::emptyDisk);
        List<String> groups = groupsOf(move.to());
        long stored = fileBytesOf(groups);
        assertThat(stored).isGreaterThan(DOCUMENTS * 100L);

        Move rollback = order(() -> load.moves(0).order(site(), move, "cancel"));
        awaitState(rollback, "promoted");
        assertThat(rollback.to()).isEqualTo(move.from());
        await(
                "the old copy to expire",
                () -> load.moves(0).order(site(), rollback, "expire").isPresent());
        awaitState(rollback, "purged");
        await("the purge to give the space back", () -> fileBytesOf(groups) < stored / 2);
    }

    private void fail(String node, Consumer<String> whileDead) {
        cluster.kill(node);
        whileDead.accept(node);
        cluster.start(node);
        cluster.awaitReady(node);
    }

    private Move startHeld(int shards) {
        return order(() -> load.moves(0).start(site(), "cold", shards, Optional.empty(), true));
    }

    private void promote(Move move) {
        awaitState(move, "consistent");
        await("a promotion", () -> load.moves(0).order(site(), move, "promote").isPresent());
        awaitState(move, "promoted");
    }

    /** An order whose answer was lost shows as the table's latest move, and must not be given twice. */
    private Move order(Supplier<Optional<Move>> call) {
        String before = latest().id();
        await("an order", () -> !latest().id().equals(before) || call.get().isPresent());
        await("the order to show", () -> !latest().id().equals(before));
        return latest();
    }

    private Move latest() {
        List<Move> shown = new ArrayList<>();
        await("the table", () -> load.moves(0).latest(site()).map(shown::add).isPresent());
        return shown.get(0);
    }

    private void awaitState(Move move, String state) {
        await(
                "a move to be " + state,
                () -> load.moves(0)
                        .status(site(), move)
                        .filter(it -> it.reached(state))
                        .isPresent());
    }

    private List<String> groupsOf(String storage) {
        try (DirectStore store = new DirectStore(cluster, "us-east")) {
            return store.unpurgedShards().stream()
                    .map(DirectStore.Unpurged::shard)
                    .distinct()
                    .filter(it -> it.storage().equals(storage))
                    .map(it -> Group.nameOf(it.group()))
                    .toList();
        }
    }

    private long fileBytesOf(List<String> groups) {
        return cluster.processes(Role.STORAGE).stream()
                .flatMap(node -> new DataFolderFaults(node)
                        .files("replicas/(" + String.join("|", groups) + ")-.*\\.sst").stream())
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    private SiteConnections site() {
        return load.clients().get(0).site();
    }

    private void await(String what, BooleanSupplier condition) {
        assertThat(RetryingCalls.await(PATIENCE, condition))
                .as("waited for %s; the logs are in %s", what, dir)
                .isTrue();
    }
}
