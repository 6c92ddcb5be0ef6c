package dev.decant.node.compaction;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.bulk.WriteHook;
import dev.decant.node.compaction.CompactionPolicy.Kind;
import dev.decant.node.compaction.CompactionPolicy.Pick;
import dev.decant.protocol.port.Unavailable;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.compaction.CompactionInterruptedException;
import org.apache.cassandra.db.compaction.CompactionManager;
import org.apache.cassandra.db.compaction.OperationType;
import org.apache.cassandra.db.compaction.UnifiedCompactionStrategy;
import org.apache.cassandra.db.lifecycle.IndexedIntervalTree;
import org.apache.cassandra.db.lifecycle.LifecycleTransaction;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.CompactionParams;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.JVMStabilityInspector;
import org.apache.cassandra.utils.concurrent.Ref;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts the placements' tables in Cassandra's place, and gives back the space of purged storages. Each second it
 * summarizes the files that are new, asks the {@link CompactionPolicy} what is due, and starts that. Nobody tells it of
 * a purge but the tombstones, so a restart loses nothing.
 */
public final class Compactor {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);

    private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(1);
    private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(10);
    private static final int THREADS_A_KIND = 2;

    private final PurgedStorages purged = new PurgedStorages();
    private final Map<SSTableReader, SSTableSummary> summaries = new ConcurrentHashMap<>();
    private final Map<Kind, Semaphore> freeThreads = new EnumMap<>(Kind.class);
    private final Executor threads = Executors.newCachedThreadPool(RpcThreads.named("compactor"));
    private final Semaphore wakeUp = new Semaphore(0);
    private final Set<SSTableReader> failedLately = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .expireAfterWrite(AFTER_A_FAILURE)
            .<SSTableReader, Boolean>build()
            .asMap());

    // As of the last round.
    private volatile int due;
    private volatile Set<SSTableReader> known = Set.of();

    public Compactor() {
        Stream.of(Kind.values()).forEach(kind -> freeThreads.put(kind, new Semaphore(THREADS_A_KIND)));
    }

    /**
     * Call it before Cassandra's own compaction can start, which would mix all storages again. It holds on this node
     * only: the schema stays fit for rings of stock nodes.
     */
    public static void takeOverTables() {
        for (ColumnFamilyStore store : tables("rows")) {
            if (store.getCompactionStrategyManager().getCompactionParams().isEnabled()) {
                // This one flushes into a single file.
                store.setCompactionParameters(Map.of("class", "SizeTieredCompactionStrategy", "enabled", "false"));
            }
        }
        for (ColumnFamilyStore store : tables("lines")) {
            CompactionParams now = store.getCompactionStrategyManager().getCompactionParams();
            if (now.klass() == UnifiedCompactionStrategy.class) {
                Map<String, String> options = new HashMap<>(now.asMap());
                options.put("class", BudgetedUnifiedCompaction.class.getName());
                store.setCompactionParameters(options);
            }
        }
    }

    private static List<ColumnFamilyStore> tables(String name) {
        return Schema.instance.getUserKeyspaces().stream()
                .map(keyspace -> ColumnFamilyStore.getIfExists(keyspace, name))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Only once every read of an index is checked, since reads come to rely on the summaries. */
    public void start() {
        WriteHook.onPurge(purged::add);
        threads.execute(() -> {
            while (!StorageService.instance.isShutdown()) {
                attempt(this::round, List.of());
                if (Uninterruptibles.tryAcquireUninterruptibly(wakeUp, BETWEEN_ROUNDS)) {
                    wakeUp.drainPermits();
                }
            }
        });
    }

    /** How many compactions are under way or due. It is 0 only once the space of all purges is back, as far as it will be. */
    public int pending() {
        boolean hasNews = purged.isArriving()
                || tables("rows").stream().anyMatch(store -> !known.containsAll(store.getLiveSSTables()));
        return Math.max(hasNews ? 1 : 0, due) + CompactionManager.instance.getPendingTasks();
    }

    private void round() {
        takeOverTables();
        int count = purged.isArriving() ? 1 : 0;
        Set<SSTableReader> all = new HashSet<>();
        for (ColumnFamilyStore store : tables("rows")) {
            RowTable table = RowTable.of(store.getKeyspaceName());
            View view = store.getTracker().getView();
            all.addAll(view.liveSSTables());
            count += startDue(
                    table,
                    summarize(table, view.liveSSTables()),
                    Sets.newHashSet(view.select(SSTableSet.NONCOMPACTING)));
        }
        summaries.keySet().retainAll(all);
        due = count;
        known = all;
    }

    private List<SSTableSummary> summarize(RowTable table, Set<SSTableReader> files) {
        List<SSTableReader> fresh = files.stream()
                .filter(file -> !summaries.containsKey(file) && !failedLately.contains(file))
                .toList();
        fresh.forEach(file -> attempt(() -> summarize(table, file), List.of(file)));
        if (!fresh.isEmpty()) {
            IndexedIntervalTree.install(table.store().getTracker(), live -> new SSTablesByStorage(live, summaries));
        }
        return files.stream().map(summaries::get).filter(Objects::nonNull).toList();
    }

    private void summarize(RowTable table, SSTableReader file) {
        Ref<SSTableReader> held = file.tryRef();
        if (held != null) {
            try {
                summaries.put(
                        file,
                        SSTableSummary.read(
                                file,
                                key -> purged.add(
                                        RowTable.storageId(key.getKey()),
                                        table.tombstoneOf(key).markedForDeleteAt())));
            } finally {
                held.release();
            }
        }
    }

    /** Says how many compactions are due, and one more if earlier ones are under way. */
    private int startDue(RowTable table, List<SSTableSummary> files, Set<SSTableReader> idle) {
        CompactionPolicy policy = new CompactionPolicy(files, purged);
        List<Pick> picks = policy.picks(
                files.stream().filter(file -> idle.contains(file.file())).toList());
        for (Pick pick : picks) {
            List<SSTableReader> inputs =
                    pick.inputs().stream().map(SSTableSummary::file).toList();
            Semaphore free = Objects.requireNonNull(freeThreads.get(pick.kind()));
            if (!Collections.disjoint(failedLately, inputs) || !free.tryAcquire()) {
                continue;
            }
            LifecycleTransaction transaction = table.store().getTracker().tryModify(inputs, OperationType.COMPACTION);
            threads.execute(() -> {
                attempt(
                        () -> {
                            try (transaction) {
                                if (transaction != null) {
                                    new SplittingCompaction(table, pick, policy, purged, transaction).run();
                                }
                            }
                        },
                        inputs);
                free.release();
                wakeUp.release();
            });
        }
        return picks.size() + (files.stream().allMatch(file -> idle.contains(file.file())) ? 0 : 1);
    }

    private void attempt(Runnable work, List<SSTableReader> files) {
        try {
            work.run();
        } catch (CompactionInterruptedException stopped) {
            LOG.info("{}", stopped.getMessage());
        } catch (Unavailable full) {
            failedLately.addAll(files);
            LOG.warn("A compaction of {} files must wait, as {}", files.size(), full.getMessage());
        } catch (RuntimeException | Error failure) {
            failedLately.addAll(files);
            LOG.warn("A compaction failed, and will be tried again", failure);
            // Damage and a failed disk go to the node's handler.
            JVMStabilityInspector.inspectThrowable(failure);
        }
    }
}
