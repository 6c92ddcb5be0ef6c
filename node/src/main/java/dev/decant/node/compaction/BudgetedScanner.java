package dev.decant.node.compaction;

import dev.decant.node.admission.BackgroundBudget;
import java.util.List;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.transform.Transformation;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.sstable.format.SSTableReader.PartitionPositionBounds;
import org.apache.cassandra.io.sstable.format.SSTableSimpleScanner;

/** Lets a compaction stop after each small piece. Cassandra's own limiter acts only between partitions, which are shards. */
final class BudgetedScanner extends SSTableSimpleScanner {
    /** However small, a row is as much work as so many bytes. */
    private static final int LEAST_ROW_BYTES = 512;

    private final Runnable afterPiece;
    private long bytes;

    BudgetedScanner(SSTableReader file, List<PartitionPositionBounds> parts, Runnable afterPiece) {
        super(file, parts);
        this.afterPiece = afterPiece;
    }

    @Override
    public UnfilteredRowIterator next() {
        passed(0);
        return Transformation.apply(super.next(), new Transformation<UnfilteredRowIterator>() {
            @Override
            protected Row applyToRow(Row row) {
                passed(row.dataSize());
                return row;
            }
        });
    }

    private void passed(int rowBytes) {
        bytes += Math.max(LEAST_ROW_BYTES, rowBytes);
        if (bytes >= BackgroundBudget.PIECE_BYTES) {
            bytes = 0;
            afterPiece.run();
        }
    }
}
