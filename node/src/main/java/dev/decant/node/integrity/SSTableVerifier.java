package dev.decant.node.integrity;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.RateLimiter;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.node.admission.BackgroundBudget;
import dev.decant.node.catchup.DiskState;
import dev.decant.node.internals.SuspectMarks;
import dev.decant.protocol.port.WorkPriority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.Directories;
import org.apache.cassandra.db.Keyspace;
import org.apache.cassandra.db.compaction.CompactionManager;
import org.apache.cassandra.db.compaction.CompactionTask;
import org.apache.cassandra.db.compaction.OperationType;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.notifications.INotification;
import org.apache.cassandra.notifications.INotificationConsumer;
import org.apache.cassandra.notifications.SSTableAddedNotification;
import org.apache.cassandra.notifications.SSTableListChangedNotification;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.SchemaChangeListener;
import org.apache.cassandra.schema.TableMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the {@link ComponentChecksums} of each SSTable, and has its reads checked. It also rereads all of them, slowly
 * and for ever, so that damage which no client meets is mended while the other replicas still have the rows.
 */
public final class SSTableVerifier implements INotificationConsumer, SchemaChangeListener {
    private static final Logger LOG = LoggerFactory.getLogger(SSTableVerifier.class);
    /** A terabyte in three days. */
    private static final int BYTES_PER_SECOND = 4 << 20;

    private static final Duration BETWEEN_PASSES = Duration.ofSeconds(20);
    private static final int MOST_SECONDS_AS_SUSPECT = 512;

    /** For how long an SSTable has been a suspect in all, and for how long it has been none since. */
    private record Seconds(int suspect, int quiet) {
        static final Seconds NONE = new Seconds(0, 0);

        /** Faults of long ago must not put off the look at a new one. */
        Seconds afterQuiet() {
            return quiet < MOST_SECONDS_AS_SUSPECT ? new Seconds(suspect, quiet + 1) : NONE;
        }
    }

    private final Path dataDir;
    private final BiConsumer<SSTableFiles, String> onDamage;
    private final Map<SSTableReader, Seconds> secondsAsSuspect = new WeakHashMap<>();
    private final Set<SSTableReader> damaged =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
    private final RateLimiter pace = RateLimiter.create(BYTES_PER_SECOND);

    SSTableVerifier(Path dataDir, BiConsumer<SSTableFiles, String> onDamage) {
        this.dataDir = dataDir;
        this.onDamage = onDamage;
    }

    /** Before any compaction runs, and before the node listens: it serves repairs even while it catches up. */
    public static void start(Path dataDir, DiskErrorHandler errors, DiskState disk) {
        SSTableVerifier verifier = new SSTableVerifier(dataDir, errors::handleDamaged);
        verifier.rewriteUnchecked(/* onlyIfThereIsRoom= */ disk != DiskState.DAMAGED);
        Schema.instance.registerListener(verifier);
        ColumnFamilyStore.all().forEach(verifier::watch);
        long rest = BETWEEN_PASSES.toMillis();
        Executors.newSingleThreadScheduledExecutor(RpcThreads.named("sstable-verifier"))
                .scheduleWithFixedDelay(verifier::rereadAll, rest, rest, TimeUnit.MILLISECONDS);
        Executors.newSingleThreadScheduledExecutor(RpcThreads.named("suspect-verifier"))
                .scheduleWithFixedDelay(verifier::rereadSuspects, 1, 1, TimeUnit.SECONDS);
    }

    /**
     * Nothing vouches for the filter and indexes of an SSTable that has
     * lost its checksums. Its data has a digest, and a compaction builds the rest from that alone.
     */
    private void rewriteUnchecked(boolean onlyIfThereIsRoom) {
        for (String keyspace : Schema.instance.getUserKeyspaces()) {
            for (ColumnFamilyStore table : Keyspace.open(keyspace).getColumnFamilyStores()) {
                finished(table).stream()
                        .filter(reader -> lacksChecksums(dataDir, filesOf(reader)))
                        .filter(reader -> !onlyIfThereIsRoom || hasRoomToRewrite(reader))
                        .filter(this::guardDataByItsDigest)
                        .map(reader -> table.getTracker().tryModify(reader, OperationType.COMPACTION))
                        .filter(Objects::nonNull)
                        .forEach(rewrite -> new CompactionTask(table, rewrite, CompactionManager.NO_GC)
                                .setUserDefined(true)
                                .execute(CompactionManager.instance.active));
            }
        }
    }

    private boolean guardDataByItsDigest(SSTableReader reader) {
        try {
            ChunkChecksums.take(reader).guard(reader);
            return true;
        } catch (IOException fault) {
            if (!SSTableFiles.isDamage(fault)) {
                throw new UncheckedIOException(fault);
            }
            report(reader, fault);
            return false;
        }
    }

    /** A full disk is one reason for which checksums are not saved, and must not keep the node from starting. */
    private static boolean hasRoomToRewrite(SSTableReader reader) {
        return new Directories.DataDirectory(reader.descriptor.directory).getAvailableSpace()
                > 2 * reader.bytesOnDisk();
    }

