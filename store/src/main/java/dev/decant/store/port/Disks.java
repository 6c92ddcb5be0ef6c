package dev.decant.store.port;

import dev.decant.store.format.ReplicaId;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A node's data folder: one {@link Disk} for each replica, and one small note. Its calls fail with {@link DiskFailure}. */
public interface Disks {
    /**
     * @param usedBytes what the open replicas take
     * @param diskBytes the whole disk, with what other programs have on it
     */
    record Space(long usedBytes, long freeBytes, long diskBytes) {
        /** Of a disk that has nothing else on it. */
        public Space(long usedBytes, long freeBytes) {
            this(usedBytes, freeBytes, usedBytes + freeBytes);
        }
    }

    /**
     * For operators.
     *
     * @param rowsPerSecond those that were read or written by their keys
     * @param compacting the replicas that have a flush, a compaction or reclaiming under way or due
     * @param setAside the folders that wait for an operator. It counts one of {@link #keepAside} at once
     */
    record Load(long rowsPerSecond, long compacting, long setAside) {
        public static final Load NONE = new Load(0, 0, 0);
    }

    /**
     * Opens the replica's folder, or makes an empty one. It locks the folder and its proof first of all.
     *
     * @param onFailure hears, on the loop, of a failure that no call met, such as a compaction's, or a file that is gone
     */
    CompletableFuture<Disk> open(long cluster, ReplicaId replica, boolean cold, Consumer<DiskFailure> onFailure);

    /** Renames a closed folder, and drops its proof, so that the next opening is empty. Its files are kept. */
    CompletableFuture<Void> setAside(ReplicaId replica);

    /** The folders that were set aside for the replica. What two calls gave may both be read, but only one may mark or delete a folder. It fails only with {@code Unavailable}. */
    CompletableFuture<List<Remains>> remainsOf(long cluster, ReplicaId replica);

    /** Deletes a closed folder, for good. */
    CompletableFuture<Void> delete(ReplicaId replica);

    /** False only if the replica had no folder at the start, not even one that was set aside. */
    default boolean hadFolderOf(ReplicaId replica) {
        return true;
    }

    /** The node's note as it was at the start, unless there was none or it was damaged. It may be an old one. */
    Optional<byte[]> note();

    /** Replaces the note, atomically and in the order of the calls. Done once that is synced. */
    CompletableFuture<Void> keepNote(byte[] note);

    /** What the node had heard of the roll call by its last run, if that is not lost. */
    Optional<byte[]> witnessed();

    /** A loss of power may leave an earlier one, or none. */
    CompletableFuture<Void> keepWitnessed(byte[] heard);

    /** What an earlier run on this folder has left in the machine's memory. A reboot loses it, and no copy of the disk has it. */
    default Optional<byte[]> inMemory() {
        return Optional.empty();
    }

    /** At most 128 bytes. It never fails, but may keep nothing. */
    default void keepInMemory(byte[] bytes) {}

    /**
     * Leaves the open folder, with all that it has synced, among those that were set aside, and never as a spare one. The replica goes on. The two share their
     * files, so it takes no room at first. The result says whether an operator has taken it away, and blocks. It fails only with {@code Unavailable}.
     */
    CompletableFuture<BooleanSupplier> keepAside(ReplicaId replica);

    /** The names of the files in which releases up to 0.6.0 have saved single documents, and that no operator has deleted yet. */
    CompletableFuture<List<String>> doubted();

    /** As of a few seconds ago. */
    Space space();

    /** As of a few seconds ago. */
    default Load load() {
        return Load.NONE;
    }
}
