package dev.decant.node.bulk;

import static java.util.Objects.requireNonNull;

import dev.decant.node.admission.BackgroundBudget;
import dev.decant.node.fence.Arrivals;
import dev.decant.node.internals.MessageHooks;
import dev.decant.protocol.port.ChangeLog.Source;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.Slices;
import org.apache.cassandra.db.StorageHook;
import org.apache.cassandra.db.filter.ClusteringIndexFilter;
import org.apache.cassandra.db.filter.ColumnFilter;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIteratorWithLowerBound;
import org.apache.cassandra.io.sstable.SSTableReadsListener;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Message;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.schema.TableId;
import org.jspecify.annotations.Nullable;

/** Tells the {@link ChangeRecorder} of every write to a memtable. Cassandra makes it, as {@code cassandra.storage_hook}. */
public final class WriteHook implements StorageHook {
    private static final Set<Verb> WRITES = EnumSet.of(Verb.MUTATION_REQ, Verb.HINT_REQ, Verb.READ_REPAIR_REQ);
    private static final ThreadLocal<Source> SOURCE = ThreadLocal.withInitial(() -> Source.LOCAL_WRITE);

    private static final List<ObjLongConsumer<String>> PURGE_LISTENERS = new CopyOnWriteArrayList<>();
    private static final List<LongConsumer> LOAD_LISTENERS = new CopyOnWriteArrayList<>();

    private static volatile @Nullable ChangeRecorder recorder;

    /** The listener is given the storage's id and the timestamp of each tombstone, on the thread that writes it. */
    public static void onPurge(ObjLongConsumer<String> listener) {
        PURGE_LISTENERS.add(listener);
    }

    /** The listener is given the size of what a small load has put into a memtable. */
    public static void onLoad(LongConsumer listener) {
        LOAD_LISTENERS.add(listener);
    }

    static void reportTo(ChangeRecorder started) {
        if (!(StorageHook.instance instanceof WriteHook)) {
            throw new IllegalStateException("Cassandra has not installed the hook that feeds the change log");
        }
        recorder = started;
    }

    /**
     * Handles the writes that these nodes coordinate, and tells the hook so through the thread. A write that Cassandra
     * applies on any other thread counts as local. Call it before any other filter is added, so that it runs last.
     */
    public static void markWritesOf(Set<InetAddressAndPort> otherSites, Arrivals arrivals) {
        MessageHooks.filterInbound(message -> {
            // A write that a neighbour forwards is answered to its coordinator.
            boolean isRemote = WRITES.contains(message.verb()) && otherSites.contains(message.respondTo());
            if (isRemote) {
                arrivals.letIn(
                        List.of(message),
                        Message::respondTo,
                        writes -> logAs(Source.REMOTE_WRITE, () -> writes.forEach(MessageHooks::handle)));
            }
            return !isRemote;
        });
    }

    /** What this thread applies meanwhile is logged as coming from there. */
    public static void logAs(Source source, Runnable writes) {
        SOURCE.set(source);
        try {
            writes.run();
        } finally {
            SOURCE.set(Source.LOCAL_WRITE);
        }
    }

    @Override
    public void reportWrite(TableId table, PartitionUpdate update) {
        if (RowTable.isOne(update.metadata())) {
            requireNonNull(recorder).written(update, SOURCE.get());
            if (SOURCE.get() == Source.FILE) {
                LOAD_LISTENERS.forEach(listener -> listener.accept(update.dataSize()));
            } else {
                BackgroundBudget.NODE.countRequest();
            }
            DeletionTime tombstone = update.partitionLevelDeletion();
            if (!tombstone.isLive()) {
                String storageId = RowTable.storageId(update.partitionKey().getKey());
                PURGE_LISTENERS.forEach(listener -> listener.accept(storageId, tombstone.markedForDeleteAt()));
            }
        }
    }

    @Override
    public void reportRead(TableId table, DecoratedKey key) {
        BackgroundBudget.NODE.countRequest();
    }

    // The rest is what Cassandra does without a hook.

    @Override
    public UnfilteredRowIteratorWithLowerBound makeRowIteratorWithLowerBound(
            ColumnFamilyStore store,
            SSTableReader file,
            DecoratedKey key,
            ClusteringIndexFilter filter,
            ColumnFilter columns,
            SSTableReadsListener listener) {
        return new UnfilteredRowIteratorWithLowerBound(key, file, filter, columns, listener);
    }

    @Override
    public UnfilteredRowIterator makeRowIterator(
            ColumnFamilyStore store,
            SSTableReader file,
            DecoratedKey key,
            Slices slices,
            ColumnFilter columns,
            boolean reversed,
            SSTableReadsListener listener) {
        return file.rowIterator(key, slices, columns, reversed, listener);
    }
}
