package dev.decant.node.internals;

import org.apache.cassandra.io.sstable.format.SSTableReader;

/** Cassandra marks an SSTable that fails a read, and clears that mark only in its tests. */
public final class SuspectMarks {
    private SuspectMarks() {}

    public static void clear(SSTableReader reader) {
        reader.unmarkSuspect();
    }
}
