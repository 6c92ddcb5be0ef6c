package dev.decant.lab.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.servererrors.ReadFailureException;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A long run of the smallest rows and then the largest, so that whatever was learnt from the first misleads. */
abstract class LargeRowCases {
    private static final int SMALL = 900;
    private static final int LARGE = 100;

    private final RealStore store;
    private final List<Key> keys =
            Samples.rows(SMALL + LARGE, 1).stream().map(Row::key).toList();

    LargeRowCases(RealStore store) {
        this.store = store;
    }

    @Test
    void oneShardIsReadAndRepairedAlsoWhereMarkersHideTheLargeRows() {
        Storage storage = Samples.storage("hot", 1);
        List<Row> rows = skewedRows();
        List<Row> markers = keys.subList(SMALL, SMALL + LARGE / 2).stream()
                .map(key -> Row.deletion(key, new Version(2, 0)))
                .toList();
        store.whileCut(() -> {
            write(0, storage, rows);
            write(1, storage, markers);
            assertThat(scan(0, storage)).isEqualTo(rows);
        });

        List<Row> merged = new ArrayList<>(rows.subList(0, SMALL));
        merged.addAll(markers);
        merged.addAll(rows.subList(merged.size(), rows.size()));
        assertThat(settle(storage)).isEqualTo(merged);
        assertThat(scan(1, storage)).isEqualTo(merged);
    }

    @Test
    void manyShardsAreScannedRepairedAndReadAllAtOnce() {
        Storage storage = Samples.storage("hot", 128);
        List<Row> rows = skewedRows();
        write(0, storage, rows);

        assertThat(scan(0, storage)).isEqualTo(rows);
        assertThat(settle(storage)).isEqualTo(rows);
        for (List<Row> wanted : List.of(rows.subList(0, SMALL), rows.subList(SMALL, SMALL + LARGE / 2))) {
            List<Optional<Row>> found =
                    store.call(1, ports -> Async.map(wanted, row -> ports.rows().read(storage, row.key())));
            assertThat(found).map(Optional::orElseThrow).isEqualTo(wanted);
        }
    }

    @Test
    void theNodeItselfRefusesAStatementThatIsTooLarge() {
        Storage storage = Samples.storage("hot", 1);
        List<Row> large = skewedRows().subList(SMALL, SMALL + 10);
        List<Long> hashes = large.stream().map(row -> row.key().hash()).toList();
        ShardId shard = ShardId.of(storage, hashes.get(0));
        write(0, storage, large);

        assertThatThrownBy(() -> store.call(0, ports -> ports.rows().lookUp(shard, hashes)))
                .hasRootCauseInstanceOf(ReadFailureException.class);
        assertThatThrownBy(() -> store.call(1, ports -> ports.rows().settle(shard, hashes)))
                .hasRootCauseInstanceOf(ReadFailureException.class);
        assertThat(store.<List<Row>>call(0, ports -> ports.rows().lookUp(shard, hashes.subList(0, 3))))
                .isEqualTo(large.subList(0, 3));
    }

    private List<Row> skewedRows() {
        List<Row> rows = new ArrayList<>();
        keys.forEach(key ->
                rows.add(Row.document(key, new Version(1, 0), new byte[rows.size() < SMALL ? 2 : 1 << 20])));
        return rows;
    }

    private void write(int site, Storage storage, List<Row> rows) {
        for (int from = 0; from < rows.size(); from += 10) {
            List<Row> some = rows.subList(from, from + 10);
            store.callUntilAnswered(site, ports -> ports.rows().write(storage, some));
        }
    }

    private List<Row> scan(int site, Storage storage) {
        return pages(range -> store.call(site, ports -> ports.rows().scan(storage, range, 1000)));
    }

    private List<Row> settle(Storage storage) {
        return pages(range -> store.callUntilAnswered(1, ports -> ports.rows().settle(storage, range, 1000)));
    }

    /** A page takes in no statement after its first MiB, and a statement brings at most four. */
    private static List<Row> pages(Function<HashRange, RowPage> next) {
        return Samples.all(HashRange.ALL, range -> {
            RowPage page = next.apply(range);
            assertThat(page.bytes()).isLessThanOrEqualTo(5 << 20);
            return page;
        });
    }
}
