package dev.decant.node.bulk;

import static java.util.Objects.requireNonNull;

import dev.decant.bulk.wire.RpcThreads;
import dev.decant.protocol.port.WorkPriority;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.compaction.UnifiedCompactionStrategy;
import org.apache.cassandra.db.compaction.unified.UnifiedCompactionTask;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.io.sstable.ISSTableScanner;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.CompactionParams;
import org.apache.cassandra.schema.Schema;

/**
 * Unified compaction that lets loaded files gather before it merges them.
 *
 * <p>Flushed files hold versions of the same rows, so each costs a point read a seek and merging them frees space.
 * Loaded files hold different rows: each costs a read only a look at its Bloom filter, and merging them frees nothing.
 * Left to itself, compaction would rewrite a moved table several times over, on every replica.
 */
public final class DeferredCompaction extends UnifiedCompactionStrategy {
    /** A read looks at every file whose tokens lie on both sides of its own. */
    private static final int MOST_OF_SEVERAL = 128;

    /** Reads of other partitions never look at these, so they cost only their memory and file handles. */
    private static final int MOST_OF_ONE_PARTITION = 2048;

    private static final Duration LOOK_FOR_TABLES = Duration.ofSeconds(5);
    private static final AtomicInteger AWAITED = new AtomicInteger();

    private boolean choosing;

    public DeferredCompaction(ColumnFamilyStore store, Map<String, String> options) {
        super(store, options);
    }

    /** For the tables of Decant's keyspaces, and later ones too. */
    static void useForAll() {
        Executors.newSingleThreadScheduledExecutor(RpcThreads.named("bulk-tables"))
                .scheduleWithFixedDelay(
                        () -> Schema.instance.getUserKeyspaces().forEach(DeferredCompaction::useIn),
                        0,
                        LOOK_FOR_TABLES.toMillis(),
                        TimeUnit.MILLISECONDS);
    }

    private static void useIn(String keyspace) {
        Stream.of("rows", "lines")
                .map(table -> ColumnFamilyStore.getIfExists(keyspace, table))
                .filter(Objects::nonNull)
                .forEach(DeferredCompaction::use);
    }

    /** On this node only, until it restarts or the table's compaction is altered. The schema stays as it is. */
    static synchronized void use(ColumnFamilyStore store) {
        CompactionParams now = store.getCompactionStrategyManager().getCompactionParams();
        if (now.klass() == UnifiedCompactionStrategy.class) {
            Map<String, String> options = new HashMap<>(now.asMap());
            options.put(CompactionParams.Option.CLASS.toString(), DeferredCompaction.class.getName());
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

    /** A compaction takes its time, unless somebody waits for its end. */
    @Override
    public ScannerList getScanners(Collection<SSTableReader> files, Collection<Range<Token>> ranges) {
        if (ranges != null) {
            // The validation for a replica that is catching up. It writes nothing, and is urgent.
            return super.getScanners(files, ranges);
        }
        return new ScannerList(super.getScanners(files, ranges).scanners.stream()
                .<ISSTableScanner>map(scanner -> new ThrottledScanner(
                        scanner, () -> AWAITED.get() > 0 ? WorkPriority.OVERDUE : WorkPriority.COMPACTION))
                .toList());
    }

    static void hurryDuring(Runnable waiting) {
        AWAITED.incrementAndGet();
        try {
            waiting.run();
        } finally {
            AWAITED.decrementAndGet();
        }
    }

    @Override
    protected synchronized Set<SSTableReader> getSSTables() {
        Set<SSTableReader> all = super.getSSTables();
        if (!choosing) {
            return all;
        }
        Map<Boolean, List<SSTableReader>> loaded = all.stream()
                .filter(file -> file.getSSTableLevel() == StagedSSTable.LEVEL)
                .filter(file -> !cfs.getTracker().getCompacting().contains(file))
                .sorted(Comparator.comparingLong(SSTableReader::onDiskLength).reversed())
                .collect(Collectors.partitioningBy(file -> file.getFirst().equals(file.getLast())));
        Set<SSTableReader> due = new HashSet<>(all);
        spared(requireNonNull(loaded.get(true)), MOST_OF_ONE_PARTITION).forEach(due::remove);
        spared(requireNonNull(loaded.get(false)), MOST_OF_SEVERAL).forEach(due::remove);
        return due;
    }

    /** Once there are too many the smaller half goes: merging it makes as much room, for the least work. */
    private static List<SSTableReader> spared(List<SSTableReader> largestFirst, int most) {
        return largestFirst.size() < most ? largestFirst : largestFirst.subList(0, most / 2);
    }
}
