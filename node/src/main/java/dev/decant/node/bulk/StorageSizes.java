package dev.decant.node.bulk;

import dev.decant.protocol.port.BulkTransfer.Footprint;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.db.memtable.Memtable;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.dht.Bounds;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.sstable.format.SSTableReader.PartitionPositionBounds;

/** How much this node holds of one storage. Files are measured by their indexes, and none of their rows is read. */
record StorageSizes(RowTable table, Storage storage) {
    /** A read gets through this many hidden bytes in well under a second. */
    private static final long SMALL_BYTES = 16 << 20;

    /** Of the whole shards that the span touches. */
    Footprint of(HashRange range) {
        Footprint files = Footprint.NONE;
        long memory = 0;
        for (int shard = storage.shardOf(range.from()); shard <= storage.shardOf(range.to() - 1); shard++) {
            // Memory first: a flush in between then counts rows twice, and never misses them.
            memory += inMemory(table.partition(storage, shard));
            files = files.plus(inFiles(shard));
        }
        boolean small = files.bytes() < SMALL_BYTES * range.fraction();
        return new Footprint(files.bytes() + memory, small ? 0 : files.newestMicros());
    }

    Footprint inFiles(int shard) {
        DecoratedKey partition = table.partition(storage, shard);
        Footprint held = Footprint.NONE;
        try (ColumnFamilyStore.RefViewFragment view =
                table.store().selectAndReference(View.select(SSTableSet.LIVE, partition))) {
            for (SSTableReader file : view.sstables) {
                PartitionPositionBounds at = file.mayContainAssumingKeyIsInRange(partition)
                        ? file.getPositionsForBounds(new Bounds<>(partition, partition))
                        : null;
                long bytes = at == null ? 0 : at.upperPosition - at.lowerPosition;
                if (bytes > RowTable.EMPTY_PARTITION_BYTES) {
                    held = held.plus(new Footprint(bytes, file.getMaxTimestamp()));
                }
            }
        }
        return held;
    }

    private long inMemory(DecoratedKey partition) {
        long bytes = 0;
        // A flushed memtable is not freed while a read is open.
        try (var reading = table.store().readOrdering.start()) {
            for (Memtable memtable : table.store().getTracker().getView().getAllMemtables()) {
                try (UnfilteredRowIterator rows = memtable.rowIterator(partition)) {
                    while (rows != null && rows.hasNext()) {
                        bytes += rows.next() instanceof Row row ? row.dataSize() : 0;
                    }
                }
            }
        }
        return bytes;
    }
}
