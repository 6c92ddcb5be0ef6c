package dev.decant.store.replica;

import static dev.decant.store.replica.TestGroup.SHARD;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.Shard;
import dev.decant.store.port.Disk;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.QuorumRows;
import dev.decant.store.quorum.Quorums;
import dev.decant.store.replica.TestGroup.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of replicas that differ, and go on doing so because their disks are full. */
class UnequalReplicasTest {
    private static final Storage STORAGE =
            new Storage(SHARD.storage(), "hot", 1, List.of(new Storage.Run(0, TestGroup.ID)));

    private final TestGroup group = new TestGroup(1, 1, 3, StoreLimits.STANDARD);
    private final TestLoop loop = group.loop;

    @AfterEach
    void nothingWasABug() {
        assertThat(group.bugs).isEmpty();
    }

    private void fill(int node) {
        group.node(node).disk.bytes = 150 << 20;
        group.node(node).disk.freeBytes = 24 << 20;
    }

    /** Each is new, and so avoids no replica. */
    private QuorumRows server() {
        return new QuorumRows(loop.of(() -> true), group.client("site0"), StoreLimits.STANDARD);
    }

    private List<Row> written(int count, int bytes) {
        List<Row> rows = group.rows("k", count, bytes);
        loop.await(server().write(STORAGE, rows, true));
        loop.pass(ofSeconds(1));
        return rows;
    }

    private void assertServed(List<Row> rows) {
        for (Row row : rows) {
            assertThat(loop.await(server().read(STORAGE, row.key()))).isEqualTo(Optional.of(row));
        }
        assertThat(loop.await(server().scan(STORAGE, KeySpan.ALL, 1000)).rows()).isEqualTo(rows);
    }

    @Test
    void whatWasWrittenAfterTheFirstDiskWasFullIsServedOnceAllAre() {
        fill(0);
        List<Row> rows = written(30, 10);
        fill(1);
        fill(2);
        assertServed(rows);
    }

    @Test
    void aWriteThatOnlyTheLastDiskHadRoomForFailsNoRead() {
        List<Row> rows = written(30, 10);
        fill(0);
        fill(1);
        assertThatThrownBy(() -> written(40, 10)).hasMessageContaining("full");
        assertServed(rows);
    }

    @Test
    void aFullNodeThatHasRebootedTakesWhatItLacksAndVotes() {
        fill(0);
        List<Row> rows = written(30, 10);
        Node node = group.node(0);
        node.losePower();
        node.start();
        group.awaitVotes(ofSeconds(10));
        assertThat(rows).allMatch(it -> node.has(SHARD, it));
    }

    @ParameterizedTest
    @CsvSource({"0,false", "1,false", "2,false", "0,true", "1,true", "2,true"})
    void pagesStaySmallAndMissNothingThoughAReplicaLacksAllRows(int behind, boolean descending) {
        fill(behind);
        List<Row> rows = written(30, 400_000);
        List<Row> listed = new ArrayList<>();
        for (KeySpan rest = new KeySpan(KeySpan.ALL.from(), KeySpan.ALL.to(), descending); !rest.isEmpty(); ) {
            KeyPage page = loop.await(server().scan(STORAGE, rest, 1000));
            assertThat(page.bytes()).isLessThan(3 << 20);
            listed.addAll(page.rows());
            rest = rest.beyond(page.end());
        }
        assertThat(listed).containsExactlyInAnyOrderElementsOf(rows);
    }

    @Test
    void unfilledReplicasSecondAFilledOneAndNeverEachOther() {
        Shard shard = TestGroup.shard(2);
        Storage storage = new Storage(shard.storage(), "hot", 1, STORAGE.runs());
        List<Row> rows = group.rows("k", 20, 10);
        Node filled = group.node(0);
        group.nodes.forEach(it -> it.mayCopy = false);
        loop.await(filled.run().load(List.of(new LocalReplica.Piece(shard, rows)), Optional.empty()));
        loop.await(filled.run().markFilled(shard, "t", Lineage.NONE));

        filled.isSilent = true;
        assertThatThrownBy(() -> loop.await(server().read(storage, rows.get(0).key())))
                .hasMessageContaining("not here");
        assertThatThrownBy(() -> loop.await(server().write(storage, rows, true)))
                .hasMessageContaining("not here");
        filled.isSilent = false;
        assertThat(loop.await(server().read(storage, rows.get(0).key()))).contains(rows.get(0));
        assertThat(loop.await(server().scan(storage, KeySpan.ALL, 1000)).rows()).isEqualTo(rows);
    }

    /** Large answers never arrive, so all of them are under way at once. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20_000})
    void getsOfLargeRowsTakeTurnsThoughAReplicaHasSmallerOnesOrNone(int olderBytes) {
        if (olderBytes > 0) {
            written(200, olderBytes);
        }
        fill(0);
        List<Row> rows = written(200, 300_000);
        long[] underWay = {0};
        Quorums tapped = group.client(
                "site0",
                network ->
                        (address, isFar, lane, request, timeout) -> network.call(address, isFar, lane, request, timeout)
                                .thenCompose(answer -> {
                                    underWay[0] += answer.length > 300_000 ? answer.length : 0;
                                    return answer.length > 300_000
                                            ? new CompletableFuture<>()
                                            : CompletableFuture.completedFuture(answer);
                                }));
        QuorumRows server = new QuorumRows(loop.of(() -> true), tapped, new StoreLimits() {
            @Override
            public int largeReadBytesAtOnce() {
                return 1 << 20;
            }
        });
        for (Row row : rows) {
            server.read(STORAGE, row.key());
            loop.pass(Duration.ofMillis(olderBytes > 10 ? 0 : 5));
        }
        loop.pass(ofSeconds(1));
        assertThat(underWay[0]).as("four rows from each replica").isBetween(300_000L, 3 * 4 * 301_000L);
    }

    @Test
    void theBackstopReplacesARowWhoseVersionHasRottedUpwards() {
        TestGroup rotting = new TestGroup(1, 1, 3, new StoreLimits() {
            @Override
            public Duration backstopEvery() {
                return Duration.ofMinutes(1);
            }
        });
        Row row = rotting.row("k", 10);
        rotting.loop.await(rotting.write("site0", List.of(row)));
        rotting.awaitEverywhere(row, ofSeconds(1));
        byte[] key = Layout.rowKey(SHARD, row.key());
        Map<byte[], byte[]> disk = rotting.node(0).disk.column(Disk.Column.ROWS);
        Row rotten = new Row(row.key(), row.micros() + 1, row.cell());
        disk.put(key, Layout.value(new StoredRow(rotten, StoredRow.Logged.NOW, false)));
        rotting.loop.pass(Duration.ofMinutes(2));
        assertThat(rotting.events).contains(Event.CORRUPT_ROW);

        assertThat(Layout.row(
                        row.key(), rotting.node(0).disk.column(Disk.Column.ROWS).get(key)))
                .isEqualTo(row);
    }
}
