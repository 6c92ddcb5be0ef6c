package dev.decant.store.replica;

import dev.decant.protocol.row.RowHead;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tag;
import java.util.List;

/**
 * Entries at consecutive positions of one log, which one sync made for one shard. They share a record on the disk.
 *
 * @param micros the replica's wall clock at that time
 * @param heads empty if the chunk's one entry is the shard's seal. Seals travel in the log, so whoever covers it has them
 */
record LogChunk(
        @Tag(1) Shard shard,
        @Tag(2) Origin origin,
        @Tag(3) long micros,
        @Tag(4) List<RowHead> heads) {
    static final int MOST_ENTRIES = 64;

    int size() {
        return Math.max(1, heads.size());
    }

    /** The heads beyond a position, if the chunk ends at {@code last}. */
    List<RowHead> beyond(long position, long last) {
        return heads.subList((int) Math.max(0, heads.size() - (last - position)), heads.size());
    }
}
