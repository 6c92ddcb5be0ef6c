package dev.decant.store.replica;

import static dev.decant.store.replica.TestGroup.SHARD;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.TestGroup.Node;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small changes meet 60 MB of old rows: the largest that lie with their keys, and the largest of all. */
class LoadedRowsTest {
    private static final int ALL_BYTES = 60 << 20;
    private static final int WITH_KEY = 16_000;
    private static final int LARGEST = 5 << 20;

    private final TestGroup group = new TestGroup(1, 2, 1, StoreLimits.STANDARD);
    private final TestLoop loop = group.loop;
    private final Node node = group.node(0);

    private List<Row> stored(int bytes) {
        List<Row> rows = group.rows("k", ALL_BYTES / bytes, bytes);
        loop.await(node.run().load(List.of(new LocalReplica.Piece(SHARD, rows)), Optional.empty()));
        node.disk.mostRowBytesReadForASync = 0;
        return rows;
    }

    private List<Row> deletionsOf(int bytes) {
        return stored(bytes).stream()
                .map(it -> Row.deletion(it.key(), new Version(1 << 30, 1)))
                .toList();
    }

    private void awaitStored(List<Row> rows, CompletableFuture<?> written) {
        loop.await(written);
        assertThat(rows).allMatch(it -> node.has(SHARD, it));
    }

    @AfterEach
    void noSyncWaitedWithMostOfThem() {
        assertThat(node.disk.mostRowBytesReadForASync).isBetween(1L, ALL_BYTES / 4L);
        assertThat(group.bugs).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {WITH_KEY, LARGEST})
    void aStreamsPage(int bytes) {
        List<Row> deletions = deletionsOf(bytes);
        loop.await(group.write("site1", deletions));
        awaitStored(deletions, node.run().cover(group.node(1).run().vector(), ofSeconds(30)));
    }

    @ParameterizedTest
    @ValueSource(ints = {WITH_KEY, LARGEST})
    void aClientsBatch(int bytes) {
        List<Row> deletions = deletionsOf(bytes);
        awaitStored(deletions, group.write("site0", deletions));
    }

    @ParameterizedTest
    @ValueSource(ints = {1 << 20, LARGEST})
    void manyClientsAtOnce(int bytes) {
        List<Row> deletions = deletionsOf(bytes);
        node.disk.syncTakes = ofMillis(10);
        awaitStored(deletions, Async.map(deletions, it -> group.write("site0", List.of(it))));
    }

    @ParameterizedTest
    @ValueSource(ints = {WITH_KEY, LARGEST})
    void aCarry(int bytes) {
        List<Row> deletions = deletionsOf(bytes);
        awaitStored(deletions, node.run().write(SHARD, deletions, false));
    }

    @ParameterizedTest
    @ValueSource(ints = {WITH_KEY, LARGEST})
    void aFill(int bytes) {
        List<Row> deletions = deletionsOf(bytes);
        awaitStored(deletions, node.run().load(List.of(new LocalReplica.Piece(SHARD, deletions)), Optional.empty()));
    }

    @ParameterizedTest
    @ValueSource(ints = {WITH_KEY, LARGEST})
    void aSweep(int bytes) {
        List<Row> rows = stored(bytes);
        loop.await(node.run().forget(SHARD, rows.stream().map(Row::head).toList()));
        assertThat(rows).noneMatch(it -> node.has(SHARD, it));
    }
}
