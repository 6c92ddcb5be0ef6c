package dev.decant.node.bulk;

import com.google.common.collect.Streams;
import dev.decant.bulk.LoggedChange;
import dev.decant.node.changes.ChangeLogFolder;
import dev.decant.node.internals.SSTableInternals;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.row.HashRange;
import java.io.IOError;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.lifecycle.View;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.io.sstable.ISSTableScanner;
import org.apache.cassandra.io.sstable.KeyReader;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.INotificationConsumer;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.apache.cassandra.notifications.SSTableListChangedNotification;
import org.apache.cassandra.utils.concurrent.Refs;

/**
 * Logs the rows that reach this node in files. An SSTable is <em>covered</em> once the log has all its rows: that of a
 * flush at once, that of a compaction if its inputs were, and any other when each of its partitions has been logged.
 */
final class SSTableChanges implements INotificationConsumer {
    private static final Duration POLL = Duration.ofMillis(1);
    private static final Duration LONGEST_WAIT_FOR_NOTICE = Duration.ofSeconds(30);

    private final ChangeLogFolder folder;
    private final DigestCache digests;
    private final Set<ColumnFamilyStore> watched = ConcurrentHashMap.newKeySet();

    /** With their names, which are dear to make for thousands of files. */
    private final Map<SSTableReader, String> covered = new HashMap<>();

    /** A view never changes, so only the first mark after a new one must look at every file. */
    private final Set<View> coveredViews = Collections.newSetFromMap(new WeakHashMap<>());

    /** Before any flush or compaction of this run, or its output would pass for a file that brought new rows. */
    SSTableChanges(ChangeLogFolder folder, DigestCache digests, List<ColumnFamilyStore> stores) {
        this.digests = digests;
        this.folder = folder;
        synchronized (this) {
            watched.addAll(stores);
            stores.forEach(store -> store.getTracker().subscribe(this));
            present().forEach(file -> covered.put(file, name(file)));
            folder.coveredAtStart().ifPresent(names -> covered.values().retainAll(names));
            // Even with no table yet, or the next start could not continue the log.
            folder.cover(covered.values());
            for (ColumnFamilyStore store : stores) {
                List<SSTableReader> files = uncovered(store);
                files.forEach(this::logAsWrites);
                cover(files);
            }
        }
    }

    /** For a table that was made after the start. */
    void watch(ColumnFamilyStore store) {
        if (!watched.contains(store) && watched.add(store)) {
            store.getTracker().subscribe(this);
            logUncovered(store);
        }
    }

    @Override
    public synchronized void handleNotification(INotification notification, Object sender) {
        if (notification instanceof SSTableAddedNotification addition) {
            if (addition.memtable().isEmpty()) {
                addition.added.forEach(this::log);
            }
            cover(Streams.stream(addition.added).toList());
        } else if (notification instanceof SSTableListChangedNotification rewrite) {
            if (!rewrite.removed.stream().allMatch(this::isCovered)) {
                rewrite.added.forEach(this::log);
            }
            rewrite.added.forEach(file -> covered.put(file, name(file)));
            covered.keySet().retainAll(present());
            folder.cover(covered.values());
        }
    }

    /**
     * Returns once every SSTable that reads could see at the call is covered. Cassandra shows a file to reads before it
     * gives notice of it, and only the notice tells a flush or a compaction from new rows.
     */
    void awaitCovered(ColumnFamilyStore store) {
        long start = System.nanoTime();
        while (!uncovered(store).isEmpty()) {
            if (System.nanoTime() - start > LONGEST_WAIT_FOR_NOTICE.toNanos()) {
                logUncovered(store);
                return;
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private synchronized void logUncovered(ColumnFamilyStore store) {
        List<SSTableReader> files = uncovered(store);
        files.forEach(this::log);
        cover(files);
    }

    /** The canonical set has a running compaction's inputs, and not its unfinished output. */
    private synchronized List<SSTableReader> uncovered(ColumnFamilyStore store) {
        View view = store.getTracker().getView();
        if (coveredViews.contains(view)) {
            return List.of();
        }
        List<SSTableReader> files = Streams.stream(view.select(SSTableSet.CANONICAL))
                .filter(file -> !isCovered(file))
                .toList();
        if (files.isEmpty()) {
            coveredViews.add(view);
        }
        return files;
    }

    private boolean isCovered(SSTableReader file) {
        return covered.containsKey(file);
    }

    private void cover(Collection<SSTableReader> files) {
        files.forEach(file -> covered.put(file, name(file)));
        folder.coverMore(files.stream().map(covered::get).toList());
    }

    /** With the inputs of a compaction that has ended, until it has given notice. */
    private Set<SSTableReader> present() {
        return watched.stream()
                .flatMap(store -> Streams.stream(
                        SSTableInternals.liveOrCompacting(store.getTracker().getView())))
                .collect(Collectors.toSet());
    }

    private void log(SSTableReader file) {
        try (Refs<SSTableReader> held = Refs.ref(List.of(file));
                KeyReader keys = file.keyReader()) {
            HashRange range = RowTable.hashesOf(file);
            for (; !keys.isExhausted(); keys.advance()) {
                List<LoggedChange> changes = RowTable.changes(keys.key(), List.of(range), Source.FILE);
                folder.log().append(file.getKeyspaceName(), changes);
                changes.forEach(
                        change -> digests.changed(change.storageId(), change.range(), file.descriptor.id.toString()));
            }
        } catch (IOException | RuntimeException e) {
            folder.log().discard(e);
            digests.forgetAll();
        }
    }

    /**
     * For a file that a kill left uncovered. It may be a flush, or be made from one, whose entries were still in memory. The
     * commit log's replay passes over those rows, and of a {@code FILE} nothing is sent to the other sites.
     */
    private void logAsWrites(SSTableReader file) {
        try (Refs<SSTableReader> held = Refs.ref(List.of(file));
                ISSTableScanner partitions = file.getScanner()) {
            while (partitions.hasNext()) {
                try (UnfilteredRowIterator rows = partitions.next()) {
                    ByteBuffer key = rows.partitionKey().getKey();
                    rows.forEachRemaining(row -> folder.log()
                            .append(
                                    file.getKeyspaceName(),
                                    RowTable.changes(key, List.of(RowTable.hashOf(row)), Source.LOCAL_WRITE)));
                }
            }
        } catch (RuntimeException | IOError e) {
            folder.log().discard(new IOException("cannot list the rows of " + file, e));
        }
    }

    private static String name(SSTableReader file) {
        return file.descriptor.directory.name() + "/" + file.descriptor.id;
    }
}
