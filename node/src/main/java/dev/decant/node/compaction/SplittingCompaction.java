package dev.decant.node.compaction;

import dev.decant.node.admission.BackgroundBudget;
import dev.decant.node.bulk.DataDisks;
import dev.decant.node.bulk.DiskSpace;
import dev.decant.node.bulk.RowTable;
import dev.decant.node.compaction.CompactionPolicy.Extent;
import dev.decant.node.compaction.CompactionPolicy.Kind;
import dev.decant.node.compaction.CompactionPolicy.Pick;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.compaction.AbstractCompactionStrategy.ScannerList;
import org.apache.cassandra.db.compaction.CompactionController;
import org.apache.cassandra.db.compaction.CompactionInterruptedException;
import org.apache.cassandra.db.compaction.CompactionIterator;
import org.apache.cassandra.db.compaction.CompactionManager;
import org.apache.cassandra.db.compaction.CompactionTask;
import org.apache.cassandra.db.lifecycle.LifecycleTransaction;
import org.apache.cassandra.db.rows.Rows;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterators;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.ISSTableScanner;
import org.apache.cassandra.io.sstable.SSTableRewriter;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.sstable.format.SSTableReader.PartitionPositionBounds;
import org.apache.cassandra.io.sstable.format.SSTableWriter;
import org.apache.cassandra.io.sstable.metadata.MetadataCollector;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Replaces some SSTables, in one transaction, by files of their own for the large storages and shared ones for the rest.
 * It first plans from the indexes where each partition goes, and then writes one output at a time. A partition that a
 * tombstone hides goes nowhere and is never read, so files that hold nothing else are just deleted.
 */
final class SplittingCompaction {
    /** Names an output. The parts of one owner are aligned runs of its shards, or of tokens if it is shared. */
    private record Place(String owner, long part) {}

    /** What goes into an output. */
    private static final class Sources {
        final Map<SSTableReader, List<PartitionPositionBounds>> runs = new HashMap<>();
        long partitions;

        void add(SSTableReader file, long start, long end) {
            partitions++;
            List<PartitionPositionBounds> ofFile = runs.computeIfAbsent(file, first -> new ArrayList<>());
            boolean continues = !ofFile.isEmpty() && ofFile.get(ofFile.size() - 1).upperPosition == start;
            ofFile.add(new PartitionPositionBounds(
                    continues ? ofFile.remove(ofFile.size() - 1).lowerPosition : start, end));
        }
    }

    private final RowTable table;
    private final ColumnFamilyStore store;
    private final Pick pick;
    private final CompactionPolicy policy;
    private final PurgedStorages purged;
    private final LifecycleTransaction transaction;
    private final Map<Place, Sources> outputs = new HashMap<>();
    private final long beganAt = System.nanoTime();
    private final OutputSize size;

    SplittingCompaction(
            RowTable table,
            Pick pick,
            CompactionPolicy policy,
            PurgedStorages purged,
            LifecycleTransaction transaction) {
        this.table = table;
        this.store = table.store();
        this.pick = pick;
        this.policy = policy;
        this.purged = purged;
        this.transaction = transaction;
        this.size = new OutputSize(pick.depth() > 1);
    }

    void run() {
        admit();
        plan();
        long age = CompactionTask.getMaxDataAge(transaction.originals());
        // Opening an output early would hide every key below its last in the inputs, also those of outputs to come.
        try (SSTableRewriter rewriter = SSTableRewriter.constructWithoutEarlyOpening(transaction, false, age)) {
            if (!outputs.isEmpty()) {
                try (DiskSpace.Reservation room = DataDisks.reserveForRewrite(size.remaining())) {
                    outputs.values().forEach(sources -> write(sources, rewriter, room));
                }
            }
            rewriter.finish();
        }
    }

    private void plan() {
        Function<DecoratedKey, Place> placeOf = placement();
        for (SSTableReader file : transaction.originals()) {
            SSTableSummary.forEachPartition(file, (key, start, end) -> {
                // A tombstone that is newer than all of the file lies in another, or in the memtable and its log.
                if (end - start <= RowTable.EMPTY_PARTITION_BYTES
                        || purged.tombstoneOf(table, key).markedForDeleteAt() <= file.getMaxTimestamp()) {
                    outputs.computeIfAbsent(placeOf.apply(key), first -> new Sources())
                            .add(file, start, end);
                    size.plan(end - start, (double) file.onDiskLength() / file.uncompressedLength());
                }
            });
        }
    }

