package dev.decant.node.compaction;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.node.admission.BackgroundBudget;
import dev.decant.node.bulk.DataDisks;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.bulk.WriteHook;
import dev.decant.node.compaction.CompactionPolicy.Kind;
import dev.decant.node.compaction.CompactionPolicy.Pick;
import dev.decant.node.compaction.CompactionPolicy.Room;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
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
import java.util.function.Supplier;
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
import org.apache.cassandra.io.sstable.format.SSTableFormat.Components;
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

    /** A batch's loads and purges come in waves, and not each wave should have files written for it. */
    private static final Duration QUIET = Duration.ofSeconds(30);

    // Cassandra deletes a compaction's inputs on a thread of its own, which asks no budget.
    private static final long NANOS_TO_DELETE_A_FILE = 1_000_000;
    private static final double NANOS_TO_DELETE_A_BYTE = 0.2;

    private final Duration quiet;
    private final Supplier<Room> room;
    private final PurgedStorages purged = new PurgedStorages();
    private final LoadFlusher flusher = new LoadFlusher();
    private final Map<SSTableReader, SSTableSummary> summaries = new ConcurrentHashMap<>();
    private final Map<Kind, Semaphore> freeThreads = new EnumMap<>(Kind.class);
    private final Executor threads = Executors.newCachedThreadPool(RpcThreads.named("compactor"));
    private final Semaphore wakeUp = new Semaphore(0);
    private final Set<SSTableReader> failedLately = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .expireAfterWrite(AFTER_A_FAILURE)
            .<SSTableReader, Boolean>build()
            .asMap());

    /** What a round saw as it began, and how much work it found. */
    private record Round(long lastPurgeAt, Set<SSTableReader> files, int due) {}

    private volatile Round last = new Round(purged.lastSeenAt(), Set.of(), 0);

    public Compactor() {
        this(QUIET, () -> Room.of(DataDisks.freeBytes(), DataDisks.usedBytes()));
    }

    /** @param quiet after how long without a load or a purge no more are expected */
    Compactor(Duration quiet, Supplier<Room> room) {
        this.room = room;
        this.quiet = quiet;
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
        WriteHook.onPurge((storageId, micros) -> purged.add(storageId));
        WriteHook.onLoad(flusher::add);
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
        // In this order, since a flush ends by bringing a file.
        return (flusher.owesFlush() ? 1 : 0) + due() + CompactionManager.instance.getPendingTasks();
    }

    /** What the last round has not seen may be work. */
    private int due() {
        Round seen = last;
        boolean hasNews = purged.lastSeenAt() != seen.lastPurgeAt()
                || tables("rows").stream().anyMatch(store -> !seen.files().containsAll(store.getLiveSSTables()));
        return Math.max(hasNews ? 1 : 0, seen.due());
    }

    private void round() {
        takeOverTables();
        flusher.flushIfIdleFor(quiet);
        if (due() == 0) {
            return;
        }
        long lastPurgeAt = purged.lastSeenAt();
        int due = 0;
        Set<SSTableReader> live = new HashSet<>();
        for (ColumnFamilyStore store : tables("rows")) {
            RowTable table = RowTable.of(store.getKeyspaceName());
            View view = store.getTracker().getView();
            live.addAll(view.liveSSTables());
            due += startDue(
                    table,
                    summarize(table, view.liveSSTables()),
                    Sets.newHashSet(view.select(SSTableSet.NONCOMPACTING)));
        }
        // A replaced file takes its space until its last reader has let go.
        summaries
                .keySet()
                .removeIf(file -> !live.contains(file)
                        && !file.descriptor.fileFor(Components.DATA).exists());
        boolean isSettled = summaries.keySet().equals(live);
        last = new Round(lastPurgeAt, live, Math.max(due, isSettled ? 0 : 1));
        BackgroundBudget.NODE.admit(WorkPriority.COMPACTION, 0);
    }

    private List<SSTableSummary> summarize(RowTable table, Set<SSTableReader> files) {
        List<SSTableReader> fresh = files.stream()
                .filter(file -> !isSummarized(file) && !failedLately.contains(file))
                .toList();
        fresh.forEach(file -> attempt(() -> summarize(file), List.of(file)));
        if (!fresh.isEmpty()) {
            IndexedIntervalTree.install(table.store().getTracker(), live -> SSTablesByStorage.of(live, summaries));
        }
        return files.stream().map(summaries::get).filter(Objects::nonNull).toList();
    }

    private boolean isSummarized(SSTableReader file) {
        SSTableSummary summary = summaries.get(file);
        return summary != null && summary.isOf(file);
    }

    private void summarize(SSTableReader file) {
        Ref<SSTableReader> held = file.tryRef();
        if (held != null) {
            try {
                // The tombstones in a compaction's output were seen in its inputs.
                summaries.put(file, SSTableSummary.read(file, purged.isCompacted(file) ? id -> {} : purged::add));
            } finally {
                held.release();
            }
        }
    }

    /** Says how many compactions are due, and one more if others are under way or soon due. */
    private int startDue(RowTable table, List<SSTableSummary> files, Set<SSTableReader> idle) {
        CompactionPolicy policy = new CompactionPolicy(files, purged);
        List<Pick> picks = policy.picks(
                files.stream().filter(file -> idle.contains(file.file())).toList(),
                System.nanoTime() - purged.lastSeenAt() >= quiet.toNanos(),
                room.get());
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
                BackgroundBudget.NODE.admit(pick.priority(), 0, nanosToDelete(inputs));
                free.release();
                wakeUp.release();
            });
        }
        boolean hasMore = files.stream().anyMatch(file -> !idle.contains(file.file())) || policy.owesSpace();
        return picks.size() + (hasMore ? 1 : 0);
    }

    private static long nanosToDelete(List<SSTableReader> files) {
        return files.stream()
                .mapToLong(file -> NANOS_TO_DELETE_A_FILE + (long) (NANOS_TO_DELETE_A_BYTE * file.onDiskLength()))
                .sum();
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
