package dev.decant.wire;

/** Bounds the bytes that all of a caller's connections hold. */
final class SendBudget {
    /** Each connection may always hold this much, so that silent nodes cannot shut out those that answer. */
    private static final long SURE_BYTES = 256 << 10;

    private static final int REGION = 1 << 20;
    private static final int ARRAY_HEADER = 16;

    private final long mostBytes;
    private long heldBytes;

    SendBudget(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** In a small heap, the collector gives an array of half a MiB or more whole regions of 1 MiB. */
    static int heapOf(byte[] request) {
        int bytes = request.length + ARRAY_HEADER;
        return bytes < REGION / 2 ? request.length : (bytes + REGION - 1) / REGION * REGION;
    }

    /** A connection may hold a few times what is still free, so the fullest is the first to be refused. */
    boolean hasRoomFor(long heldByConnection) {
        return heldByConnection < Math.max(SURE_BYTES, 4 * (mostBytes - heldBytes));
    }

    void add(long bytes) {
        heldBytes += bytes;
    }
}
