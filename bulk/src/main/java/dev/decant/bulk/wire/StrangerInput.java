package dev.decant.bulk.wire;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Semaphore;

/**
 * What TLS reads of a socket until its peer has authenticated: a few bytes, each only in a turn. Then it ends, and TLS
 * goes on with the socket's own stream.
 */
final class StrangerInput extends FilterInputStream {
    /** A handshake takes a quarter of this. The answers to so much fit the socket, so no write blocks within a turn. */
    private static final int MOST_BYTES = 8 << 10;

    private final StrangerGate.Visit visit;
    private final Semaphore woken;
    private long turnBeganAt;
    private boolean hasTurn;
    private boolean hasEnded;
    private int received;

    /** @param woken is released when the socket is closed, too */
    StrangerInput(InputStream socket, StrangerGate.Visit visit, Semaphore woken) {
        super(socket);
        this.visit = visit;
        this.woken = woken;
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        if (hasEnded) {
            return -1;
        }
        if (in.available() == 0) {
            endTurn();
        }
        int bytes = in.read(into, offset, length);
        received += Math.max(0, bytes);
        if (received > MOST_BYTES) {
            throw new IOException("too long a handshake");
        }
        if (bytes > 0 && !hasTurn) {
            visit.awaitTurn(woken::release);
            woken.acquireUninterruptibly();
            hasTurn = true;
            turnBeganAt = StrangerGate.cpuNanos();
            // Throws if it was woken by the socket's close, and so without a turn.
            in.available();
        }
        return bytes;
    }

    private void endTurn() {
        if (hasTurn) {
            hasTurn = false;
            visit.endTurn(turnBeganAt);
        }
    }

    /** Leaves the socket open. */
    @Override
    public void close() {
        hasEnded = true;
        endTurn();
    }
}
