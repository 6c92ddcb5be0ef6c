package dev.decant.wire;

import static java.net.InetAddress.getLoopbackAddress;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** A network between a caller and a node, which can lag, and can lose its connections without a word. */
final class Relay implements AutoCloseable {
    final AtomicLong bytes = new AtomicLong();
    final AtomicInteger connections = new AtomicInteger();
    volatile Duration oneWay = Duration.ZERO;

    private final ServerSocket listening = new ServerSocket(0, 50, getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private volatile int deadUpTo;

    Relay(int target) throws IOException {
        threads.submit(() -> {
            while (true) {
                Socket caller = listening.accept();
                Socket node = new Socket(getLoopbackAddress(), target);
                int number = connections.incrementAndGet();
                threads.submit(() -> pump(number, caller, node));
                threads.submit(() -> pump(number, node, caller));
            }
        });
    }

    private boolean pump(int number, Socket from, Socket to) throws IOException {
        ScheduledExecutorService later = Executors.newSingleThreadScheduledExecutor();
        byte[] buffer = new byte[1 << 16];
        try {
            for (int read; (read = from.getInputStream().read(buffer)) > 0; ) {
                byte[] part = Arrays.copyOf(buffer, read);
                bytes.addAndGet(read);
                if (number > deadUpTo) {
                    later.schedule(
                            () -> {
                                to.getOutputStream().write(part);
                                return true;
                            },
                            oneWay.toNanos(),
                            TimeUnit.NANOSECONDS);
                }
            }
            return true;
        } finally {
            later.shutdown();
        }
    }

    int port() {
        return listening.getLocalPort();
    }

    void cut() {
        deadUpTo = Integer.MAX_VALUE;
    }

    /** Only new connections work, as when TCP has backed off. */
    void heal() {
        deadUpTo = connections.get();
    }

    @Override
    public void close() throws IOException {
        listening.close();
        threads.shutdownNow();
    }
}
