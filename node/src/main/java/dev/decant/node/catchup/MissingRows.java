package dev.decant.node.catchup;

import dev.decant.protocol.port.Unavailable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.cassandra.db.Clusterable;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Directories;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.ReadExecutionController;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.Slice;
import org.apache.cassandra.db.Slices;
import org.apache.cassandra.db.rows.AbstractUnfilteredRowIterator;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.Rows;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.utils.FBUtilities;

/**
 * What a partition that is being pulled adds to this node's own. Cassandra sends the whole of any that differs, so one
 * missed write in each shard would take as much room again as the node holds.
 */
public final class MissingRows extends AbstractUnfilteredRowIterator {
    private static final int BATCH_ROWS = 512;
    private static final int BATCH_BYTES = 1 << 20;

    private final UnfilteredRowIterator pulled;
    private final ColumnFamilyStore table;
    private Iterator<Unfiltered> batch = Collections.emptyIterator();

    public MissingRows(UnfilteredRowIterator pulled) {
        super(
                pulled.metadata(),
                pulled.partitionKey(),
                pulled.partitionLevelDeletion(),
                pulled.columns(),
                pulled.staticRow(),
                pulled.isReverseOrder(),
                pulled.stats());
        this.pulled = pulled;
        this.table = Keyspace.openAndGetStore(pulled.metadata());
    }

    @Override
    protected Unfiltered computeNext() {
        while (!batch.hasNext() && pulled.hasNext()) {
            batch = missingOf(nextBatch()).iterator();
        }
        return batch.hasNext() ? batch.next() : endOfData();
    }

    /** A read in progress keeps flushed memtables from being freed, so none may wait for the network. */
    private NavigableMap<Clusterable, Unfiltered> nextBatch() {
        NavigableMap<Clusterable, Unfiltered> next = new TreeMap<>(table.getComparator());
        for (int bytes = 0; bytes < BATCH_BYTES && next.size() < BATCH_ROWS && pulled.hasNext(); ) {
            Unfiltered item = pulled.next();
            next.put(item, item);
            bytes += item instanceof Row row ? row.dataSize() : 0;
        }
        return next;
    }

    /** A row that reads can see is synced. If its file is lost later, the node pulls again. */
    private List<Unfiltered> missingOf(NavigableMap<Clusterable, Unfiltered> offered) {
        Slices.Builder places = new Slices.Builder(table.getComparator());
        for (Unfiltered item : offered.values()) {
            if (item instanceof Row row) {
                places.add(Slice.make(row.clustering()));
            }
        }
        SinglePartitionReadCommand read =
                SinglePartitionReadCommand.create(metadata, FBUtilities.nowInSeconds(), partitionKey, places.build());
        try (ReadExecutionController controller = read.executionController();
                UnfilteredRowIterator own = read.queryMemtableAndDisk(table, controller)) {
            while (own.hasNext()) {
                if (own.next() instanceof Row held
                        && offered.get(held) instanceof Row row
                        && Rows.merge(held, row).equals(held)) {
                    offered.remove(held);
                }
            }
        }
        if (!offered.isEmpty() && !hasRoom()) {
            throw new Unavailable("its disk has no room for the rows that it lacks");
        }
        return new ArrayList<>(offered.values());
    }

    /** Cassandra would ask this beforehand, for all that is sent. */
    private static boolean hasRoom() {
        return Directories.dataDirectories.getAllDirectories().stream().allMatch(disk -> disk.getAvailableSpace() > 0);
    }
}
