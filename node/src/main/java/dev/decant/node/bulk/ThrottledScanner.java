package dev.decant.node.bulk;

import java.util.Set;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.io.sstable.ISSTableScanner;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.TableMetadata;

/**
 * Shows an {@link IoThrottle} each row that a compaction reads, as Cassandra's own limiter acts only between partitions.
 * Afterwards it tells the {@link GradualFileDeleter} of the file.
 */
record ThrottledScanner(ISSTableScanner scanner, IoThrottle ioThrottle, GradualFileDeleter deleter)
        implements ISSTableScanner {
    @Override
    public UnfilteredRowIterator next() {
        return ioThrottle.watch(scanner.next());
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
        scanner.getBackingSSTables().forEach(deleter::expect);
        scanner.close();
    }
}
