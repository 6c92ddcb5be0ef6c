package dev.decant.store.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.port.Disk;
import dev.decant.store.port.StoreLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeadsTest {
    @Test
    void aComparisonLoadsOnlyTheLargeRowsThatItCouldMend() {
        TestGroup one = new TestGroup(1, 1, 1, StoreLimits.STANDARD);
        List<Row> rows = one.rows("k", 20, 100_000);
        one.loop.await(one.write("site0", rows));
        MemoryDisk disk = one.node(0).disk;
        disk.column(Disk.Column.ROWS)
                .put(Layout.cellKey(TestGroup.SHARD, rows.get(0).key()), new byte[100_000]);
        disk.rowBytesRead = 0;

        List<RowHead> heads = one.loop
                .await(one.node(0).run().snapshot())
                .heads(
                        TestGroup.SHARD,
                        rows.stream().map(Row::key).toList(),
                        rows.get(0).head()::equals);

        assertThat(heads).isEqualTo(rows.stream().skip(1).map(Row::head).toList());
        assertThat(disk.rowBytesRead).isLessThan(200_000);
    }
}
