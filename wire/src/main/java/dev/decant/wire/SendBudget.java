package dev.decant.wire;

/** Bounds the bytes that all of a caller's connections hold. */
final class SendBudget {
    /** Each connection may always hold this much, so that silent nodes cannot shut out those that answer. */
    private static final long SURE_BYTES = 256 << 10;

    private final long mostBytes;
    private long heldBytes;

    SendBudget(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** A connection may hold a few times what is still free, so the fullest is the first to be refused. */
    boolean hasRoomFor(long heldByConnection) {
        return heldByConnection < Math.max(SURE_BYTES, 4 * (mostBytes - heldBytes));
    }

    void add(long bytes) {
        heldBytes += bytes;
    }
}
