package dev.decant.protocol.port;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * What this site's storage nodes can do among themselves, far cheaper than through {@link RowStore}, and with nothing sent
 * to another site. A ring may offer none of it.
 *
 * <p>{@link #load} and {@link #compare} cover the start of a range that is not empty, about {@code bytes} of it. They
 * always end beyond its start, and fail with {@link dev.decant.protocol.row.CorruptRow} at a bad checksum.
 */
public interface BulkTransfer {
    /**
     * How far a call got, exclusive, and how much of the source it saw. Only a comparison has doubts.
     *
     * @param lacking keys that the target seems to lack or to have older
     * @param surplus keys that the source seems to. Only those also {@code lacking} cast doubt on the target
     * @param unproven ranges about which it cannot say that much
     */
    record Chunk(long end, long rows, long bytes, List<Key> lacking, List<Key> surplus, List<HashRange> unproven) {
        public Chunk(long end, long rows, long bytes) {
            this(end, rows, bytes, List.of(), List.of(), List.of());
        }

        /** The keys about which the two storages may differ, either way. */
        public List<Key> differing() {
            return Stream.concat(lacking.stream(), surplus.stream()).distinct().toList();
        }

        /** All kinds, as ranges. */
        public List<HashRange> doubts() {
            return Stream.concat(
                            differing().stream().map(key -> new HashRange(key.hash(), key.hash() + 1)),
                            unproven.stream())
                    .toList();
        }
    }

    /** A placement's disks in this site, summed over its nodes, which hold so many copies of each row. */
    record Disk(long usedBytes, long freeBytes, int copies) {}

    /**
     * What this site's nodes hold of a storage, hidden and overwritten rows included.
     *
     * @param bytes of one copy, before compression
     * @param newestMicros the newest timestamp, of any storage, in the files that hold a large storage; 0 for a small one
     */
    record Footprint(long bytes, long newestMicros) {
        public static final Footprint NONE = new Footprint(0, 0);

        public Footprint plus(Footprint other) {
            return new Footprint(bytes + other.bytes, Math.max(newestMicros, other.newestMicros));
        }
    }

    /** Whether the placement's ring takes these calls. */
    boolean serves(String placement);

    /**
     * Copies rows from some replica of the source to this site's replicas of the target. It promises only that it
     * invents nothing: it may miss rows and replicas, and the sweep makes up for that.
     */
    CompletableFuture<Chunk> load(Storage from, Storage to, HashRange range, long bytes, WorkPriority priority);

    default CompletableFuture<Chunk> load(Storage from, Storage to, HashRange range, long bytes) {
        return load(from, to, range, bytes, WorkPriority.MOVE);
    }

    /**
     * Outside the doubts that it returns, a quorum of each storage's replicas has on disk, intact, every row that a
     * quorum of the other's had when it was called, or a later version of it. Safety rests on this.
     */
    CompletableFuture<Chunk> compare(Storage from, Storage to, HashRange range, long bytes, WorkPriority priority);

    default CompletableFuture<Chunk> compare(Storage from, Storage to, HashRange range, long bytes) {
        return compare(from, to, range, bytes, WorkPriority.MOVE);
    }

    /** From the files' indexes, so it costs the same for a storage of any size. */
    CompletableFuture<Footprint> footprint(Storage storage);

    /**
     * For rows that are about to be copied through {@link RowStore}. Fails if a replica of the range, in any site, is known
     * to have no room for them, and never because a node is away.
     */
    CompletableFuture<Void> requireRoom(Storage storage, HashRange range, long bytes);

    /** Done when a replica of the hash has room in its budget for so much work through {@link RowStore}. */
    CompletableFuture<Void> admit(WorkPriority priority, Storage storage, long hash, long rows, long bytes);

    /** Tells every storage node of this site that can be reached. */
    CompletableFuture<List<NodeLoad>> follow(BackgroundPolicy policy);

    CompletableFuture<Disk> disk(String placement);
}
