package dev.decant.storage;

import dev.decant.store.port.StoreLimits;

/** The store's limits, with more rows and more of a fill's pieces in memory if the heap is large. */
record HeapLimits(long heapBytes) implements StoreLimits {
    private static final int MOST_PIECES = 12;

    @Override
    public int piecesAtOnce() {
        return (int) Math.max(STANDARD.piecesAtOnce(), Math.min(MOST_PIECES, heapBytes / 40 / pieceBytes()));
    }

    @Override
    public long waitingPieceBytes() {
        return Math.max(STANDARD.waitingPieceBytes(), heapBytes / 8);
    }

    @Override
    public long loadedRowBytes() {
        return Math.max(STANDARD.loadedRowBytes(), heapBytes / 64);
    }

    @Override
    public long waitingStreamBytes() {
        return Math.max(STANDARD.waitingStreamBytes(), heapBytes / 8);
    }
}
