package dev.decant.node.bulk;

import com.google.common.collect.Streams;
import dev.decant.bulk.BulkNode.Option;
import dev.decant.bulk.BulkNode.ShardKeys;
import dev.decant.bulk.LoggedChange;
import dev.decant.bulk.RangeLists;
import dev.decant.node.admission.BackgroundBudget;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.cassandra.db.Clustering;
import org.apache.cassandra.db.ClusteringBound;
import org.apache.cassandra.db.ClusteringPrefix;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.LivenessInfo;
import org.apache.cassandra.db.Mutation;
import org.apache.cassandra.db.ReadExecutionController;
import org.apache.cassandra.db.SinglePartitionReadCommand;
import org.apache.cassandra.db.Slice;
import org.apache.cassandra.db.Slices;
import org.apache.cassandra.db.marshal.ByteBufferAccessor;
import org.apache.cassandra.db.marshal.CompositeType;
import org.apache.cassandra.db.partitions.PartitionUpdate;
import org.apache.cassandra.db.rows.BTreeRow;
import org.apache.cassandra.db.rows.BufferCell;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.io.sstable.CorruptSSTableException;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.CompressionParams;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.JVMStabilityInspector;
import org.apache.cassandra.utils.btree.BTree;

/** A placement's table on this node: {@code (storage, shard), hash, key -> cell}. Only this class knows the columns. */
public record RowTable(ColumnFamilyStore store, ColumnMetadata cellColumn) {
    /** A partition that is no larger in a file holds only its tombstone. */
    public static final int EMPTY_PARTITION_BYTES = 48;

    /** Each read of a scan seeks and decompresses anew. One that sends nothing may be longer than a piece, and clients do not feel it. */
    static final int SCAN_BYTES = 1_000_000;

    private static final String NAME = "rows";
    private static final int STORAGE_ID_DIGITS = 32;

    /** Is shown rows in order. The buffers are good only during the call. */
    @FunctionalInterface
    public interface Visitor {
        void row(long hash, ByteBuffer key, long micros, ByteBuffer cell);

        default boolean hasEnough() {
            return false;
        }
    }

    public static RowTable of(String keyspace) {
        // Cassandra's own look-up fails on a keyspace that it does not have.
        ColumnFamilyStore store = Schema.instance.getKeyspaceMetadata(keyspace) == null
                ? null
                : ColumnFamilyStore.getIfExists(keyspace, NAME);
        if (store == null) {
            throw new Unavailable("it has no table " + keyspace + ".rows");
        }
        return new RowTable(store, store.metadata().getColumn(ByteBufferUtil.bytes("cell")));
    }

    /** For staging a file that this node will not keep. */
    static RowTable any() {
        return Streams.stream(ColumnFamilyStore.all())
                .filter(store -> isOne(store.metadata()))
                .findFirst()
                .map(store -> of(store.getKeyspaceName()))
                .orElseThrow(() -> new Unavailable("it has no placement"));
    }

    public static boolean isOne(TableMetadata table) {
        return table.name.equals(NAME)
                && table.partitionKeyColumns().size() == 2
                && table.clusteringColumns().size() == 2;
    }

    /** Whether it writes rows, and nothing of the catalog. */
    public static boolean takesAllOf(Mutation write) {
        return write.getPartitionUpdates().stream().allMatch(update -> isOne(update.metadata()));
    }

    /** None for a partition that no storage can have. */
    static List<LoggedChange> changes(ByteBuffer partitionKey, List<HashRange> ranges, Source source) {
        String storageId = storageId(partitionKey);
        if (storageId.length() != STORAGE_ID_DIGITS) {
            return List.of();
        }
        int shard = shard(partitionKey);
        return ranges.stream()
                .map(range -> LoggedChange.of(storageId, shard, range, source))
                .toList();
    }

    static List<HashRange> hashesOf(PartitionUpdate update) {
        List<HashRange> hashes = new ArrayList<>();
        for (Row row : update) {
            hashes.add(hashOf(row));
        }
        return hashes;
    }

    static HashRange hashOf(Unfiltered row) {
        long hash = hash(row.clustering());
        return new HashRange(hash, hash + 1);
    }

    /** From the least hash in any partition to the greatest. Reads pass over a file by the same bounds. */
    public static HashRange hashesOf(SSTableReader file) {
        Slice bounds = file.getSSTableMetadata().coveredClustering;
        return new HashRange(
                bounds.start().isEmpty() ? HashRange.ALL.from() : hash(bounds.start()),
                bounds.end().isEmpty() ? HashRange.ALL.to() : hash(bounds.end()) + 1);
    }

    List<Option> compression() {
        return store.metadata().params.compression.asMap().entrySet().stream()
                .map(option -> new Option(option.getKey(), option.getValue()))
                .toList();
    }

    /** Placements differ in nothing else that a file records, so a node can write one for a ring that it is not in. */
    TableMetadata compressedWith(List<Option> options) {
        Map<String, String> byName = new HashMap<>();
        options.forEach(option -> byName.put(option.name(), option.value()));
        return store.metadata()
                .unbuild()
                .compression(CompressionParams.fromMap(byName))
                .build();
    }

