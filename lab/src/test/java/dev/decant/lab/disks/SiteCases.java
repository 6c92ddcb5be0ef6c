package dev.decant.lab.disks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.client.DecantClient;
import dev.decant.client.DecantException;
import dev.decant.client.Move;
import dev.decant.client.MoveRequest;
import dev.decant.client.Op;
import dev.decant.client.Table;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.DirectStore;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** For cases in which the three nodes of one of two sites die and return. They share a cluster, and each has a table of its own. */
@Timeout(600)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SiteCases {
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    LocalCluster cluster;
    DirectStore store;
    ClusterProcess a;
    ClusterProcess b;
    ClusterProcess c;
    Sample table;

    private final Random random = new Random(1);
    private int tables;

    @BeforeAll
    void startTheCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        cluster = LocalCluster.up(
                dir,
                new ClusterShape()
                        .frugal(true)
                        .sites(2)
                        .nodes(3)
                        .sharedRing(true)
                        .servers(1)
                        .movers(1)
                        .nodeHeapMiB(256));
        List<ClusterProcess> nodes =
                cluster.processes(Role.STORAGE, cluster.sites().get(0));
        a = nodes.get(0);
        b = nodes.get(1);
        c = nodes.get(2);
        store = new DirectStore(cluster, a.site());
    }

    @AfterAll
    void stopTheCluster() {
        store.close();
        cluster.close();
    }

    @BeforeEach
    void createTheTable() {
        table = new Sample("hot");
    }

    @AfterEach
    void awaitTheSite() {
        cluster.heal();
        // A case that failed halfway must not take the next ones with it.
        Stream.of(a, b, c).forEach(node -> {
            if (cluster.isRunning(node.name())) {
                cluster.resume(node.name());
            } else {
                start(node);
            }
        });
        awaitReady(a, b, c);
    }

    /** A table that begins with one shard, and what has been acknowledged of it. */
    final class Sample {
        final String name = "t" + ++tables;
        private final Map<String, String> documents = new LinkedHashMap<>();
        private final Map<Shard, List<Holder>> holders = new TreeMap<>();

        Sample(String placement) {
            answerOf(() -> client(0).tables().create(name, placement, 1).execute());
            String storage = awaitPresent(
                            "its copy",
                            () -> tried(() -> client(1).tables().get(name).execute())
                                    .map(Table::primary))
                    .id();
            write(1);
            watch(storage);
            awaitEverywhere();
        }

        /** From now on its replicas are those of this copy, which the first node has. */
        void watch(String storage) {
            holders.clear();
            await("all of its shards", () -> {
                answerOf(() -> store.shardsOn(a)).stream()
                        .filter(it -> it.storage().equals(storage))
                        .forEach(shard -> holders.put(shard, answerOf(() -> store.holdersOf(shard.group()))));
                return HashRange.union(
                                holders.keySet().stream().map(Shard::range).toList())
                        .equals(List.of(HashRange.ALL));
            });
        }

        Move startMove(MoveRequest request) {
            return answerOf(() -> client(0).moves().start(name, request, name).execute());
        }

        /** Puts that many documents, of which the first are new versions of those before, and waits until the other site has them. */
        void write(int count) {
            List<Op> puts = new ArrayList<>();
            for (int i = 0; i < count; i++) {
                byte[] noise = new byte[3000];
                random.nextBytes(noise);
                documents.put("k" + i, "{\"x\":\"" + Base64.getEncoder().encodeToString(noise) + "\"}");
                puts.add(Op.put(name, "k" + i, documents.get("k" + i)));
            }
            for (List<Op> some : inBatches(puts)) {
                await(
                        "a write",
                        () -> answerOf(() -> client(0).batch(some).execute()).stream()
                                .allMatch(Op.Result::succeeded));
            }
            await("the other site", () -> read(1).equals(Optional.of(List.copyOf(documents.values()))));
        }

        /** Gives each of the three nodes 100 documents. */
        void writeEverywhere() {
            write(100);
            awaitEverywhere();
        }

        void awaitEverywhere() {
            await("all three replicas", () -> {
                List<Row> rows = firstRowsOn(a);
                return rows.size() == documents.size() && rows.equals(firstRowsOn(b)) && rows.equals(firstRowsOn(c));
            });
        }

        /** Nothing if any read fails. A document that is not found is an empty text. */
        Optional<List<String>> read(int site) {
            List<Op> gets =
                    documents.keySet().stream().map(key -> Op.get(name, key)).toList();
            return tried(() -> inBatches(gets).stream()
                            .flatMap(some -> client(site).batch(some).execute().stream())
                            .toList())
                    .filter(all -> all.stream().allMatch(it -> it.status() < 500))
                    .map(all -> all.stream()
                            .map(it -> it.succeeded() ? it.json() : "")
                            .toList());
        }

        /** From the very first answer on. */
        void assertIsRead() {
            assertThat(awaitPresent("a read", () -> read(0)).equals(List.copyOf(documents.values())))
                    .as("every document is read as it was last written")
                    .isTrue();
        }

        /** Each replica may refuse for a while, but its first answer counts. */
        void assertIsOn(ClusterProcess... nodes) {
            List.of(nodes).forEach(node -> assertAreAll(node, firstRowsOn(node)));
        }

        /** Waits until the replica has opened its folder or given it up. It must then have every row, or be catching up. */
        void assertIsOnOrRefused(ClusterProcess node) {
            await(node.name() + " to judge its disk", () -> {
                try {
                    assertAreAll(node, rowsOn(node));
                    return true;
                } catch (RuntimeException e) {
                    return refusal(e).contains("catching up");
                }
            });
        }

        private void assertAreAll(ClusterProcess node, List<Row> found) {
            assertThat(found.stream()
                            .map(it -> UTF_8.decode(it.document()).toString())
                            .sorted()
                            .toList()
                            .equals(documents.values().stream().sorted().toList()))
                    .as(
                            "%s has each of %d documents as it was last written, among its %d rows",
                            node.name(), documents.size(), found.size())
                    .isTrue();
        }

        List<Row> rowsOn(ClusterProcess node) {
            return holders.keySet().stream()
                    .flatMap(shard -> store.rowsOn(holderOn(node, shard), shard).stream())
                    .toList();
        }

        List<Row> firstRowsOn(ClusterProcess node) {
            return answerOf(() -> rowsOn(node));
        }

        int logsKnownTo(ClusterProcess node) {
            return answerOf(() -> store.vectorOf(holderOn(node))).logs().size();
        }

        Path folderOn(ClusterProcess node) {
            return Path.of(node.dataDir(), "replicas", holderOn(node).id().toString());
        }

        /** Those of its replica's files whose names match. There must be some. */
        List<Path> filesOn(ClusterProcess node, String names) {
            List<Path> files = new DataFolderFaults(folderOn(node)).files(names);
            assertThat(files).as(names).isNotEmpty();
            return files;
        }

        String group() {
            return Group.nameOf(shard().group());
        }

        /** Its first. */
        Shard shard() {
            return holders.keySet().iterator().next();
        }

        Holder holderOn(ClusterProcess node) {
            return holderOn(node, shard());
        }

        private Holder holderOn(ClusterProcess node, Shard shard) {
            return holders.getOrDefault(shard, List.of()).stream()
                    .filter(it -> it.node().name().equals(node.name()))
                    .findAny()
                    .orElseThrow();
        }
    }

    private static List<List<Op>> inBatches(List<Op> ops) {
        return IntStream.iterate(0, from -> from < ops.size(), from -> from + 100)
                .mapToObj(from -> ops.subList(from, Math.min(ops.size(), from + 100)))
                .toList();
    }

    void awaitState(Move move, Move.State state) {
        await(
                "a move to be " + state,
                () -> answerOf(() -> client(0)
                                        .moves()
                                        .get(move.table(), move.id())
                                        .execute())
                                .state()
                        == state);
    }

    DecantClient client(int site) {
        return cluster.client(cluster.sites().get(site));
    }

    void kill(ClusterProcess... nodes) {
        List.of(nodes).forEach(node -> cluster.kill(node.name()));
    }

    void start(ClusterProcess... nodes) {
        List.of(nodes).forEach(node -> cluster.start(node.name()));
    }

    void reboot(ClusterProcess... nodes) {
        List.of(nodes).forEach(node -> cluster.loseMemory(node.name()));
    }

    void pause(ClusterProcess... nodes) {
        List.of(nodes).forEach(node -> cluster.pause(node.name()));
    }

    void resume(ClusterProcess... nodes) {
        List.of(nodes).forEach(node -> cluster.resume(node.name()));
    }

    void awaitReady(ClusterProcess... nodes) {
        List.of(nodes).forEach(node -> cluster.awaitReady(node.name()));
    }

    /** An opening moves the rows of the write-ahead log into files, and begins with an empty cache. */
    void restart(ClusterProcess node) {
        kill(node);
        start(node);
        awaitReady(node);
    }

    /** It keeps its note, so it needs no catalog to know what it should hold. */
    void loseReplicasAndStart(ClusterProcess node) {
        kill(node);
        DataFolderFaults.delete(Path.of(node.dataDir(), "replicas"));
        start(node);
    }

    /** Nobody can give it a row until it has answered or refused. Then it must come back by itself, with all of them. */
    void startAlone(ClusterProcess node) {
        ClusterProcess[] others =
                List.of(a, b, c).stream().filter(it -> !it.equals(node)).toArray(ClusterProcess[]::new);
        cluster.cut(node.site());
        pause(others);
        start(node);
        table.assertIsOnOrRefused(node);
        resume(others);
        cluster.heal();
        table.assertIsOn(node);
        awaitReady(node);
    }

    /** What a snapshot of the running node's volume would hold. */
    Path snapshot(ClusterProcess node) {
        pause(node);
        Path copy = new DataFolderFaults(node).snapshot();
        resume(node);
        return copy;
    }

    ProcessLogs logOf(ClusterProcess node) {
        return new ProcessLogs(cluster, List.of(node));
    }

    static void await(String what, BooleanSupplier condition) {
        assertThat(RetryingCalls.await(PATIENCE, condition))
                .as("waited for " + what)
                .isTrue();
    }

    static <T> T answerOf(Supplier<T> call) {
        return awaitPresent("an answer", () -> tried(call));
    }

    private static <T> T awaitPresent(String what, Supplier<Optional<T>> attempt) {
        List<T> found = new ArrayList<>();
        await(what, () -> attempt.get().map(found::add).isPresent());
        return found.get(0);
    }

    static <T> Optional<T> tried(Supplier<T> call) {
        try {
            return Optional.of(call.get());
        } catch (RuntimeException e) {
            refusal(e);
            return Optional.empty();
        }
    }

    /** Any other failure is thrown on. */
    private static String refusal(RuntimeException failure) {
        Throwable cause = Async.cause(failure);
        if (cause instanceof Unavailable || cause instanceof DecantException) {
            return String.valueOf(cause.getMessage());
        }
        throw failure;
    }
}
