package dev.decant.wire;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the bytes that all of a caller's connections hold. When they are used up, a connection that has fallen silent gives up its
 * unsent calls, or else the fullest. Those are mostly writes that two other replicas have answered, and its own gets them from the log.
 */
final class SendBudget {
    /** Each connection may always hold this much, so that a lease never fails for the large calls of others. */
    private static final long SURE_BYTES = 256 << 10;

    private static final long SILENT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int REGION = 1 << 20;
    private static final int ARRAY_HEADER = 16;

    private final long mostBytes;

    /** Those that hold more than they are sure of. */
    private final Set<CallerSocket> borrowers = new LinkedHashSet<>();

    private long heldBytes;

    SendBudget(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** In a small heap, the collector may give an array of half a MiB or more whole regions of 1 MiB. */
    static int heapOf(byte[] request) {
        int bytes = request.length + ARRAY_HEADER;
        return bytes < REGION / 2 ? request.length : (bytes + REGION - 1) / REGION * REGION;
    }

    /** For one more call, however large. False if the connection has half of all, or is itself the one to give way. */
    @SuppressWarnings("ReferenceEquality") // that very connection
    boolean makeRoomFor(CallerSocket asker, long now) {
        if (asker.heldBytes() < SURE_BYTES) {
            return true;
        }
        if (asker.heldBytes() >= mostBytes / 2) {
            return false;
        }
        while (heldBytes >= mostBytes) {
            CallerSocket yielding = borrowers.stream()
                    .filter(it -> it == asker || it.hasUnsent())
                    .max(Comparator.comparing((CallerSocket it) -> it.silentNanos(now) > SILENT_NANOS)
                            .thenComparingLong(CallerSocket::heldBytes))
                    .orElse(asker);
            if (yielding == asker) {
                return false;
            }
            yielding.giveUpOldestUnsent();
        }
        return true;
    }

    /** After the connection has counted them itself. */
    void add(CallerSocket holder, long bytes) {
        heldBytes += bytes;
        if (holder.heldBytes() >= SURE_BYTES) {
            borrowers.add(holder);
        } else if (holder.heldBytes() - bytes >= SURE_BYTES) {
            borrowers.remove(holder);
        }
    }
}
