package dev.decant.node.integrity;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.node.internals.CommitLogInternals;
import dev.decant.node.internals.FileHooks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Directories;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogSegment;
import org.apache.cassandra.db.lifecycle.LifecycleTransaction;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.io.FSWriteError;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.format.SSTableFormat.Components;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.INotificationConsumer;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.apache.cassandra.notifications.SSTableDeletingNotification;
import org.apache.cassandra.notifications.SSTableListChangedNotification;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.SchemaChangeListener;
import org.apache.cassandra.schema.SchemaConstants;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.JVMStabilityInspector;
import org.apache.cassandra.utils.SyncUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link Inventory} to the files that acknowledged rows rest on: the SSTables of Decant's tables and of the
 * schema, and each segment of the commit log from its first write on.
 */
public final class InventoryKeeper implements INotificationConsumer, SchemaChangeListener {
    private static final Logger LOG = LoggerFactory.getLogger(InventoryKeeper.class);
    private static final String SEGMENTS = "commitlog/";

    private final Path dataDir;
    private final Inventory inventory;

    /** A compaction can take a new file, and be done with it, before the notice that it is there. */
    private final Set<Descriptor> leaving = Collections.newSetFromMap(new WeakHashMap<>());

    private volatile long lastListedSegment;

    public InventoryKeeper(Path dataDir, Inventory inventory) {
        this.dataDir = dataDir;
        this.inventory = inventory;
    }

    /**
     * A listed file that Cassandra has deleted as it started, or an SSTable that it has passed over: it goes on without
     * any that it fails to open. Ask before the first flush or compaction.
     */
    public Optional<Path> unopened() {
        return inventory
                .missing("")
                .or(() -> tables().flatMap(InventoryKeeper::unopenedOf).findFirst());
    }

    private static Stream<Path> unopenedOf(ColumnFamilyStore table) {
        Set<Descriptor> open =
                table.getLiveSSTables().stream().map(file -> file.descriptor).collect(Collectors.toSet());
        return table
                .getDirectories()
                .sstableLister(Directories.OnTxnErr.IGNORE)
                .skipTemporary(true)
                .list()
                .keySet()
                .stream()
                .filter(sstable -> !open.contains(sstable))
                .map(sstable -> sstable.fileFor(Components.DATA).toPath())
                .filter(Files::exists);
    }

    /** Before the commit log is replayed. Its old segments leave the list now: a start that ends halfway proves nothing. */
    public void start() {
        record(() -> inventory.replace(List.of()));
        Schema.instance.registerListener(this);
        tables().forEach(this::watch);
        FileHooks.beforeCommitting(this::exchange);
        CommitLogInternals.beforeEachAcknowledgement(this::list);
        CommitLogInternals.beforeDeletingSegment(this::unlist);
        StorageService.instance.addPostShutdownHook(this::unlistFlushedSegments);
        Executors.newSingleThreadScheduledExecutor(RpcThreads.named("commitlog-watch"))
                .scheduleWithFixedDelay(this::flushIfASegmentIsGone, 1, 1, TimeUnit.SECONDS);
    }

    private static Stream<ColumnFamilyStore> tables() {
        return Schema.instance.getKeyspaces().stream()
                .filter(InventoryKeeper::isListed)
                .flatMap(keyspace -> Keyspace.open(keyspace).getColumnFamilyStores().stream());
    }

    private static boolean isListed(String keyspace) {
        return !SchemaConstants.isSystemKeyspace(keyspace) || keyspace.equals(SchemaConstants.SCHEMA_KEYSPACE_NAME);
    }

    @Override
    public void onCreateTable(TableMetadata table) {
        if (isListed(table.keyspace)) {
            Optional.ofNullable(ColumnFamilyStore.getIfExists(table.id)).ifPresent(this::watch);
        }
    }

    private synchronized void watch(ColumnFamilyStore table) {
        table.getTracker().subscribe(this);
        list(table.getSSTables(SSTableSet.NONCOMPACTING));
    }

    /** The notice that the compaction has ended, or was aborted, lists the files that remain. */
    private synchronized void exchange(LifecycleTransaction compaction) {
        Set<SSTableReader> remaining = Sets.newHashSet(compaction.current());
        List<SSTableReader> inputs = compaction.originals().stream()
                .filter(file -> isListed(file.descriptor.ksname) && !remaining.contains(file))
                .toList();
        if (!inputs.isEmpty()) {
            inputs.forEach(file -> leaving.add(file.descriptor));
            record(() -> inventory.exchange(
                    inputs.stream().map(InventoryKeeper::pathOf).toList(),
                    remaining.stream().map(InventoryKeeper::pathOf).toList()));
        }
    }

    /** Cassandra gives notice of a new file after its transaction has committed, and of an old one before. */
    @Override
    public synchronized void handleNotification(INotification notification, Object sender) {
        if (notification instanceof SSTableAddedNotification flushedOrReceived) {
            list(flushedOrReceived.added);
        } else if (notification instanceof SSTableDeletingNotification old) {
            leaving.add(old.deleting.descriptor);
            record(() -> inventory.remove(pathOf(old.deleting)));
        } else if (notification instanceof SSTableListChangedNotification rewrite) {
            // One that was aborted gives its inputs back.
            rewrite.added.forEach(file -> leaving.remove(file.descriptor));
            list(rewrite.added);
        }
    }

    private void list(Iterable<SSTableReader> files) {
        record(() -> inventory.add(Streams.stream(files)
                .filter(file -> !leaving.contains(file.descriptor) && !file.isMarkedCompacted())
                .map(InventoryKeeper::pathOf)
                .toList()));
    }

    private static String pathOf(SSTableReader file) {
        return "data/" + SSTableFiles.of(file.descriptor).name() + SSTableFiles.DATA;
    }

    private void list(CommitLogSegment segment) {
        if (segment.id != lastListedSegment) {
            listOnce(segment);
        }
    }

    private synchronized void listOnce(CommitLogSegment segment) {
        if (segment.id != lastListedSegment) {
            SyncUtil.trySyncDir(new File(segment.getPath()).parent());
            record(() -> inventory.add(List.of(SEGMENTS + segment.getName())));
            lastListedSegment = segment.id;
        }
    }

    private void unlist(String segment) {
        record(() -> inventory.remove(SEGMENTS + segment));
    }

    /** A clean stop leaves a last segment, which holds only Cassandra's notes on itself. */
    private void unlistFlushedSegments() {
        for (CommitLogSegment segment : CommitLogInternals.activeSegments(CommitLog.instance)) {
            if (segment.getDirtyTableIds().stream()
                    .map(Schema.instance::getTableMetadata)
                    .filter(Objects::nonNull)
                    .noneMatch(table -> isListed(table.keyspace))) {
                unlist(segment.getName());
            }
        }
    }

    /** Its rows are still in memory, so nothing is lost yet. */
    private void flushIfASegmentIsGone() {
        inventory
                .missing(SEGMENTS)
                .filter(gone -> !StorageService.instance.isShutdown())
                .ifPresent(gone -> {
                    LOG.error("{} has been deleted: flushing the rows that it held", gone);
                    CommitLog.instance.forceRecycleAllSegments();
                });
    }

    /** A node that cannot write ends. */
    private void record(DiskAction change) {
        try {
            change.run();
        } catch (IOException e) {
            FSWriteError failure = new FSWriteError(e, dataDir);
            JVMStabilityInspector.inspectThrowable(failure);
            throw failure;
        }
    }
}
