package dev.decant.node.compaction;

import com.google.common.collect.Maps;
import dev.decant.node.admission.BackgroundBudget;
import dev.decant.node.bulk.RowTable;
import dev.decant.protocol.port.WorkPriority;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.io.sstable.CorruptSSTableException;
import org.apache.cassandra.io.sstable.KeyReader;
import org.apache.cassandra.io.sstable.format.SSTableReader;

/**
 * What an SSTable holds, by its index alone. So a file is judged alike however it came, and nothing more is stored.
 *
 * @param owner the storage of all its partitions, or {@link #SHARED}
 * @param shards those of the owner that it holds
 * @param storageBytes the size of each storage's rows, before compression
 * @param largeStorageBytes the few of those that are at least {@link #LARGE_BYTES}, and have no tombstone here
 */
record SSTableSummary(
        SSTableReader file,
        String owner,
        BitSet shards,
        Map<String, Long> storageBytes,
        Map<String, Long> largeStorageBytes) {
    static final String SHARED = "";

    /** A file of its own costs about as much as rewriting so many bytes. */
    static final long LARGE_BYTES = 1 << 20;

    private static final int PARTITIONS_A_PIECE = 1024;

    /** Is shown each partition, and where it lies in the data. */
    interface PartitionVisitor {
        void partition(DecoratedKey key, long start, long end);
    }

    /** @param onTombstone is given each storage that has a tombstone here in the place of rows */
    static SSTableSummary read(SSTableReader file, Consumer<String> onTombstone) {
        Map<String, Long> bytes = new HashMap<>();
        Set<String> purged = new HashSet<>();
        BitSet shards = new BitSet();
        forEachPartition(file, (key, start, end) -> {
            String storage = RowTable.storageId(key.getKey()).intern();
            shards.set(shardBit(key));
            if (end - start > RowTable.EMPTY_PARTITION_BYTES) {
                bytes.merge(storage, end - start, Long::sum);
            } else if (purged.add(storage)) {
                onTombstone.accept(storage);
            }
        });
        boolean isOwned = bytes.size() == 1 && purged.isEmpty();
        return new SSTableSummary(
                file,
                isOwned ? bytes.keySet().iterator().next() : SHARED,
                shards,
                bytes,
                Map.copyOf(Maps.filterEntries(
                        bytes, it -> it.getValue() >= LARGE_BYTES && !purged.contains(it.getKey()))));
    }

    static void forEachPartition(SSTableReader file, PartitionVisitor visitor) {
        try (KeyReader keys = file.keyReader()) {
            for (long seen = 1; !keys.isExhausted(); seen++) {
                DecoratedKey key = file.decorateKey(keys.key());
                long start = keys.dataPosition();
                visitor.partition(key, start, keys.advance() ? keys.dataPosition() : file.uncompressedLength());
                if (seen % PARTITIONS_A_PIECE == 0) {
                    BackgroundBudget.NODE.admit(WorkPriority.COMPACTION, 0);
                }
            }
        } catch (IOException e) {
            throw new CorruptSSTableException(e, file.getFilename());
        }
    }

    /** No storage has more shards, but CQL would take any number. */
    static int shardBit(DecoratedKey partition) {
        return RowTable.shard(partition.getKey()) & 0xFFFF;
    }

    /** Readers of one file are equal, but one that Cassandra has opened early shows only a part of it. */
    @SuppressWarnings("ReferenceEquality") // as said
    boolean isOf(SSTableReader reader) {
        return reader == file;
    }

    boolean isShared() {
        return owner.equals(SHARED);
    }

    long bytes() {
        return file.uncompressedLength();
    }
}
