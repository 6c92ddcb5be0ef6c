package dev.decant.node.bulk;

import dev.decant.node.admission.BackgroundBudget;
import dev.decant.protocol.port.WorkPriority;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.transform.Transformation;
import org.apache.cassandra.io.sstable.ISSTableScanner;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.TableMetadata;

/** Puts a compaction under the node's budget, piece by piece: Cassandra's own limiter acts only between partitions. */
final class ThrottledScanner extends Transformation<UnfilteredRowIterator> implements ISSTableScanner {
    private final ISSTableScanner scanner;
    private final Supplier<WorkPriority> priority;
    private long unpaidBytes = BackgroundBudget.PIECE_BYTES;

    ThrottledScanner(ISSTableScanner scanner, Supplier<WorkPriority> priority) {
        this.scanner = scanner;
        this.priority = priority;
    }

    @Override
    public UnfilteredRowIterator next() {
        return Transformation.apply(scanner.next(), this);
    }

    @Override
    protected Row applyToRow(Row row) {
        unpaidBytes += row.dataSize();
        if (unpaidBytes >= BackgroundBudget.PIECE_BYTES) {
            unpaidBytes = 0;
            BackgroundBudget.NODE.admit(priority.get(), 0);
        }
        return row;
    }

    @Override
    public boolean hasNext() {
        return scanner.hasNext();
    }

    @Override
    public TableMetadata metadata() {
        return scanner.metadata();
    }

    @Override
    public long getLengthInBytes() {
        return scanner.getLengthInBytes();
    }

    @Override
    public long getCompressedLengthInBytes() {
        return scanner.getCompressedLengthInBytes();
    }

    @Override
    public long getCurrentPosition() {
        return scanner.getCurrentPosition();
    }

    @Override
    public long getBytesScanned() {
        return scanner.getBytesScanned();
    }

    @Override
    public Set<SSTableReader> getBackingSSTables() {
        return scanner.getBackingSSTables();
    }

    @Override
    public void close() {
        scanner.close();
    }
}
