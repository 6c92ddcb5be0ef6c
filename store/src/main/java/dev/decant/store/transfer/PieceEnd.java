package dev.decant.store.transfer;

import dev.decant.protocol.row.HashRange;
import dev.decant.store.replica.Glance;

/**
 * Says where a piece ends. Each file costs every receiver an ingest, which stops its writes for a moment. So a piece whose files lie
 * beside the heap is larger, and takes in what would else be a small last one.
 */
final class PieceEnd {
    private static final double LONGEST_TAIL = 0.5;

    /** The tail is only estimated from the hashes. */
    private static final double MOST_STRETCH = 1.75;

    private final HashRange rest;
    private final long usualBytes;
    private final boolean takesTail;
    private long bytes;

    PieceEnd(HashRange rest, long usualBytes, boolean takesTail) {
        this.rest = rest;
        this.usualBytes = usualBytes;
        this.takesTail = takesTail;
    }

    /** Whether another row may follow this one. */
    boolean goesOnAfter(Glance row) {
        bytes += Pages.weightOf(row);
        if (bytes < usualBytes || !takesTail) {
            return bytes < usualBytes;
        }
        double tail = (double) (rest.to() - row.hash()) / (double) (row.hash() - rest.from() + 1);
        return tail < LONGEST_TAIL && (double) bytes < MOST_STRETCH * (double) usualBytes;
    }
}
