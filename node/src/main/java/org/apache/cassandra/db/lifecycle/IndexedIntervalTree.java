package org.apache.cassandra.db.lifecycle;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.PartitionPosition;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.utils.Interval;

/**
 * Lets another index say which SSTables a read of one partition must look at. It is a back door like those of
 * {@code dev.decant.node.internals}, and lies here because only this package can extend the tree.
 */
public final class IndexedIntervalTree extends SSTableIntervalTree {
    /** Gives at least those of the files that hold the partition. */
    public interface Index {
        List<SSTableReader> search(DecoratedKey partition);
    }

    private final Function<List<SSTableReader>, Index> indexer;
    private final Supplier<Index> index;

    private IndexedIntervalTree(
            List<Interval<PartitionPosition, SSTableReader>> files, Function<List<SSTableReader>, Index> indexer) {
        super(files);
        this.indexer = indexer;
        index = Suppliers.memoize(() -> indexer.apply(Lists.transform(files, file -> file.data)));
    }

    /** The table's files are indexed anew now, and whenever they change. */
    public static void install(Tracker tracker, Function<List<SSTableReader>, Index> indexer) {
        tracker.apply(view -> new View(
                view.liveMemtables,
                view.flushingMemtables,
                view.sstablesMap,
                view.compactingMap,
                new IndexedIntervalTree(Lists.newArrayList(view.intervalTree), indexer)));
    }

    @Override
    protected SSTableIntervalTree create(
            Interval<PartitionPosition, SSTableReader>[] minOrder,
            Interval<PartitionPosition, SSTableReader>[] maxOrder) {
        return new IndexedIntervalTree(List.of(minOrder), indexer);
    }

    @Override
    public List<SSTableReader> search(PartitionPosition point) {
        return point instanceof DecoratedKey partition ? index.get().search(partition) : super.search(point);
    }
}
