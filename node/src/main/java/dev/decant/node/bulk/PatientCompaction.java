package dev.decant.node.bulk;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.compaction.UnifiedCompactionStrategy;
import org.apache.cassandra.db.compaction.unified.UnifiedCompactionTask;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.CompactionParams;

/**
 * Unified compaction that lets loaded files gather before it merges them.
 *
 * <p>Flushed files hold versions of the same rows, so each costs a point read a seek and merging them frees space.
 * Loaded files hold different rows: each costs a read only a look at its Bloom filter, and merging them frees nothing.
 * Left to itself, compaction would rewrite a moved table several times over, on every replica.
 */
public final class PatientCompaction extends UnifiedCompactionStrategy {
    /** A read looks at every file whose tokens lie on both sides of its own. */
    private static final int MOST_OF_SEVERAL = 128;

    /** Reads of other partitions never look at these, so they cost only their memory and file handles. */
    private static final int MOST_OF_ONE_PARTITION = 2048;

    private boolean choosing;

    public PatientCompaction(ColumnFamilyStore store, Map<String, String> options) {
        super(store, options);
    }

    /** On this node only, until it restarts or the table's compaction is altered. The schema stays as it is. */
    static synchronized void use(ColumnFamilyStore store) {
        CompactionParams now = store.getCompactionStrategyManager().getCompactionParams();
        if (now.klass() == UnifiedCompactionStrategy.class) {
            Map<String, String> options = new HashMap<>(now.asMap());
            options.put(CompactionParams.Option.CLASS.toString(), PatientCompaction.class.getName());
            store.setCompactionParameters(options);
        }
    }

    @Override
    public synchronized UnifiedCompactionTask getNextBackgroundTask(long gcBefore) {
        choosing = true;
        try {
            return super.getNextBackgroundTask(gcBefore);
        } finally {
            choosing = false;
        }
    }

    @Override
    protected synchronized Set<SSTableReader> getSSTables() {
        Set<SSTableReader> all = super.getSSTables();
        if (!choosing) {
            return all;
        }
        Map<Boolean, List<SSTableReader>> loaded = all.stream()
                .filter(file -> file.getSSTableLevel() == Crate.LEVEL)
                .filter(file -> !cfs.getTracker().getCompacting().contains(file))
                .sorted(Comparator.comparingLong(SSTableReader::onDiskLength).reversed())
                .collect(Collectors.partitioningBy(file -> file.getFirst().equals(file.getLast())));
        Set<SSTableReader> due = new HashSet<>(all);
        spared(loaded.get(true), MOST_OF_ONE_PARTITION).forEach(due::remove);
        spared(loaded.get(false), MOST_OF_SEVERAL).forEach(due::remove);
        return due;
    }

    /** Once there are too many the smaller half goes: merging it makes as much room, for the least work. */
    private static List<SSTableReader> spared(List<SSTableReader> largestFirst, int most) {
        return largestFirst.size() < most ? largestFirst : largestFirst.subList(0, most / 2);
    }
}