    public DecoratedKey partition(Storage storage, int shard) {
        return partition(storage.id(), shard);
    }

    public DecoratedKey partition(ShardKeys keys) {
        return partition(keys.storageId(), keys.shard());
    }

    private DecoratedKey partition(String storageId, int shard) {
        ByteBuffer id = ByteBuffer.wrap(HexFormat.of().parseHex(storageId));
        return store.decorateKey(CompositeType.build(ByteBufferAccessor.instance, id, ByteBufferUtil.bytes(shard)));
    }

    public static String storageId(ByteBuffer partitionKey) {
        return ByteBufferUtil.bytesToHex(CompositeType.extractComponent(partitionKey, 0));
    }

    public static int shard(ByteBuffer partitionKey) {
        return ByteBufferUtil.toInt(CompositeType.extractComponent(partitionKey, 1));
    }

    /** The newest in any memtable or file. It reads no row. */
    public DeletionTime tombstoneOf(DecoratedKey partition) {
        Slice noRow =
                Slice.make(ClusteringBound.BOTTOM, ClusteringBound.create(store.getComparator(), false, false, 0L));
        SinglePartitionReadCommand command =
                SinglePartitionReadCommand.create(store.metadata(), FBUtilities.nowInSeconds(), partition, noRow);
        try (ReadExecutionController controller = command.executionController();
                UnfilteredRowIterator rows = command.queryMemtableAndDisk(store, controller)) {
            return rows.partitionLevelDeletion();
        }
    }

    /** Just what an INSERT makes, row marker and all, or Cassandra's reads would find replicas to differ. */
    public Row row(long hash, ByteBuffer key, long micros, ByteBuffer cell) {
        return BTreeRow.create(
                Clustering.make(ByteBufferUtil.bytes(hash), key),
                LivenessInfo.create(micros, 0),
                Row.Deletion.LIVE,
                BTree.singleton(BufferCell.live(cellColumn, micros, cell)));
    }

    /**
     * Returns the hash below which the visitor saw every row: the span's end, unless it had enough before. A read in
     * progress keeps flushed memtables from being freed, so a scan is many short reads, and waits only between them.
     */
    long scan(Storage storage, HashRange range, Visitor visitor) {
        for (HashRange ofShard : RangeLists.byShard(List.of(range), storage)) {
            DecoratedKey partition = partition(storage, storage.shardOf(ofShard.from()));
            for (long from = ofShard.from();
                    from < ofShard.to();
                    from = read(partition, ofShard.startingAt(from), visitor)) {
                if (visitor.hasEnough()) {
                    return from;
                }
                if (from > ofShard.from()) {
                    BackgroundBudget.NODE.admit(0);
                }
            }
        }
        return range.to();
    }

    /** Shows the visitor the rows with these hashes, in one read. */
    public void lookUp(ShardKeys keys, Visitor visitor) {
        Slices.Builder slices = new Slices.Builder(store.getComparator());
        keys.hashes().forEach(hash -> slices.add(slice(new HashRange(hash, hash + 1))));
        read(partition(keys), slices.build(), Long.MAX_VALUE, visitor);
    }

    private long read(DecoratedKey partition, HashRange range, Visitor visitor) {
        return read(partition, Slices.with(store.getComparator(), slice(range)), SCAN_BYTES, visitor)
                .orElse(range.to());
    }

    private Slice slice(HashRange range) {
        return Slice.make(
                ClusteringBound.create(store.getComparator(), true, true, range.from()),
                ClusteringBound.create(store.getComparator(), false, false, range.to()));
    }

    /** Gives the hash at which it stopped, if that was before the end. */
    private OptionalLong read(DecoratedKey partition, Slices slices, long mostBytes, Visitor visitor) {
        SinglePartitionReadCommand command =
                SinglePartitionReadCommand.create(store.metadata(), FBUtilities.nowInSeconds(), partition, slices);
        try (ReadExecutionController controller = command.executionController();
                UnfilteredRowIterator rows = command.queryMemtableAndDisk(store, controller)) {
            long previous = -1;
            long bytes = 0;
            while (rows.hasNext()) {
                // Decant deletes only whole partitions. After any other tombstone it cannot tell what a read would see.
                if (!(rows.next() instanceof Row row)) {
                    throw new Unavailable("it holds a range tombstone that Decant did not write");
                }
                Cell<?> cell = row.getCell(cellColumn);
                if (cell == null
                        || cell.isTombstone()
                        || rows.partitionLevelDeletion().deletes(cell)) {
                    continue;
                }
                long hash = hash(row.clustering());
                if (hash != previous && (bytes >= mostBytes || visitor.hasEnough())) {
                    return OptionalLong.of(hash);
                }
                visitor.row(hash, row.clustering().bufferAt(1), cell.timestamp(), cell.buffer());
                previous = hash;
                bytes += cell.valueSize();
            }
        } catch (CorruptSSTableException damage) {
            JVMStabilityInspector.inspectThrowable(damage);
            throw damage;
        }
        return OptionalLong.empty();
    }

    private static <V> long hash(ClusteringPrefix<V> clustering) {
        return clustering.accessor().toLong(clustering.get(0));
    }
}
