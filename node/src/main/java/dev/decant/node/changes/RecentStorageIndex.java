package dev.decant.node.changes;

import java.util.HexFormat;

/**
 * A hash of the storage of each of a change log's latest entries. Every move reads a minute of the log for its own
 * storage, and this lets it pass over the others' entries without reading them.
 */
final class RecentStorageIndex {
    private static final int ENTRIES = 1 << 20;

    private final int[] hashes = new int[ENTRIES];

    // It knows the positions from first up to end.
    private long first;
    private long end;

    /** A position that does not follow the last one makes it forget the earlier ones. */
    synchronized void add(long position, String storageId) {
        first = position == end ? Math.max(first, position + 1 - ENTRIES) : position;
        end = position + 1;
        hashes[slot(position)] = hash(storageId);
    }

    /** The first position, from {@code from} up to {@code to}, that is not known to be about another storage. */
    synchronized long skipOthers(String storageId, long from, long to) {
        int hash = hash(storageId);
        long known = from < first ? from : Math.min(to, end);
        long position = from;
        while (position < known && hashes[slot(position)] != hash) {
            position++;
        }
        return position;
    }

    /** An id ends in random digits. */
    private static int hash(String storageId) {
        return HexFormat.fromHexDigits(storageId, storageId.length() - 8, storageId.length());
    }

    private static int slot(long position) {
        return (int) position & (ENTRIES - 1);
    }
}
