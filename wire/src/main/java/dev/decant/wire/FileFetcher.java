package dev.decant.wire;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Bugs;
import dev.decant.store.port.Network;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;

/** Lends workers their connections to builders, and closes those that are silent or no longer needed. Any thread may use it. */
final class FileFetcher {
    /** A handshake of TLS costs as much as fetching a file, so connections are kept for the next. */
    private static final int MOST_IDLE = 64;

    private static final int LOOKS_IN_A_PATIENCE = 5;

    private final Optional<SSLContext> tls;
    private final Hello hello;
    private final ScheduledExecutorService timer;
    private final long patienceNanos;
    private final Deque<FileConnection> idle = new ArrayDeque<>();
    private final Set<FileConnection> busy = new HashSet<>();

    /** Each of a paused builder's files would else hold up a worker for the whole patience. */
    private final Set<String> silent = new HashSet<>();

    private boolean isLooking;

    /** @param patience how long a builder may send nothing. An unused connection is kept twice as long */
    FileFetcher(WireCredentials credentials, ScheduledExecutorService timer, Duration patience) {
        this.tls = credentials.forBlockingCaller();
        this.hello = new Hello(Network.Lane.FILES, false, credentials.proofs().get(0));
        this.timer = timer;
        this.patienceNanos = patience.toNanos();
    }

    /** The node has just offered a file, so it is worth asking again. */
    synchronized void hasHeardFrom(String address) {
        silent.remove(address);
    }

    /** Fills what remains of the buffer. It blocks. */
    void fetch(String address, long id, long at, ByteBuffer into) {
        for (long next = at; into.hasRemaining(); ) {
            int bytes = Math.min(into.remaining(), FileRequest.MOST_BYTES);
            try {
                fetchPart(address, id, next, into.slice(into.position(), bytes));
            } catch (IOException | IllegalArgumentException e) {
                throw new Unavailable("a file cannot be fetched from " + address + ": " + reasonOf(address, e), e);
            }
            into.position(into.position() + bytes);
            next += bytes;
        }
    }

    private synchronized String reasonOf(String address, Exception failure) {
        return silent.contains(address)
                ? "it has fallen silent"
                : Optional.ofNullable(failure.getMessage()).orElse(failure.toString());
    }

    private void fetchPart(String address, long id, long at, ByteBuffer into) throws IOException {
        Optional<FileConnection> kept = takeIdle(address);
        if (kept.isPresent()) {
            try {
                use(kept.get(), false, id, at, into);
                return;
            } catch (IOException perhapsOfAnEarlierRun) {
                into.rewind();
            }
        }
        use(new FileConnection(address), true, id, at, into);
    }

    private void use(FileConnection connection, boolean isNew, long id, long at, ByteBuffer into) throws IOException {
        boolean isSound = false;
        try {
            watch(connection);
            if (isNew) {
                connection.connect(tls, hello);
            }
            connection.fetch(id, at, into);
            isSound = true;
        } finally {
            giveBack(connection, isSound);
        }
    }

    private synchronized Optional<FileConnection> takeIdle(String address) {
        Optional<FileConnection> found =
                idle.stream().filter(it -> it.address().equals(address)).findFirst();
        found.ifPresent(idle::remove);
        return found;
    }

    private synchronized void watch(FileConnection connection) throws IOException {
        if (silent.contains(connection.address()) || timer.isShutdown()) {
            throw new IOException("this process is stopping");
        }
        connection.restartClock();
        busy.add(connection);
        lookSoon();
    }

    private synchronized void giveBack(FileConnection connection, boolean isSound) {
        if (busy.remove(connection) && isSound) {
            idle.addFirst(connection);
        } else {
            connection.close();
        }
        if (idle.size() > MOST_IDLE) {
            idle.removeLast().close();
        }
    }

    private void lookSoon() {
        if (!isLooking) {
            isLooking = true;
            var unused =
                    timer.schedule(Bugs.guarded(this::look), patienceNanos / LOOKS_IN_A_PATIENCE, TimeUnit.NANOSECONDS);
        }
    }

    private synchronized void look() {
        for (FileConnection overdue :
                busy.stream().filter(it -> it.silentNanos() > patienceNanos).toList()) {
            silent.add(overdue.address());
            giveBack(overdue, false);
        }
        while (!idle.isEmpty() && idle.getLast().silentNanos() > 2 * patienceNanos) {
            idle.removeLast().close();
        }
        isLooking = false;
        if (!busy.isEmpty() || !idle.isEmpty()) {
            lookSoon();
        }
    }

    synchronized void close() {
        busy.forEach(FileConnection::close);
        busy.clear();
        idle.forEach(FileConnection::close);
        idle.clear();
    }
}
