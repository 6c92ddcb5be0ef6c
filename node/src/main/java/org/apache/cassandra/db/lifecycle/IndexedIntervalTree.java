package org.apache.cassandra.db.lifecycle;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.PartitionPosition;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.utils.Interval;
import org.jspecify.annotations.Nullable;

/**
 * Lets another index say which SSTables a read of one partition must look at. Cassandra's tree, which it would build
 * anew for each file that comes, is built only when something else asks. It is a back door like those of
 * {@code dev.decant.node.internals}, and lies here because only this package can extend the tree.
 */
public final class IndexedIntervalTree extends SSTableIntervalTree {
    /** Immutable. */
    public interface Index {
        /** At least those of the files that hold the partition. */
        List<SSTableReader> search(DecoratedKey partition);

        Index with(List<SSTableReader> added);
    }

    private final List<SSTableReader> files;
    private final Function<List<SSTableReader>, Index> indexer;
    private final Index index;
    private final Supplier<SSTableIntervalTree> tree;

    private IndexedIntervalTree(List<SSTableReader> files, Function<List<SSTableReader>, Index> indexer, Index index) {
        // So every method that is inherited would find no file.
        super(List.of());
        this.files = files;
        this.indexer = indexer;
        this.index = index;
        tree = Suppliers.memoize(() -> buildSSTableIntervalTree(files));
    }

    /** The table's files are indexed anew now, and whenever some are removed. */
    public static void install(Tracker tracker, Function<List<SSTableReader>, Index> indexer) {
        tracker.apply(view -> {
            List<SSTableReader> files = List.copyOf(view.sstables);
            return new View(
                    view.liveMemtables,
                    view.flushingMemtables,
                    view.sstablesMap,
                    view.compactingMap,
                    new IndexedIntervalTree(files, indexer, indexer.apply(files)));
        });
    }

    @Override
    public SSTableIntervalTree update(
            Interval<PartitionPosition, SSTableReader> @Nullable [] removals,
            Interval<PartitionPosition, SSTableReader> @Nullable [] additions) {
        List<SSTableReader> next = new ArrayList<>(files);
        boolean hasRemoved = !filesOf(removals).isEmpty() && next.removeAll(Set.copyOf(filesOf(removals)));
        next.addAll(filesOf(additions));
        return new IndexedIntervalTree(
                next, indexer, hasRemoved ? indexer.apply(next) : index.with(filesOf(additions)));
    }

    private static List<SSTableReader> filesOf(Interval<PartitionPosition, SSTableReader> @Nullable [] intervals) {
        return intervals == null ? List.of() : Lists.transform(List.of(intervals), interval -> interval.data);
    }

    @Override
    public List<SSTableReader> search(PartitionPosition point) {
        return point instanceof DecoratedKey partition
                ? index.search(partition)
                : tree.get().search(point);
    }

    @Override
    public List<SSTableReader> search(Interval<PartitionPosition, SSTableReader> range) {
        return tree.get().search(range);
    }

    @Override
    public Iterator<Interval<PartitionPosition, SSTableReader>> iterator() {
        return tree.get().iterator();
    }

    @Override
    public PartitionPosition min() {
        return tree.get().min();
    }

    @Override
    public PartitionPosition max() {
        return tree.get().max();
    }

    @Override
    public int intervalCount() {
        return files.size();
    }

    @Override
    public boolean isEmpty() {
        return files.isEmpty();
    }
}
