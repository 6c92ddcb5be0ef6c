package dev.decant.node.internals;

import java.lang.reflect.Field;
import java.util.function.UnaryOperator;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.sstable.format.bti.BtiTableReader;
import org.apache.cassandra.io.sstable.format.bti.PartitionIndex;
import org.apache.cassandra.io.util.FileHandle;
import org.apache.cassandra.io.util.RebuffererFactory;

/** What Cassandra keeps to itself about open SSTables. */
public final class SSTableInternals {
    private static final Field ROW_INDEX = field(BtiTableReader.class, "rowIndexFile");
    private static final Field PARTITION_INDEX = field(BtiTableReader.class, "partitionIndex");
    private static final Field PARTITION_INDEX_FILE = field(PartitionIndex.class, "fh");
    private static final Field SOURCE = field(FileHandle.class, "rebuffererFactory");

    private SSTableInternals() {}

    /** The live ones, and those that a compaction still holds. */
    public static Iterable<SSTableReader> liveOrCompacting(View view) {
        return view.allKnownSSTables();
    }

    /** Every later read of the row index goes through what the wrapper returns. */
    public static void wrapRowIndex(SSTableReader reader, UnaryOperator<RebuffererFactory> wrapper) {
        wrap(get(ROW_INDEX, reader), wrapper);
    }

    /** Every later read of the partition index goes through what the wrapper returns. */
    public static void wrapPartitionIndex(SSTableReader reader, UnaryOperator<RebuffererFactory> wrapper) {
        wrap(get(PARTITION_INDEX_FILE, get(PARTITION_INDEX, reader)), wrapper);
    }

    private static void wrap(Object file, UnaryOperator<RebuffererFactory> wrapper) {
        try {
            SOURCE.set(file, wrapper.apply((RebuffererFactory) get(SOURCE, file)));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Object get(Field field, Object owner) {
        try {
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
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
}
