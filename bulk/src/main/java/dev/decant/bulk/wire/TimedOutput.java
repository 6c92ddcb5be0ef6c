package dev.decant.bulk.wire;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Holds a caller's writes to the timeout of its reads. A write to a paused peer would block for as long as the pause. */
final class TimedOutput extends FilterOutputStream {
    /** Between calls a socket is empty, and takes this much without its peer. */
    private static final int SMALL_BYTES = 8 << 10;

    /** The timeout begins anew with each, so a slow link may take as long as it needs. */
    private static final int PIECE_BYTES = 64 << 10;

    /** The timeout is counted in looks, so that a pause of this process is not held against the peer. */
    private static final int LOOKS = 8;

    private static final ScheduledExecutorService WATCH =
            new ScheduledThreadPoolExecutor(1, RpcThreads.named("bulk-write-timeout"));

    private final Socket socket;
    private final AtomicInteger idleLooks = new AtomicInteger();

    TimedOutput(Socket socket) throws IOException {
        super(socket.getOutputStream());
        this.socket = socket;
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
        if (length <= SMALL_BYTES) {
            out.write(bytes, from, length);
            return;
        }
        int millis = RpcClient.SILENCE_MILLIS / LOOKS;
        Future<?> watch = WATCH.scheduleWithFixedDelay(this::look, millis, millis, TimeUnit.MILLISECONDS);
        try {
            for (int at = 0; at < length; at += PIECE_BYTES) {
                idleLooks.set(0);
                out.write(bytes, from + at, Math.min(PIECE_BYTES, length - at));
            }
        } catch (IOException e) {
            throw idleLooks.get() < LOOKS ? e : new SocketTimeoutException("Write timed out");
        } finally {
            watch.cancel(false);
        }
    }

    private void look() {
        if (idleLooks.incrementAndGet() == LOOKS) {
            RpcConnection.close(socket);
        }
    }
}