    private Function<DecoratedKey, Place> placement() {
        Map<String, Long> bytes = new HashMap<>();
        BitSet shards = new BitSet();
        for (SSTableSummary input : pick.inputs()) {
            input.storageBytes().forEach((storage, size) -> bytes.merge(storage, size, Long::sum));
            shards.or(input.shards());
        }
        long allBytes = pick.inputs().stream().mapToLong(SSTableSummary::bytes).sum();
        if (isOfOneStorage()) {
            long shardsAFile =
                    powerOfTwo((double) CompactionPolicy.TARGET_FILE_BYTES * shards.cardinality() / allBytes);
            return key -> new Place(pick.inputs().get(0).owner(), RowTable.shard(key.getKey()) / shardsAFile);
        }
        bytes.entrySet().removeIf(storage -> !policy.deservesOwnFile(storage.getKey(), storage.getValue()));
        long sharedBytes =
                allBytes - bytes.values().stream().mapToLong(Long::longValue).sum();
        List<Extent> extents = pick.inputs().stream().map(Extent::of).toList();
        double width = extents.stream().mapToDouble(Extent::to).max().orElseThrow()
                - extents.stream().mapToDouble(Extent::from).min().orElseThrow();
        long parts = powerOfTwo(sharedBytes / width / CompactionPolicy.TARGET_FILE_BYTES);
        return key -> {
            String storage = RowTable.storageId(key.getKey());
            return bytes.containsKey(storage)
                    ? new Place(storage, 0)
                    : new Place(SSTableSummary.SHARED, (long) (Extent.position(key) * parts));
        };
    }

    private boolean isOfOneStorage() {
        SSTableSummary first = pick.inputs().get(0);
        return !first.isShared()
                && pick.inputs().stream().allMatch(input -> input.owner().equals(first.owner()));
    }

    private static long powerOfTwo(double atMost) {
        return Long.highestOneBit(Math.max(1, (long) atMost));
    }

    private void write(Sources sources, SSTableRewriter rewriter, DiskSpace.Reservation room) {
        SSTableWriter writer = writer(sources);
        rewriter.switchWriter(writer);
        size.nextOutput();
        long now = FBUtilities.nowInSeconds();
        try (CompactionController controller =
                        new CompactionController(store, transaction.originals(), store.gcBefore(now));
                ScannerList scanners = new ScannerList(new ArrayList<>())) {
            Runnable afterPiece = () -> {
                size.advance(
                        scanners.scanners.stream()
                                .mapToLong(ISSTableScanner::getBytesScanned)
                                .sum(),
                        writer.getEstimatedOnDiskBytesWritten());
                room.expect(size.remaining());
                afterPiece(controller);
            };
            sources.runs.forEach((file, runs) -> scanners.scanners.add(new BudgetedScanner(file, runs, afterPiece)));
            try (CompactionIterator partitions = new CompactionIterator(
                    transaction.opType(),
                    scanners.scanners,
                    controller,
                    now,
                    transaction.opId(),
                    CompactionManager.instance.active,
                    null)) {
                partitions.forEachRemaining(partition -> rewriter.append(withoutHiddenRows(partition)));
            }
            afterPiece.run();
        }
    }

    private SSTableWriter writer(Sources sources) {
        Set<SSTableReader> inputs = sources.runs.keySet();
        Descriptor name = store.newSSTableDescriptor(inputs.iterator().next().descriptor.directory);
        purged.markCompacted(name, beganAt);
        return name.getFormat()
                .getWriterFactory()
                .builder(name)
                .setTableMetadataRef(store.metadata)
                .setKeyCount(sources.partitions)
                .setMetadataCollector(new MetadataCollector(inputs, store.getComparator()))
                .setSerializationHeader(SerializationHeader.make(store.metadata(), inputs))
                .setSecondaryIndexGroups(List.of())
                .addDefaultComponents(List.of())
                .build(transaction, store);
    }

    /** For a purged partition in a file that has some newer row, of any storage. */
    private UnfilteredRowIterator withoutHiddenRows(UnfilteredRowIterator partition) {
        DeletionTime tombstone =
                partition.hasNext() ? purged.tombstoneOf(table, partition.partitionKey()) : DeletionTime.LIVE;
        return tombstone.supersedes(partition.partitionLevelDeletion())
                ? UnfilteredRowIterators.merge(List.of(
                        partition,
                        UnfilteredRowIterators.noRowsIterator(
                                store.metadata(), partition.partitionKey(), Rows.EMPTY_STATIC_ROW, tombstone, false)))
                : partition;
    }

    private void afterPiece(CompactionController controller) {
        admit();
        // It holds on to all files that might keep a tombstone alive, and so to the space of those since deleted.
        controller.maybeRefreshOverlaps();
        SSTableSummary first = pick.inputs().get(0);
        if (pick.kind() == Kind.MERGE && !first.isShared() && purged.hiddenBytes(first, Duration.ZERO) > 0) {
            throw new CompactionInterruptedException("its storage has been purged");
        }
    }

    private void admit() {
        BackgroundBudget.NODE.admit(pick.priority(), 0);
    }
}
