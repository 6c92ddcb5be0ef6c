package dev.decant.node.repair;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.decant.bulk.BulkNode.ShardKeys;
import dev.decant.bulk.BulkNode.Stamp;
import dev.decant.node.admission.BackgroundBudget;
import dev.decant.node.bulk.RowTable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The versions of this node's rows among some keys of a shard. They are on its disk, since a write enters the memtable only
 * after its commit log entry has been synced.
 *
 * @param largest the size of the largest of those rows
 */
record HeldVersions(ShardKeys keys, List<Stamp> stamps, long bytes, int largest) {
    /** Looking for a row costs about as much as reading this many bytes. */
    private static final int LOOK_UP_BYTES = 4 << 10;

    static List<HeldVersions> readAll(RowTable table, List<ShardKeys> shards, WorkPriority priority) {
        return read(table, shards.iterator(), Integer.MAX_VALUE, Long.MAX_VALUE, priority);
    }

    /** Reads within the budget, until there are no more shards, or one more could bring too many keys, or it has so many bytes. */
    static List<HeldVersions> read(
            RowTable table, Iterator<ShardKeys> shards, int mostKeys, long mostBytes, WorkPriority priority) {
        List<HeldVersions> all = new ArrayList<>();
        long unpaid = BackgroundBudget.PIECE_BYTES;
        long keys = 0;
        for (long bytes = 0; shards.hasNext() && keys + ShardKeys.MOST <= mostKeys && bytes < mostBytes; ) {
            if (unpaid >= BackgroundBudget.PIECE_BYTES) {
                BackgroundBudget.NODE.admit(priority, 0);
                unpaid = 0;
            }
            HeldVersions held = read(table, shards.next());
            all.add(held);
            keys += held.keys.hashes().size();
            bytes += held.bytes;
            unpaid += held.bytes + (long) LOOK_UP_BYTES * held.keys.hashes().size();
        }
        return all;
    }

    private static HeldVersions read(RowTable table, ShardKeys keys) {
        List<Stamp> stamps = new ArrayList<>();
        IntSummaryStatistics sizes = new IntSummaryStatistics();
        table.lookUp(keys, (hash, key, micros, cell) -> {
            stamps.add(Stamp.of(new Key(hash, UTF_8.decode(key.duplicate()).toString()), micros, cell));
            sizes.accept(cell.remaining());
        });
        return new HeldVersions(keys, stamps, sizes.getSum(), Math.max(1, sizes.getMax()));
    }

    /** Only to be asked about: the sizes stay as they are. */
    HeldVersions without(Set<Long> hashes) {
        return new HeldVersions(
                keys.only(keys.hashes().stream()
                        .filter(hash -> !hashes.contains(hash))
                        .toList()),
                stamps.stream().filter(it -> !hashes.contains(it.key().hash())).toList(),
                bytes,
                largest);
    }

    /** One for each hash. Equal on two nodes just when they hold the same versions of the same keys. */
    List<Long> fingerprints() {
        Map<Long, Long> byHash = new HashMap<>();
        stamps.forEach(it -> byHash.merge(it.key().hash(), fingerprint(it), Long::sum));
        return keys.hashes().stream().map(hash -> byHash.getOrDefault(hash, 0L)).toList();
    }

    private static long fingerprint(Stamp stamp) {
        return Hashing.murmur3_128()
                .newHasher()
                .putUnencodedChars(stamp.key().text())
                .putLong(stamp.version().micros())
                .putLong(stamp.version().tag())
                .putInt(stamp.checksum())
                .hash()
                .asLong();
    }
}
