package dev.decant.node.bulk;

import dev.decant.bulk.BulkNode.ChangePage;
import dev.decant.bulk.BulkNode.Digest;
import dev.decant.bulk.LoggedChange;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.changes.NodeChangeLog;
import dev.decant.node.internals.Overrides;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.Optional;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.schema.Schema;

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
    private final DigestCache digests;
    private final long diskId;

    private ChangeRecorder(ChangeLogFolder folder, SSTableChanges sstables, DigestCache digests) {
        this.digests = digests;
        this.log = folder.log();
        this.diskId = folder.diskId();
        this.sstables = sstables;
    }

    /** Call it before the commit log is replayed: that brings back the entries which a kill has lost. */
    public static ChangeRecorder start(ChangeLogFolder folder) {
        Overrides.allowKeyspacesToOpen();
        List<ColumnFamilyStore> stores = Schema.instance.getUserKeyspaces().stream()
                .flatMap(keyspace -> Keyspace.open(keyspace).getColumnFamilyStores().stream())
                .filter(store -> RowTable.isOne(store.metadata()))
                .toList();
        DigestCache digests = new DigestCache();
        ChangeRecorder recorder = new ChangeRecorder(folder, new SSTableChanges(folder, digests, stores), digests);
        WriteHook.reportTo(recorder);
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
            List<LoggedChange> changes = RowTable.changes(update.partitionKey().getKey(), hashes, source);
            log.append(keyspace, changes);
            changes.forEach(change -> digests.changed(change.storageId(), change.range(), null));
            if (!update.partitionLevelDeletion().isLive()) {
                digests.forget(RowTable.storageId(update.partitionKey().getKey()));
            }
            sstables.watch(Keyspace.openAndGetStore(update.metadata()));
        } catch (RuntimeException e) {
            log.discard(e);
            digests.forgetAll();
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

    long diskId() {
        return diskId;
    }

    DigestCache digests() {
        return digests;
    }

    /** See {@link DigestCache#take}. */
    List<List<Digest>> recall(ColumnFamilyStore store, Storage storage, List<HashRange> buckets) {
        awaitShownRows(store);
        return digests.take(storage, buckets);
    }

    private void awaitShownRows(ColumnFamilyStore store) {
        sstables.watch(store);
        Keyspace.writeOrder.awaitNewBarrier();
        sstables.awaitCovered(store);
    }
}
