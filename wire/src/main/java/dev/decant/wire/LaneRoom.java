package dev.decant.wire;

/** Bounds what one lane's callers hold of a node's memory: requests until they are served, and answers until they are sent. */
final class LaneRoom {
    private final long mostBytes;
    private long heldBytes;
    private boolean wasShort;

    LaneRoom(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    boolean fits(long bytes) {
        boolean fits = heldBytes + bytes <= mostBytes;
        wasShort |= !fits;
        return fits;
    }

    void add(long bytes) {
        heldBytes += bytes;
    }

    /** A connection whose requests hold more is not read. */
    long requestShare() {
        return mostBytes / 8;
    }

    /** A connection whose unsent answers hold more gets no other large one. */
    long answerShare() {
        return mostBytes / 2;
    }

    boolean wasShort() {
        return wasShort;
    }

    void forgetShortage() {
        wasShort = false;
    }
}
