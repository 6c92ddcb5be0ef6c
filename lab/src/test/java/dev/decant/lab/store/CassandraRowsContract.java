package dev.decant.lab.store;

import static dev.decant.lab.store.Samples.row;
import static dev.decant.lab.store.Samples.rows;
import static dev.decant.lab.store.Samples.storage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The part of {@link dev.decant.protocol.port.RowStore} that only moves and repairs on Cassandra use. */
abstract class CassandraRowsContract extends RowsContract {
    CassandraRowsContract(Subject subject) {
        super(subject);
    }

    @Test
    void aLookUpGivesJustTheRowsOfItsHashesInKeyOrder() {
        Storage single = storage("hot", 1);
        List<Row> all = Samples.sorted(
                List.of(Samples.row("a", 1, 1), Samples.row("b", 1, 1), Row.deletion(Key.of("c"), new Version(1, 1))));
        subject.call(0, ports -> ports.rows().write(single, all));
        ShardId shard = new ShardId("hot", single.id(), 0);
        long last = all.get(2).key().hash();
        List<Long> hashes = List.of(last, 7L, all.get(0).key().hash(), last);

        assertThat(subject.<List<Row>>call(0, ports -> ports.rows().lookUp(shard, hashes)))
                .containsExactly(all.get(0), all.get(2));
    }

    @Test
    void returnsDeletionMarkersAndDamagedCellsAsTheyAre() {
        Row deletion = Row.deletion(Key.of("gone"), new Version(5, 5));
        Row damaged = new Row(Key.of("damaged"), 5, new byte[] {1, 2, 3});
        write(storage, List.of(deletion, damaged));

        assertThat(read(storage, deletion.key())).contains(deletion);
        assertThat(Samples.scan(subject, 0, storage)).containsExactlyInAnyOrder(deletion, damaged);
    }

    @Test
    void aPurgeHidesRowsUpToItsTimestampAlsoThoseWrittenLater() {
        Storage sharded = storage("hot", 256);
        Row newer = row("newer", 11, 1);
        write(sharded, rows(300, 10));
        write(sharded, List.of(newer));
        write(storage, List.of(row("bystander", 10, 1)));

        subject.call(0, ports -> ports.rows().purge(sharded, 10));
        write(sharded, List.of(row("late", 10, 1)));

        assertThat(Samples.scan(subject, 0, sharded)).containsExactly(newer);
        assertThat(Samples.scan(subject, 0, storage)).hasSize(1);
    }

    @Test
    void settlingBringsEachSitesWritesToTheOther() {
        List<Row> rows = rows(200, 1);
        subject.whileCut(() -> {
            write(storage, rows.subList(0, 120));
            subject.call(1, ports -> ports.rows().write(storage, rows.subList(120, 200)));
            assertThat(Samples.scan(subject, 0, storage)).isEqualTo(rows.subList(0, 120));
        });

        assertThat(Samples.all(
                        HashRange.ALL,
                        range -> subject.call(0, ports -> ports.rows().settle(storage, range, 90))))
                .isEqualTo(rows);
        subject.whileCut(() -> {
            assertThat(Samples.scan(subject, 0, storage)).isEqualTo(rows);
            assertThat(Samples.scan(subject, 1, storage)).isEqualTo(rows);
        });
    }

    @Test
    void gatheringBringsWhatAnotherSiteHas() {
        List<Row> rows = rows(50, 1);
        subject.whileCut(() -> subject.call(1, ports -> ports.rows().write(storage, rows)));

        assertThat(Samples.all(
                        HashRange.ALL,
                        range -> subject.callUntilAnswered(
                                0, ports -> ports.rows().gather(storage, range, 30))))
                .isEqualTo(rows);
        assertThat(Samples.scan(subject, 0, storage)).isEqualTo(rows);
    }
}
