package dev.decant.node.integrity;

import static dev.decant.node.integrity.ComponentChecksums.PAGE_BYTES;
import static java.util.Objects.requireNonNull;

import dev.decant.node.internals.SSTableInternals;
import org.apache.cassandra.io.compress.CorruptBlockException;
import org.apache.cassandra.io.sstable.CorruptSSTableException;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.sstable.format.bti.BtiFormat.Components;
import org.apache.cassandra.io.util.ChannelProxy;
import org.apache.cassandra.io.util.Rebufferer;
import org.apache.cassandra.io.util.RebuffererFactory;
import org.apache.cassandra.io.util.WrappingRebufferer;
import org.jspecify.annotations.Nullable;

/**
 * Checks each page of an SSTable's two indexes as it is read, as Cassandra does for the data. The other components are
 * read only once, when the SSTable is opened.
 */
final class CheckedIndex implements RebuffererFactory {
    private final RebuffererFactory unchecked;
    private final int[] checksums;

    private CheckedIndex(RebuffererFactory unchecked, int[] checksums) {
        this.unchecked = unchecked;
        this.checksums = checksums;
    }

    static void install(SSTableReader reader, ComponentChecksums checksums) {
        SSTableInternals.wrapRowIndex(reader, source -> around(source, checksums.of(Components.ROW_INDEX.name())));
        SSTableInternals.wrapPartitionIndex(
                reader, source -> around(source, checksums.of(Components.PARTITION_INDEX.name())));
    }

    private static RebuffererFactory around(RebuffererFactory source, int @Nullable [] checksums) {
        return source.fileLength() == 0 || source instanceof CheckedIndex
                ? source
                : new CheckedIndex(source, requireNonNull(checksums));
    }

    @Override
    public Rebufferer instantiateRebufferer(boolean isScan) {
        return new Reader(unchecked.instantiateRebufferer(isScan));
    }

    @Override
    public void close() {
        unchecked.close();
    }

    @Override
    public ChannelProxy channel() {
        return unchecked.channel();
    }

    @Override
    public long fileLength() {
        return unchecked.fileLength();
    }

    @Override
    public double getCrcCheckChance() {
        return 1;
    }

    /** Gives out one page at a time, so that nothing is read from a page that was not checked. */
    private final class Reader extends WrappingRebufferer {
        Reader(Rebufferer source) {
            super(source);
        }

        @Override
        public BufferHolder rebuffer(long position) {
            super.rebuffer(position);
            long start = position - position % PAGE_BYTES;
            int length = (int) Math.min(PAGE_BYTES, fileLength() - start);
            buffer = buffer.slice((int) (start - offset), length);
            offset = start;
            if (length > 0 && crcOfPage() != checksums[(int) (start / PAGE_BYTES)]) {
                release();
                String file = channel().filePath();
                throw new CorruptSSTableException(new CorruptBlockException(file, start, length), file);
            }
            return this;
        }

        /** The index is mapped, so this is what waits for the disk. */
        private int crcOfPage() {
            DiskWatchdog.NODE.beginOrEndRead();
            try {
                return ComponentChecksums.crc(buffer.duplicate());
            } finally {
                DiskWatchdog.NODE.beginOrEndRead();
            }
        }
    }
}
