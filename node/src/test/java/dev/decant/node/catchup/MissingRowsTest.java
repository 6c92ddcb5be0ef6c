package dev.decant.node.catchup;

import static org.apache.cassandra.utils.ByteBufferUtil.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.decant.node.StorageEngine;
import dev.decant.node.bulk.ChangeRecorder;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.changes.ChangeLogFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.marshal.ByteBufferAccessor;
import org.apache.cassandra.db.marshal.CompositeType;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.Unfiltered;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissingRowsTest {
    private final RowTable table = StorageEngine.createRowTable();
    private final DecoratedKey shard =
            table.store().decorateKey(CompositeType.build(ByteBufferAccessor.instance, bytes(1), bytes(0)));

    @BeforeAll
    static void startCassandra(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        StorageEngine.start(dir);
        ChangeRecorder.start(new ChangeLogFolder(dir.resolve("changes"), 1 << 20, ChangeLogFolder.History.FOUNDING));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyRowsThatWouldChangeThisNodesAreKept(boolean isFlushed) {
        hold(List.of(row(1, 5, "same"), row(2, 6, "newer here"), row(3, 4, "older"), row(4, 5, "a"), row(5, 5, "b")));
        if (isFlushed) {
            table.store().forceBlockingFlush(ColumnFamilyStore.FlushReason.UNIT_TESTS);
        }
        List<Row> pulled = List.of(
                row(0, 5, "absent"), row(1, 5, "same"), row(2, 5, "x"), row(3, 5, "x"), row(4, 5, "b"), row(5, 5, "a"));

        assertThat(missingOf(pulled)).containsExactly(pulled.get(0), pulled.get(3), pulled.get(4));
    }

    @Test
    void aFewAmongManyAreFound() {
        List<Row> all = IntStream.range(0, 3_000).mapToObj(n -> row(n, 5, "x")).toList();
        List<Row> missed = List.of(all.get(511), all.get(512), all.get(2_999));
        hold(all.stream().filter(row -> !missed.contains(row)).toList());

        assertThat(missingOf(all)).containsExactlyElementsOf(missed);
    }

    @Test
    void aPurgeIsKept() {
        hold(List.of(row(1, 5, "x")));
        PartitionUpdate purge =
                PartitionUpdate.fullPartitionDelete(table.store().metadata(), shard, 9, 1);

        MissingRows missing = new MissingRows(purge.unfilteredIterator());
        assertThat(missing.isEmpty()).isFalse();
        assertThat(missing.partitionLevelDeletion()).isEqualTo(purge.partitionLevelDeletion());
    }

    private Row row(long hash, long micros, String cell) {
        return table.row(hash, bytes("key"), micros, bytes(cell));
    }

    private void hold(List<Row> rows) {
        new Mutation(partitionOf(rows)).apply();
    }

    private List<Unfiltered> missingOf(List<Row> pulled) {
        return Lists.newArrayList(new MissingRows(partitionOf(pulled).unfilteredIterator()));
    }

    private PartitionUpdate partitionOf(List<Row> rows) {
        var metadata = table.store().metadata();
        PartitionUpdate.Builder update =
                new PartitionUpdate.Builder(metadata, shard, metadata.regularAndStaticColumns(), rows.size());
        rows.forEach(update::add);
        return update.build();
    }
}
