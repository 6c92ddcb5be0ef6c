package dev.decant.node.bulk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.cassandra.db.ClusteringBound;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.Directories;
import org.apache.cassandra.db.ReadExecutionController;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.Slice;
import org.apache.cassandra.db.compaction.CompactionController;
import org.apache.cassandra.db.compaction.CompactionManager;
import org.apache.cassandra.db.compaction.CompactionTask;
import org.apache.cassandra.db.compaction.OperationType;
import org.apache.cassandra.db.compaction.writers.CompactionAwareWriter;
import org.apache.cassandra.db.compaction.writers.DefaultCompactionWriter;
import org.apache.cassandra.db.lifecycle.LifecycleTransaction;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.transform.Transformation;
import org.apache.cassandra.io.sstable.KeyReader;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.CompactionParams.TombstoneOption;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.TimeUUID;

/** Rids one SSTable of the rows that tombstones hide. It does nothing to a file that a compaction has taken. */
record SSTableGarbageCollector(ColumnFamilyStore store, SSTableReader file) {
    /** Reads no row and needs no room. A file with a tombstone stays, as that may hide rows in others. */
    void deleteIfHidden() {
        try (LifecycleTransaction transaction = take()) {
            if (transaction != null && !file.mayHaveTombstones() && isHidden()) {
                transaction.obsoleteOriginals();
                transaction.finish();
            }
        }
    }

    private boolean isHidden() {
        try (KeyReader keys = file.keyReader()) {
            for (; !keys.isExhausted(); keys.advance()) {
                if (deletedUpTo(store.decorateKey(keys.key())) < file.getMaxTimestamp()) {
                    return false;
                }
            }
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long deletedUpTo(DecoratedKey partition) {
        Slice noRow =
                Slice.make(ClusteringBound.BOTTOM, ClusteringBound.create(store.getComparator(), false, false, 0L));
        SinglePartitionReadCommand command =
                SinglePartitionReadCommand.create(store.metadata(), FBUtilities.nowInSeconds(), partition, noRow);
        try (ReadExecutionController controller = command.executionController();
                UnfilteredRowIterator rows = command.queryMemtableAndDisk(store, controller)) {
            return rows.partitionLevelDeletion().markedForDeleteAt();
        }
    }

    /**
     * Cassandra's own garbage collection, but for the room that it wants: that would be as much as the whole file.
     *
     * @return whether the file was rewritten
     */
    boolean rewrite(DiskSpace.Reservation room, Consumer<SSTableReader> onOutput) {
        LifecycleTransaction transaction = take();
        if (transaction == null) {
            return false;
        }
        new CompactionTask(store, transaction, store.gcBefore(FBUtilities.nowInSeconds())) {
            @Override
            protected boolean buildCompactionCandidatesForAvailableDiskSpace(Set<SSTableReader> expired, TimeUUID id) {
                return true;
            }

            @Override
            protected CompactionController getCompactionController(Set<SSTableReader> files) {
                return new CompactionController(store, files, gcBefore, null, TombstoneOption.ROW);
            }

            @Override
            public CompactionAwareWriter getCompactionAwareWriter(
                    ColumnFamilyStore table, Directories folders, LifecycleTransaction txn, Set<SSTableReader> files) {
                return writer(txn, files, room, onOutput);
            }
        }.setUserDefined(true)
                .setCompactionType(OperationType.GARBAGE_COLLECT)
                .execute(CompactionManager.instance.active);
        return true;
    }

    private CompactionAwareWriter writer(
            LifecycleTransaction txn,
            Set<SSTableReader> files,
            DiskSpace.Reservation room,
            Consumer<SSTableReader> onOutput) {
        return new DefaultCompactionWriter(store, store.getDirectories(), txn, files, false, file.getSSTableLevel()) {
            @Override
            protected long getExpectedWriteSize() {
                return 0;
            }

            @Override
            public boolean realAppend(UnfilteredRowIterator partition) {
                return super.realAppend(Transformation.apply(partition, new Transformation<UnfilteredRowIterator>() {
                    @Override
                    protected Row applyToRow(Row row) {
                        room.spend(row.dataSize());
                        return row;
                    }
                }));
            }

            @Override
            public Collection<SSTableReader> finish() {
                Collection<SSTableReader> written = super.finish();
                written.forEach(onOutput);
                return written;
            }
        };
    }

    private LifecycleTransaction take() {
        return store.getTracker().tryModify(file, OperationType.GARBAGE_COLLECT);
    }
}
