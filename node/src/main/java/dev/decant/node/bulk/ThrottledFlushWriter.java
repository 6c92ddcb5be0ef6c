package dev.decant.node.bulk;

import java.util.Collection;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.io.sstable.SSTableMultiWriter;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.TableId;

/** Shows an {@link IoThrottle} each row that a flush writes. */
record ThrottledFlushWriter(SSTableMultiWriter writer, IoThrottle ioThrottle) implements SSTableMultiWriter {
    @Override
    public void append(UnfilteredRowIterator partition) {
        writer.append(ioThrottle.watch(partition));
    }

    @Override
    public Collection<SSTableReader> finish(boolean openResult) {
        return writer.finish(openResult);
    }

    @Override
    public Collection<SSTableReader> finished() {
        return writer.finished();
    }

    @Override
    public SSTableMultiWriter setOpenResult(boolean openResult) {
        writer.setOpenResult(openResult);
        return this;
    }

    @Override
    public String getFilename() {
        return writer.getFilename();
    }

    @Override
    public long getBytesWritten() {
        return writer.getBytesWritten();
    }

    @Override
    public long getOnDiskBytesWritten() {
        return writer.getOnDiskBytesWritten();
    }

    @Override
    public TableId getTableId() {
        return writer.getTableId();
    }

    @Override
    public void prepareToCommit() {
        writer.prepareToCommit();
    }

    @Override
    public Throwable commit(Throwable accumulate) {
        return writer.commit(accumulate);
    }

    @Override
    public Throwable abort(Throwable accumulate) {
        return writer.abort(accumulate);
    }

    @Override
    public void close() {
        writer.close();
    }
}
