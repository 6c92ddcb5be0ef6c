package dev.decant.node.integrity;

import static dev.decant.node.integrity.ComponentChecksums.PAGE_BYTES;
import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import org.apache.cassandra.io.compress.CorruptBlockException;
import org.apache.cassandra.io.sstable.CorruptSSTableException;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.sstable.format.bti.BtiFormat.Components;
import org.apache.cassandra.io.sstable.format.bti.BtiTableReader;
import org.apache.cassandra.io.sstable.format.bti.PartitionIndex;
import org.apache.cassandra.io.util.ChannelProxy;
import org.apache.cassandra.io.util.FileHandle;
import org.apache.cassandra.io.util.Rebufferer;
import org.apache.cassandra.io.util.RebuffererFactory;
import org.apache.cassandra.io.util.WrappingRebufferer;
import org.jspecify.annotations.Nullable;

/**
 * Checks each page of an SSTable's two indexes as it is read, as Cassandra does for the data. The other components are
 * read only once, when the SSTable is opened.
 *
 * <p>Cassandra has no hook for this, so it takes the place of a private field.
 */
final class CheckedIndex implements RebuffererFactory {
    private static final Field ROW_INDEX = field(BtiTableReader.class, "rowIndexFile");
    private static final Field PARTITION_INDEX = field(BtiTableReader.class, "partitionIndex");
    private static final Field PARTITION_INDEX_FILE = field(PartitionIndex.class, "fh");
    private static final Field SOURCE = field(FileHandle.class, "rebuffererFactory");

    private final RebuffererFactory unchecked;
    private final int[] checksums;

    private CheckedIndex(RebuffererFactory unchecked, int[] checksums) {
        this.unchecked = unchecked;
        this.checksums = checksums;
    }

    static void install(SSTableReader reader, ComponentChecksums checksums) {
        try {
            install(ROW_INDEX.get(reader), checksums.of(Components.ROW_INDEX.name()));
            install(
                    PARTITION_INDEX_FILE.get(PARTITION_INDEX.get(reader)),
                    checksums.of(Components.PARTITION_INDEX.name()));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void install(Object file, int @Nullable [] checksums) throws IllegalAccessException {
        RebuffererFactory source = (RebuffererFactory) SOURCE.get(file);
        if (source.fileLength() > 0 && !(source instanceof CheckedIndex)) {
            SOURCE.set(file, new CheckedIndex(source, requireNonNull(checksums)));
        }
    }

    private static Field field(Class<?> owner, String name) {
        try {
            Field field = owner.getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException e) {
            throw new IllegalStateException("this version of Cassandra reads its indexes in another way", e);
        }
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
            if (length > 0 && ComponentChecksums.crc(buffer.duplicate()) != checksums[(int) (start / PAGE_BYTES)]) {
                release();
                String file = channel().filePath();
                throw new CorruptSSTableException(new CorruptBlockException(file, start, length), file);
            }
            return this;
        }
    }
}