    private static boolean lacksChecksums(Path dataDir, SSTableFiles sstable) {
        try {
            return ComponentChecksums.load(ComponentChecksums.fileFor(dataDir, sstable))
                    .isEmpty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onCreateTable(TableMetadata table) {
        Optional.ofNullable(ColumnFamilyStore.getIfExists(table.id)).ifPresent(this::watch);
    }

    private void watch(ColumnFamilyStore table) {
        table.getTracker().subscribe(this);
        finished(table).forEach(this::protect);
    }

    @Override
    public void handleNotification(INotification notification, Object sender) {
        if (notification instanceof SSTableAddedNotification flushedOrReceived) {
            flushedOrReceived.added.forEach(this::protect);
        } else if (notification instanceof SSTableListChangedNotification compacted) {
            compacted.added.forEach(this::protect);
            compacted.removed.stream()
                    .filter(SSTableReader::isMarkedCompacted)
                    .forEach(gone -> ComponentChecksums.fileFor(dataDir, filesOf(gone))
                            .toFile()
                            .delete());
        }
    }

    private void protect(SSTableReader reader) {
        try {
            checksumsOf(reader).guard(reader);
        } catch (IOException fault) {
            report(reader, fault);
        }
    }

    private ComponentChecksums checksumsOf(SSTableReader reader) throws IOException {
        SSTableFiles sstable = filesOf(reader);
        Path file = ComponentChecksums.fileFor(dataDir, sstable);
        Optional<ComponentChecksums> kept = ComponentChecksums.load(file);
        if (kept.flatMap(ComponentChecksums::chunks).isPresent()) {
            WrittenChecksums.KNOWN.putIfAbsent(reader.descriptor, kept.get());
            return kept.get();
        }
        ComponentChecksums fresh = WrittenChecksums.KNOWN.get(reader.descriptor);
        if (fresh == null) {
            fresh = kept.isPresent() ? kept.get() : ComponentChecksums.compute(sstable);
            fresh.add(ChunkChecksums.take(reader));
        }
        WrittenChecksums.KNOWN.put(reader.descriptor, fresh);
        try {
            fresh.save(file);
        } catch (IOException full) {
            LOG.warn("Could not save {}, and will try again: {}", file, full.toString());
        }
        return fresh;
    }

    private void rereadAll() {
        forEachFinished(reader -> reread(reader, this::rest));
    }

    /** Cassandra marks an SSTable that fails a read, but may lose the error: that of a read's first chunk, always. */
    void rereadSuspects() {
        forEachFinished(reader -> {
            if (!reader.isMarkedSuspect()) {
                secondsAsSuspect.computeIfPresent(reader, (whole, seconds) -> seconds.afterQuiet());
            } else if (!damaged.contains(reader) && isDue(reader) && reread(reader, bytes -> {})) {
                // Or the next read that fails would not show.
                SuspectMarks.clear(reader);
            }
        });
    }

    /** The pauses double, so that an SSTable which fails reads and yet is whole does not keep the disk busy. */
    private boolean isDue(SSTableReader suspect) {
        int seconds = secondsAsSuspect.getOrDefault(suspect, Seconds.NONE).suspect() + 1;
        secondsAsSuspect.put(suspect, new Seconds(seconds, 0));
        return Integer.bitCount(seconds) == 1 || seconds % MOST_SECONDS_AS_SUSPECT == 0;
    }

    /** A failure must not end the passes to come. */
    private static void forEachFinished(Consumer<SSTableReader> action) {
        try {
            for (ColumnFamilyStore table : ColumnFamilyStore.all()) {
                finished(table).forEach(action);
            }
        } catch (RuntimeException e) {
            LOG.warn("A pass over the SSTables failed", e);
        }
    }

    /** Says whether it is whole. Takes no reference, which would keep a compacted file's space for hours. */
    private boolean reread(SSTableReader reader, IntConsumer pacer) {
        SSTableFiles sstable = filesOf(reader);
        try {
            checksumsOf(reader).verify(sstable, pacer);
            sstable.verifyData((position, piece) -> {
                pacer.accept(piece.limit());
                return !reader.isMarkedCompacted();
            });
            return true;
        } catch (IOException fault) {
            report(reader, fault);
            return false;
        }
    }

    private void rest(int bytes) {
        pace.acquire(Math.max(bytes, ComponentChecksums.PAGE_BYTES));
        // Not last of all, since the open file may be one whose space should come back.
        BackgroundBudget.NODE.admit(WorkPriority.REPAIR, 0);
    }

    /** An SSTable is marked before any of its files is deleted. */
    private void report(SSTableReader reader, IOException fault) {
        if (reader.isMarkedCompacted()) {
            return;
        }
        if (SSTableFiles.isDamage(fault)) {
            damaged.add(reader);
            onDamage.accept(filesOf(reader), fault.toString());
        } else {
            LOG.warn("Could not check {}", reader, fault);
        }
    }

    /** Without the readers that a compaction opens early, on files that it is still writing. */
    private static List<SSTableReader> finished(ColumnFamilyStore table) {
        return Streams.stream(table.getSSTables(SSTableSet.CANONICAL))
                .filter(reader -> reader.openReason != SSTableReader.OpenReason.EARLY)
                .toList();
    }

    private static SSTableFiles filesOf(SSTableReader reader) {
        return SSTableFiles.of(reader.descriptor);
    }
}
