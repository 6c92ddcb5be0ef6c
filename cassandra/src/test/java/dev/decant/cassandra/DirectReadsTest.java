package dev.decant.cassandra;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.bulk.BulkNode.LocalRow;
import dev.decant.bulk.BulkNode.RowRef;
import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.cassandra.RequestHedgerTest.ManualLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DirectReadsTest {
    private static final RpcAddress A = new RpcAddress("a", 1);
    private static final RpcAddress B = new RpcAddress("b", 1);
    private static final RpcAddress C = new RpcAddress("c", 1);
    private static final List<RpcAddress> NODES = List.of(A, B, C);

    /** Its hash makes A and B the first to be asked. */
    private static final Key KEY = new Key(0, "key");

    private static final RowRef REF = new RowRef(new StorageRef("ks", new Storage("0".repeat(32), "hot", 1)), KEY, 2);

    private final ManualLoop loop = new ManualLoop();
    private final DirectReads reads = new DirectReads(loop, this::call);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<RpcAddress, Long> versions = new HashMap<>(Map.of(A, 1L, B, 1L, C, 1L));
    private final Set<RpcAddress> paused = new HashSet<>();
    private final Set<RpcAddress> dead = new HashSet<>();
    private final Set<RpcAddress> withholding = new HashSet<>();
    private final List<RpcAddress> calls = new ArrayList<>();
    private int longestMicros = 500;
    private int coordinated;
    private int toldBytes;

    @Test
    void twoReplicasThatAgreeAreEnoughAndReadsShareTheirCalls() {
        var results = IntStream.range(0, 10).mapToObj(i -> read()).toList();
        loop.runFor(Duration.ofSeconds(2));
        assertThat(results).allSatisfy(result -> assertThat(result).isCompletedWithValue(Optional.of(row(1))));
        assertThat(calls).containsExactly(A, B);
        assertThat(coordinated).isZero();
    }

    @Test
    void aReadThatOnlyWaitsItsTurnAsksNoSpareReplica() {
        var results = IntStream.range(0, 16_000).mapToObj(i -> read()).toList();
        loop.runFor(Duration.ofMillis(500));
        assertThat(results).allMatch(CompletableFuture::isDone);
        assertThat(calls).hasSize(2000);
    }

    @Test
    void theThirdReplicaDecidesADifference() {
        versions.put(A, 2L);
        assertThat(readWithin(2)).isCompletedWithValue(Optional.of(row(1)));
        versions.put(C, 2L);
        assertThat(readWithin(2)).isCompletedWithValue(Optional.of(row(2)));
        assertThat(coordinated).isZero();
    }

    @Test
    void aDifferenceThatNoThirdDecidesIsLeftToCassandra() {
        versions.putAll(Map.of(A, 2L, B, 3L));
        readWithin(2);
        assertThat(coordinated).isOne();

        paused.add(C);
        readWithin(11);
        assertThat(coordinated).isEqualTo(2);
        readWithin(1);
        assertThat(coordinated).isEqualTo(3);
    }

    @Test
    void replicasThatAreAllLateAreAskedForNoSpareReads() {
        paused.addAll(NODES);
        readWithin(11);
        IntStream.range(0, 16).forEach(i -> read());
        loop.runFor(Duration.ofMillis(500));
        assertThat(calls).hasSize(3 + 2);
    }

    @Test
    void rowsThatAreWithheldDoNotAgreeButTellTheirSize() {
        withholding.addAll(NODES);
        assertThat(readWithin(2)).isCompletedWithValue(Optional.of(row(1)));
        assertThat(coordinated).isOne();
        assertThat(toldBytes).isEqualTo(1 << 20);
    }

    @Test
    void aPausedReplicaDelaysOnlyTheReadsThatItHasSwallowed() {
        paused.add(A);
        assertThat(readWithin(11)).isCompleted();
        assertThat(readWithin(1)).isCompleted();
        assertThat(calls).containsOnlyOnce(A);
        assertThat(coordinated).isZero();
    }

    @Test
    void aDeadReplicaIsTriedAgainOnlyAfterAWhile() {
        dead.add(A);
        assertThat(readWithin(2)).isCompleted();
        assertThat(readWithin(1001)).isCompleted();
        assertThat(calls).containsOnlyOnce(A);
        dead.clear();
        assertThat(readWithin(2)).isCompleted();
        assertThat(Collections.frequency(calls, A)).isEqualTo(2);
        assertThat(coordinated).isZero();
    }

    @Test
    void oneReplicaIsNeverEnough() {
        dead.add(A);
        paused.add(C);
        assertThat(readWithin(900)).isNotDone();
        loop.runFor(Duration.ofMillis(200));
        assertThat(coordinated).isOne();

        dead.add(B);
        readWithin(2);
        assertThat(coordinated).isEqualTo(2);
    }

    /** A says that it has the row, loses its disk, and catches up from the others. Only then does B get the row. */
    @Test
    void answersThatLieFarApartMakeNoQuorumEvenIfTheServerSleptBetweenThem() {
        Map<RpcAddress, CompletableFuture<List<LocalRow>>> answers = new HashMap<>();
        var result = new DirectReads(
                        loop, (node, keys) -> answers.computeIfAbsent(node, n -> new CompletableFuture<>()))
                .read(REF, NODES, bytes -> CompletableFuture.completedFuture(Optional.of(row(1))));
        List<LocalRow> newer = List.of(new LocalRow(2, row(2).cell(), 0));
        loop.runFor(Duration.ofMillis(1));

        requireNonNull(answers.get(A)).complete(newer);
        loop.freezeFor(Duration.ofSeconds(4));
        requireNonNull(answers.get(B)).complete(newer);

        assertThat(result).isCompletedWithValue(Optional.of(row(1)));
    }

    /** Writes reach the replicas one by one, and calls take any time up to twice the patience. */
    @Test
    void noReadReturnsLessThanAQuorumHadAtItsStartOrMoreThanOneHasAtItsEnd() {
        longestMicros = 10_000;
        List<CompletableFuture<?>> checks = new ArrayList<>();
        long written = 1;
        for (int i = 0; i < 20_000; i++) {
            if (random.nextInt(10) == 0) {
                written += random.nextInt(2);
                versions.put(NODES.get(random.nextInt(3)), written);
            }
            long floor = onQuorum();
            checks.add(read().thenAccept(
                            row -> assertThat(row.orElseThrow().micros()).isBetween(floor, onQuorum())));
            loop.runFor(Duration.ofMillis(1));
        }
        loop.runFor(Duration.ofSeconds(1));
        assertThat(checks).allSatisfy(check -> assertThat(check).isCompleted());
        assertThat(coordinated).isBetween(1, 19_000);
    }

    private CompletableFuture<Optional<Row>> readWithin(int millis) {
        var result = read();
        loop.runFor(Duration.ofMillis(millis));
        return result;
    }

    private CompletableFuture<Optional<Row>> read() {
        return reads.read(REF, NODES, bytes -> {
            toldBytes = bytes;
            coordinated++;
            return CompletableFuture.completedFuture(Optional.of(row(onQuorum())));
        });
    }

    private long onQuorum() {
        return versions.values().stream().sorted().toList().get(1);
    }

    /** The node reads at once, and its answer is slow. */
    private CompletableFuture<List<LocalRow>> call(RpcAddress node, List<RowRef> keys) {
        calls.add(node);
        Row row = row(versions.get(node));
        LocalRow local =
                withholding.contains(node) ? LocalRow.withheld(1 << 20) : new LocalRow(row.micros(), row.cell(), 0);
        CompletableFuture<List<LocalRow>> answer = new CompletableFuture<>();
        loop.after(Duration.ofNanos(1000L * random.nextInt(longestMicros)), () -> {
            if (dead.contains(node)) {
                answer.completeExceptionally(new Unavailable("dead"));
            } else if (!paused.contains(node)) {
                answer.complete(Collections.nCopies(keys.size(), local));
            }
        });
        return answer;
    }

    private static Row row(long micros) {
        return Row.deletion(KEY, new Version(micros, 0));
    }
}
