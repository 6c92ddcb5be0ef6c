package dev.decant.store.port;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One replica's folder: sorted maps of bytes, whose keys compare unsigned.
 *
 * <p>No read or snapshot shows a write before it is synced and counted in the {@linkplain #proof proof}. Each shows every
 * write that has completed, and perhaps those under way, each whole or not at all. A disk never gives wrong bytes, nor
 * omits any within one opening: it fails with {@link DiskFailure}, after which it must be closed.
 */
public interface Disk {
    enum Column {
        ROWS,
        LOG,
        /** Terms, the vector and the shards' records: small, and read whole at each start. */
        STATE
    }

    record Entry(byte[] key, byte[] value) {
        /** Takes all that remains of the two. */
        public static Entry copyOf(ByteBuffer key, ByteBuffer value) {
            Entry entry = new Entry(new byte[key.remaining()], new byte[value.remaining()]);
            key.get(entry.key);
            value.get(entry.value);
            return entry;
        }
    }

    /** The keys from {@code from} up to, and without, {@code to}. */
    record Range(Column column, byte[] from, byte[] to) {}

    /** A file of rows that is not part of the disk yet. A restart discards it. */
    interface StagedFile {
        void discard();
    }

    /** In the keys' order. What is in memory is answered before this returns, and the rest without holding up the loop. */
    CompletableFuture<List<Optional<byte[]>>> get(Column column, List<byte[]> keys);

    /** Atomic, and done once it is synced. Writes and ingests take effect in the order of their calls. */
    CompletableFuture<Void> write(DiskBatch batch);

    DiskSnapshot snapshot();

    /** The same without the rows that an archive keeps in a bucket, and so without ever waiting for that. */
    default Disk local() {
        return this;
    }

    /**
     * Builds a file for {@link Column#ROWS} of entries in ascending order. It blocks, so it belongs inside {@link Workers}.
     * On a disk that is nearly full it may refuse, with {@code Unavailable}.
     */
    StagedFile stage(List<Entry> entries);

    default FileImages images() {
        return new PlainImages(this);
    }

    /**
     * Keys of {@link Column#ROWS} that a file of these ascending keys had better not span, as it would cost more than writing its
     * entries. Of those between two neighbours it gives one. It is only a hint, and belongs inside {@link Workers}.
     */
    default List<byte[]> writtenLatelyAmong(List<byte[]> keys) {
        return List.of();
    }

    /** Like a write that puts all of the files' entries: <em>they replace what their keys had</em>. No key is in two of them. */
    CompletableFuture<Void> ingest(List<StagedFile> files);

    /** Gives back, soon and within the budget, the space of a range whose deletion has completed. */
    void reclaim(Column column, byte[] from, byte[] to);

    /**
     * Done once no file of the folder has a key or a value of these ranges that was deleted or replaced before the call. It waits for
     * the budget, and for older snapshots to be closed.
     */
    CompletableFuture<Void> erase(List<Range> ranges);

    /** About how many bytes the range holds, before compression. It reads a sample, so it belongs inside {@link Workers}. */
    long sizeOf(Column column, byte[] from, byte[] to);

    /** What its files take, as of a few seconds ago. */
    long usedBytes();

    /** While a neighbour is away, and as it returns, this disk does that one's share too. So it may put off its routine checks. */
    default void setShortHanded(boolean isShortHanded) {}

    /**
     * Keeps a note of at most 128 bytes in the machine's memory, where it outlives this process but not a reboot, in place
     * of any earlier one. Beside it the disk counts every sync, those of ingests too.
     */
    void vouch(byte[] note);

    /** The last note from before this opening, if it is from this boot and the disk still has every write that it counted. */
    Optional<byte[]> proof();

    /** Whether there was such a note, and the disk is not as it counted. No loss of power does that. */
    default boolean isRefuted() {
        return false;
    }

    /** Waits for what is under way. Snapshots that are still open fail from then on. */
    CompletableFuture<Void> close();
}
