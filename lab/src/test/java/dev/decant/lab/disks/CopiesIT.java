package dev.decant.lab.disks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.client.Move;
import dev.decant.client.MoveRequest;
import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What fills, purges and logs do to each replica by itself. */
class CopiesIT extends SiteCases {
    private static final int LARGE = 2_000;
    private static final long LARGE_BYTES = LARGE * 3_000L;

    private String coldGroups;

    @BeforeAll
    void findTheGroups() {
        coldGroups = String.join(
                "|",
                answerOf(() -> store.groupsOf("cold@hot")).stream()
                        .map(Group::nameOf)
                        .toList());
        assertThat(coldGroups).isNotEmpty();
    }

    @Test
    void aLargeTableIsSplitOntoEveryReplicaAndItsSpaceComesBackAfterAPurge() {
        table.write(LARGE);
        long before = fileBytes();

        Move move = copy(64);
        table.assertIsOn(a, b, c);
        assertThat(fileBytes() - before).isGreaterThan(2 * LARGE_BYTES);

        cancel(move);
        await("the space", () -> fileBytes() - before < 1 << 20);
        table.assertIsRead();
    }

    /** One table goes through the write-ahead log, and one in files. */
    @ParameterizedTest
    @ValueSource(ints = {20, LARGE})
    void aPausedNodeStallsNothingAndGetsItsRowsOnceItWakes(int count) {
        table.write(count);
        pause(b);

        copy(8);
        resume(b);

        table.assertIsOn(a, b, c);
    }

    /** It would join if it doubted its disk, and so mend a loss from the others. */
    @Test
    void aNodeThatIsKilledWhileItTakesOrDeletesFilesLosesNoRowAndBringsNoneBack() {
        Sample neighbour = new Sample("cold");
        neighbour.write(LARGE / 4);
        table.write(LARGE);
        ProcessLogs logs = logOf(a);

        long before = fileBytesOn(a);
        Move move = order(64);
        killOnce("a file to come", () -> fileBytesOn(a) != before);
        awaitCopy(move);
        table.assertIsOn(a);
        List<Shard> copied = answerOf(() -> store.shardsOn(a));
        restart(a);
        long filled = fileBytesOn(a);
        Move cancel =
                answerOf(() -> client(0).moves().cancel(table.name, move.id()).execute());
        killOnce("a file to go", () -> fileBytesOn(a) < filled);
        awaitState(cancel, Move.State.PURGED);

        assertThat(copied).anyMatch(it -> it.storage().equals(move.to().id()));
        await(
                "the purge",
                () -> answerOf(() -> store.shardsOn(a)).stream()
                        .noneMatch(it -> it.storage().equals(move.to().id())));
        await("the space", () -> fileBytesOn(a) < filled - LARGE_BYTES / 2);
        table.watch(move.from().id());
        table.assertIsOn(a);
        neighbour.assertIsOn(a);
        assertThat(logs.events("replica-joined")).isEmpty();
        assertThat(logs.events("replica-set-aside")).isEmpty();
    }

    /** Only its log can tell the others of these rows. */
    @Test
    void whatAReplicaHasShownIsInItsLogAmidWritesAndKills() {
        Holder only = table.holderOn(a);
        Shard shard = table.shard();
        AtomicBoolean isOver = new AtomicBoolean();
        AtomicLong count = new AtomicLong();
        Set<Row> shown = ConcurrentHashMap.newKeySet();
        Runnable writer = () -> {
            while (!isOver.get()) {
                Row row = Row.document(Key.of("only-" + count.incrementAndGet()), new Version(1, 1), new byte[100]);
                answerOf(() -> store.writeOnlyTo(only, shard, row));
                shown.add(row);
            }
        };
        List<CompletableFuture<Void>> writers = IntStream.range(0, 4)
                .mapToObj(i -> CompletableFuture.runAsync(writer, task -> new Thread(task).start()))
                .toList();
        try {
            for (int round = 0; round < 4; round++) {
                int before = shown.size();
                await("writes", () -> shown.size() > before + 100);
                shown.addAll(table.firstRowsOn(a));
                kill(a);
                start(a);
            }
        } finally {
            isOver.set(true);
            writers.forEach(CompletableFuture::join);
        }

        Set<Row> held = new HashSet<>(table.firstRowsOn(a));
        assertThat(held.containsAll(shown))
                .as("it has all that it showed or acknowledged")
                .isTrue();
        Stream.of(b, c)
                .forEach(node -> await(
                        "its rows on " + node.name(), () -> new HashSet<>(table.firstRowsOn(node)).containsAll(held)));
    }

    private void killOnce(String what, BooleanSupplier happens) {
        await(what, happens);
        restart(a);
    }

    private Move copy(int shards) {
        Move move = order(shards);
        awaitCopy(move);
        return move;
    }

    private Move order(int shards) {
        return table.startMove(
                MoveRequest.to("cold", shards).retaining(Duration.ZERO).held());
    }

    private void awaitCopy(Move move) {
        awaitState(move, Move.State.CONSISTENT);
        table.watch(move.to().id());
    }

    private void cancel(Move move) {
        awaitState(
                answerOf(() -> client(0).moves().cancel(table.name, move.id()).execute()), Move.State.PURGED);
    }

    private long fileBytes() {
        return Stream.of(a, b, c).mapToLong(this::fileBytesOn).sum();
    }

    /** Of the groups of {@code cold}. */
    private long fileBytesOn(ClusterProcess node) {
        return new DataFolderFaults(node)
                .files("replicas/(" + coldGroups + ")-.*\\.(sst|staged)").stream()
                        .mapToLong(file -> file.toFile().length())
                        .sum();
    }
}
