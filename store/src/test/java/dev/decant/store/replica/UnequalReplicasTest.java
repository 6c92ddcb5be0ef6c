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
import dev.decant.store.port.Disk;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.QuorumRows;
import dev.decant.store.replica.TestGroup.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
