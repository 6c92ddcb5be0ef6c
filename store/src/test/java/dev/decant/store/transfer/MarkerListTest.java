package dev.decant.store.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import java.io.Writer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MarkerListTest {
    private static final Version DELETED_AT = new Version(100, 1);

    private final NavigableMap<String, MetadataRow> lines = new TreeMap<>();

    private final MetadataStore catalog = new MetadataStore() {
        @Override
        public CompletableFuture<Void> write(MetadataPartition partition, List<MetadataRow> rows) {
            rows.forEach(it -> lines.put(it.key(), it));
            return Async.done();
        }

        @Override
        public CompletableFuture<Void> erase(MetadataPartition partition, String first, String last, long stamp) {
            lines.subMap(first, true, last, true).clear();
            return Async.done();
        }

        @Override
        public CompletableFuture<List<MetadataRow>> read(MetadataPartition partition, String from, int limit) {
            return CompletableFuture.completedFuture(
                    lines.tailMap(from).values().stream().limit(limit).toList());
        }

        @Override
        public CompletableFuture<List<MetadataRow>> settle(MetadataPartition partition, String from, int limit) {
            return read(partition, from, limit);
        }
    };

    private final MarkerList list = new MarkerList(catalog, "target", 7);

    /** Half of them share a hash, and so fill many pages. */
    private final List<Key> deleted = IntStream.range(0, 120)
            .mapToObj(i -> Key.of(i % 2 == 0 ? "p/" + i : "k" + i, "/"))
            .sorted()
            .toList();

    MarkerListTest() {
        for (HashRange shard : List.of(new HashRange(0, 1L << 61), new HashRange(1L << 61, HashRange.ALL.to()))) {
            MarkerList.Writer writer = list.new Writer(shard, 3);
            deleted.stream()
                    .filter(it -> shard.contains(it.hash()))
                    .forEach(it -> writer.add(Row.deletion(it, DELETED_AT)));
            writer.writeFullPages()
                    .thenCompose(written -> writer.writeLastPage())
                    .join();
        }
    }

    @Test
    void onlyWhatAListedMarkerOverrulesIsLeftOut() {
        for (Key key : deleted) {
            Row neverDeleted = document(Key.of(key.text() + "x", "/"), 99);
            assertThat(spared(document(key, 99))).isEmpty();
            assertThat(spared(document(key, 101))).hasSize(1);
            assertThat(spared(Row.deletion(key, new Version(101, 1)))).isEmpty();
            assertThat(spared(document(key, 99), neverDeleted)).containsExactly(neverDeleted);
        }
    }

    @Test
    void aListWithAGapClearsNothingThereAndADroppedOneNothingAtAll() {
        Row first = document(deleted.get(0), 101);
        Row last = document(deleted.get(deleted.size() - 1), 101);
        lines.pollFirstEntry();
        assertThat(spared(first)).isEmpty();
        assertThat(spared(last)).hasSize(1);
        list.erase().join();
        assertThat(lines).isEmpty();
        assertThat(spared(last)).isEmpty();
    }

    private List<Row> spared(Row... rows) {
        return list.spared(List.of(rows)).join();
    }

    private static Row document(Key key, long micros) {
        return Row.document(key, new Version(micros, 1), new byte[] {'{', '}'});
    }
}
