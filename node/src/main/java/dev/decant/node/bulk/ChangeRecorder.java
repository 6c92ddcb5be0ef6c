package dev.decant.node.bulk;

import dev.decant.bulk.BulkNode.ChangePage;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.changes.NodeChangeLog;
import dev.decant.node.internals.Overrides;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.row.HashRange;
import java.util.List;
import java.util.Optional;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.service.StorageService;

/**
 * Keeps the contract of {@link dev.decant.protocol.port.ChangeLog} on this node, by two rules.
 *
 * <ol>
 *   <li>A row is logged only after reads can see it. So a row that was not shown at a mark is logged beyond that mark,
 *       and one that has been listed is shown.
 *   <li>A mark or a read of the log first waits for the rows that are between the two steps. So all that were shown lie
 *       before its end.
 * </ol>
 */
public final class ChangeRecorder {
    private final NodeChangeLog log;
    private final SSTableChanges sstables;

    private ChangeRecorder(NodeChangeLog log, SSTableChanges sstables) {
        this.log = log;
        this.sstables = sstables;
    }

    /** Call it before the commit log is replayed: that brings back the entries which a kill has lost. */
    public static ChangeRecorder start(ChangeLogFolder folder) {
        Overrides.allowKeyspacesToOpen();
        List<ColumnFamilyStore> stores = Schema.instance.getUserKeyspaces().stream()
                .flatMap(keyspace -> Keyspace.open(keyspace).getColumnFamilyStores().stream())
                .filter(store -> RowTable.isOne(store.metadata()))
                .toList();
        ChangeRecorder recorder = new ChangeRecorder(folder.log(), new SSTableChanges(folder, stores));
        WriteHook.reportTo(recorder);
        StorageService.instance.addPostShutdownHook(folder::syncAtStop);
        return recorder;
    }

    /** The memtable has the rows, and the write is still in Cassandra's write order, so no flush can have passed it. */
    void written(PartitionUpdate update, Source source) {
        try {
            String keyspace = update.metadata().keyspace;
            List<HashRange> hashes = RowTable.hashesOf(update);
            if (source == Source.FILE) {
                hashes = List.of(
                        hashes.get(0).endingAt(hashes.get(hashes.size() - 1).to()));
            }
            log.append(keyspace, RowTable.changes(update.partitionKey().getKey(), hashes, source));
            sstables.watch(Keyspace.openAndGetStore(update.metadata()));
        } catch (RuntimeException e) {
            log.discard(e);
        }
    }

    Mark mark(ColumnFamilyStore store) {
        awaitShownRows(store);
        return log.mark();
    }

    Optional<ChangePage> read(ColumnFamilyStore store, String storageId, Mark from, int limit) {
        awaitShownRows(store);
        return log.read(store.getKeyspaceName(), storageId, from, limit);
    }

    private void awaitShownRows(ColumnFamilyStore store) {
        sstables.watch(store);
        Keyspace.writeOrder.awaitNewBarrier();
        sstables.awaitCovered(store);
    }
}
