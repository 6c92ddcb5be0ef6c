package dev.decant.node.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.decant.bulk.BulkNode.ShardKeys;
import dev.decant.bulk.BulkNode.Stamp;
import dev.decant.node.StorageEngine;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Version;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What a push concludes from the answers of two replicas, about a shard with row 1 and one with rows 2, 3 and 4. */
class RemoteReplicasTest {
    private static final Duration SHORT = Duration.ofMillis(50);
    private static final List<HeldVersions> SHARDS = List.of(held(0, 1L), held(1, 2L, 3L, 4L));

    private final List<List<Long>> questions = new ArrayList<>();

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        StorageEngine.start(dir);
    }

    /** The first replica shows row 3, and loses its disk. It has caught up before the second gets the row, and shows it. */
    @Test
    void aRowThatTwoReplicasShowedFarApartIsNotTakenToBeOnBoth() {
        List<SortedSet<Long>> lacking = lacking(SHORT, SHORT.multipliedBy(2), number -> switch (number) {
            case 0, 1 -> Set.of(1L, 2L);
            case 2 -> Set.of(3L);
            default -> Set.of();
        });

        assertThat(lacking.get(0)).containsExactly(1L);
        assertThat(lacking.get(1)).containsExactly(2L, 3L);
        assertThat(questions.subList(2, questions.size())).containsExactly(List.of(3L, 4L), List.of(3L, 4L));
    }

    @Test
    void slowReplicasThatHaveEveryRowAreSentNone() {
        assertThat(lacking(SHORT, SHORT.multipliedBy(2), number -> Set.of())).allMatch(Set::isEmpty);
        assertThat(questions).hasSize(4);
    }

    @Test
    void slowReplicasThatLackEveryRowAreAskedOnce() {
        lacking(SHORT, SHORT.multipliedBy(2), number -> Set.of(1L, 2L, 3L, 4L));
        assertThat(questions).hasSize(2);
    }

    @Test
    void replicasThatAnswerInTimeAreAskedOnce() {
        lacking(Duration.ofMinutes(1), Duration.ZERO, number -> Set.of(3L));
        assertThat(questions).hasSize(2);
    }

    /** @param lackedAt by the number of a question, the rows that its replica lacks */
    private List<SortedSet<Long>> lacking(Duration timeout, Duration delay, IntFunction<Set<Long>> lackedAt) {
        DatabaseDescriptor.setWriteRpcTimeout(timeout.toMillis());
        DatabaseDescriptor.setReadRpcTimeout(timeout.toMillis());
        List<InetAddressAndPort> replicas = Stream.of(7001, 7002)
                .map(port -> InetAddressAndPort.getByAddressOverrideDefaults(InetAddress.getLoopbackAddress(), port))
                .toList();
        return new RemoteReplicas("west", replicas, 2)
                .lacking(SHARDS, (replica, shards) -> {
                    Set<Long> lacked = lackedAt.apply(questions.size());
                    List<List<Long>> asked =
                            shards.stream().map(held -> held.keys().hashes()).toList();
                    questions.add(asked.stream().flatMap(List::stream).toList());
                    Uninterruptibles.sleepUninterruptibly(delay);
                    return CompletableFuture.completedFuture(Optional.of(asked.stream()
                            .map(hashes ->
                                    hashes.stream().filter(lacked::contains).toList())
                            .toList()));
                })
                .join();
    }

    private static HeldVersions held(int shard, Long... hashes) {
        List<Stamp> stamps = Stream.of(hashes)
                .map(hash -> new Stamp(new Key(hash, "k" + hash), new Version(1, 1), 0))
                .toList();
        return new HeldVersions(new ShardKeys("0".repeat(32), shard, List.of(hashes)), stamps, 1, 1);
    }
}
