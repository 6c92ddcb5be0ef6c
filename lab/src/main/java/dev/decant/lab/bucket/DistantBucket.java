package dev.decant.lab.bucket;

import dev.decant.bucket.BucketConfig;
import dev.decant.lab.load.RetryingCalls;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;

/** Puts a round trip in front of a bucket on loopback: one for each new connection, and one for each request. */
public final class DistantBucket implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "distant-bucket");
        thread.setDaemon(true);
        return thread;
    });
    private final BucketConfig near;
    private volatile Duration roundTrip = Duration.ZERO;

    public DistantBucket(BucketConfig near) throws IOException {
        this.near = near;
        threads.execute(this::accept);
    }

    public void setRoundTrip(Duration time) {
        roundTrip = time;
    }

    public BucketConfig bucket() {
        return new BucketConfig(
                null,
                "http://127.0.0.1:" + listener.getLocalPort(),
                near.bucket(),
                near.region(),
                near.accessKey(),
                near.secretKey(),
                near.timeout());
    }

    private void accept() {
        try {
            while (!listener.isClosed()) {
                Socket caller = listener.accept();
                threads.execute(() -> connect(caller));
            }
        } catch (IOException closed) {
            // The bench has ended.
        }
    }

    private void connect(Socket caller) {
        int port = URI.create(String.valueOf(near.endpoint())).getPort();
        try (caller;
                Socket store = new Socket(InetAddress.getLoopbackAddress(), port)) {
            RetryingCalls.sleep(roundTrip);
            AtomicBoolean isAnswered = new AtomicBoolean(true);
            threads.execute(() -> relay(store, caller, () -> isAnswered.set(true)));
            relay(caller, store, () -> RetryingCalls.sleep(isAnswered.getAndSet(false) ? roundTrip : Duration.ZERO));
        } catch (IOException refused) {
            // The caller sees its connection end.
        }
    }

    private static void relay(Socket from, Socket to, Runnable beforeEach) {
        byte[] buffer = new byte[64 << 10];
        try (to) {
            to.setTcpNoDelay(true);
            InputStream in = from.getInputStream();
            for (int read = in.read(buffer); read >= 0; read = in.read(buffer)) {
                beforeEach.run();
                to.getOutputStream().write(buffer, 0, read);
            }
        } catch (IOException ended) {
            // So does the other direction.
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }
}
