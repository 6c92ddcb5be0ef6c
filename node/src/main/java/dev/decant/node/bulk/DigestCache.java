package dev.decant.node.bulk;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.decant.bulk.BulkNode.Digest;
import dev.decant.bulk.BulkNode.RowDigests;
import dev.decant.bulk.RangeLists;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The digests of the rows that this node has read for a load, or taken from one, until a comparison asks for them.
 *
 * <p>It hears of all that the change log does, after reads can see it. A {@link Watch} begins before the rows are looked
 * at, so a row is either in the digests or heard of afterwards, and then nothing is said about its bucket. Anything here
 * may be forgotten at any time, which only costs a scan.
 */
final class DigestCache {
    private static final Duration KEEP = Duration.ofMinutes(10);
    private static final int ENTRY_BYTES = 128;
    private static final int CHANGES_BETWEEN_WEIGHINGS = 1024;

    /** A file is not vouched for if its ranges already hold so many rows. */
    private static final int MOST_EARLIER_ROWS = 4096;

    /** @param file the one that brought the rows, whose own arrival changes nothing */
    private record Block(
            RowDigests digests, long since, @Nullable String file) {}

    private record Arrival(
            HashRange range, long number, @Nullable String file) {}

    private final Cache<String, Notes> storages = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterWrite(KEEP)
            .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
            .<String, Notes>weigher((id, notes) -> notes.weight())
            .build();

    /** Call it before looking at the rows. */
    Watch watch(Storage storage) {
        return new Watch(storage, storages.asMap().computeIfAbsent(storage.id(), id -> new Notes()));
    }

    /** @param file the id of the SSTable that brought the rows, if one did */
    void changed(String storageId, HashRange range, @Nullable String file) {
        Notes notes = storages.getIfPresent(storageId);
        if (notes != null && notes.changed(range, file) % CHANGES_BETWEEN_WEIGHINGS == 0) {
            weigh(storageId, notes);
        }
    }

    void forget(String storageId) {
        storages.invalidate(storageId);
    }

    void forgetAll() {
        storages.invalidateAll();
    }

    /** For each of the ascending buckets, its digest or none. They are then forgotten, so a second comparison scans. */
    List<List<Digest>> take(Storage storage, List<HashRange> buckets) {
        Notes notes = Objects.requireNonNullElseGet(storages.getIfPresent(storage.id()), Notes::new);
        List<List<Digest>> digests = buckets.stream().map(notes::digest).toList();
        RangeLists.joined(buckets).forEach(notes::forget);
        weigh(storage.id(), notes);
        return digests;
    }

    /** Notes that have been dropped have missed changes, and must never come back. */
    private void weigh(String storageId, Notes notes) {
        storages.asMap().replace(storageId, notes, notes);
    }

    final class Watch {
        private final Storage storage;
        private final Notes notes;
        private final long since;

        private Watch(Storage storage, Notes notes) {
            this.storage = storage;
            this.notes = notes;
            this.since = notes.changes();
        }

        /** A file's digests leave out the rows that were there before it. Returns whether those were few enough. */
        boolean excludeEarlierRows(RowTable table, List<RowDigests> ofFile) {
            LocalScanner.Counter earlier = new LocalScanner.Counter() {
                @Override
                public void row(long hash, ByteBuffer key, long micros, ByteBuffer cell) {
                    rows++;
                    notes.changed(new HashRange(hash, hash + 1), null);
                }

                @Override
                public boolean hasEnough() {
                    return rows >= MOST_EARLIER_ROWS;
                }
            };
            return HashRange.union(ofFile.stream().map(RowDigests::range).toList()).stream()
                    .allMatch(range -> table.scan(storage, range, earlier) == range.to());
        }

        /** The node holds these rows, and when the watch began it held no others in their ranges. */
        void remember(List<RowDigests> blocks, @Nullable String file) {
            blocks.forEach(digests -> notes.add(new Block(digests, since, file)));
            weigh(storage.id(), notes);
        }
    }

    /** Clients' writes take this lock, so it is held for one bucket at a time. */
    private static final class Notes {
        private final NavigableMap<Long, Block> blocks = new TreeMap<>();
        private final NavigableMap<Long, Long> lastWrites = new TreeMap<>();
        private final List<Arrival> arrivals = new ArrayList<>();
        private long changes;
        private long rowBytes;

        synchronized long changes() {
            return changes;
        }

        synchronized long changed(HashRange range, @Nullable String file) {
            changes++;
            if (file == null && range.to() == range.from() + 1) {
                lastWrites.put(range.from(), changes);
            } else {
                arrivals.add(new Arrival(range, changes, file));
            }
            return changes;
        }

        synchronized void add(Block block) {
            Block replaced = blocks.put(block.digests().range().from(), block);
            rowBytes += block.digests().rows().length
                    - (replaced == null ? 0 : replaced.digests().rows().length);
        }

        synchronized void forget(HashRange range) {
            var within = blocks.subMap(range.from(), range.to()).values().iterator();
            while (within.hasNext()) {
                RowDigests digests = within.next().digests();
                if (digests.range().to() <= range.to()) {
                    rowBytes -= digests.rows().length;
                    within.remove();
                }
            }
        }

        synchronized List<Digest> digest(HashRange bucket) {
            Digest sum = Digest.NONE;
            for (HashRange rest = bucket; !rest.isEmpty(); ) {
                Map.Entry<Long, Block> block = blocks.floorEntry(rest.from());
                if (block == null) {
                    return List.of();
                }
                HashRange piece = rest.within(block.getValue().digests().range());
                if (piece.isEmpty() || hasChanged(piece, block.getValue())) {
                    return List.of();
                }
                sum = sum.plus(DigestRecorder.sum(block.getValue().digests(), piece));
                rest = rest.startingAt(piece.to());
            }
            return List.of(sum);
        }

        private boolean hasChanged(HashRange piece, Block block) {
            for (int i = arrivals.size() - 1; i >= 0 && arrivals.get(i).number() > block.since(); i--) {
                Arrival arrival = arrivals.get(i);
                if (!arrival.range().within(piece).isEmpty()
                        && (block.file() == null || !block.file().equals(arrival.file()))) {
                    return true;
                }
            }
            return lastWrites.subMap(piece.from(), piece.to()).values().stream()
                    .anyMatch(number -> number > block.since());
        }

        synchronized int weight() {
            long entries = 1L + blocks.size() + lastWrites.size() + arrivals.size();
            return (int) Math.min(Integer.MAX_VALUE, rowBytes + ENTRY_BYTES * entries);
        }
    }
}
