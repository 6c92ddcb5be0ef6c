package dev.decant.bulk.wire;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.Semaphore;

/**
 * What TLS reads of a socket until its peer has authenticated: a few bytes, each only in a turn. Then it ends, and TLS
 * goes on with the socket's own stream.
 */
final class StrangerInput extends FilterInputStream {
    /** A handshake takes a quarter of this. The answers to so much fit the socket, so no write blocks within a turn. */
    private static final int MOST_BYTES = 8 << 10;

    private final Socket socket;
    private final StrangerGate.Visit visit;
    private final Semaphore woken;
    private long turnBeganAt;
    private boolean hasTurn;
    private boolean hasEnded;
    private int received;

    /** @param woken is released when the socket is closed, too */
    StrangerInput(Socket socket, StrangerGate.Visit visit, Semaphore woken) throws IOException {
        // Nothing is left in the buffer at the end, since a caller sends no more until it has this end's proof.
        super(new BufferedInputStream(socket.getInputStream()));
        this.socket = socket;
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
            // Also throws if it was woken by the socket's close, and so without a turn.
            failIfTheCallerHasGone();
        }
        return bytes;
    }

    /** It may have given up while it waited for this turn, which shows only behind all that it has sent. */
    private void failIfTheCallerHasGone() throws IOException {
        in.mark(MOST_BYTES + 1);
        socket.setSoTimeout(1);
        try {
            in.skipNBytes(Math.min(in.available(), MOST_BYTES));
            if (in.read() < 0) {
                throw new EOFException("the caller has given up");
            }
        } catch (SocketTimeoutException stillThere) {
            // It waits for the answer.
        }
        socket.setSoTimeout(0);
        in.reset();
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
