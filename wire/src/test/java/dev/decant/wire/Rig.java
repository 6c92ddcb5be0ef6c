package dev.decant.wire;

import static java.net.InetAddress.getLoopbackAddress;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.store.port.Network;
import dev.decant.store.port.Network.Lane;
import dev.decant.wire.process.NettyLoop;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** A listener and its callers on loopback, on loops of their own. */
final class Rig implements AutoCloseable {
    static final WireCredentials PLAIN = new WireCredentials(List.of("the secret"), null);
    static final Duration LONG = Duration.ofMinutes(2);
    static final Network.Service ECHO = CompletableFuture::completedFuture;

    final NettyLoop nodeLoop = new NettyLoop(Clock.systemUTC());
    final NettyLoop callerLoop = new NettyLoop(Clock.systemUTC());
    final WireNetwork network = new WireNetwork(callerLoop, PLAIN);
    private final List<AutoCloseable> others = new ArrayList<>();

    int listen(Network.Service service) {
        return listen(new WireListener(nodeLoop, PLAIN, service));
    }

    int listen(WireListener listener) {
        return listener.listen(new InetSocketAddress(getLoopbackAddress(), 0))
                .join()
                .getPort();
    }

    CompletableFuture<byte[]> call(int port, byte[] request) {
        return call(network, port, Lane.CLIENT, request, LONG);
    }

    /** Returns once the call has been made. */
    CompletableFuture<byte[]> call(WireNetwork by, int port, Lane lane, byte[] request, Duration timeout) {
        return callerLoop.await(() -> {
            CompletableFuture<byte[]> answer = by.call("127.0.0.1:" + port, true, lane, request, timeout);
            assertThat(answer).isNotDone();
            return CompletableFuture.completedFuture(answer);
        });
    }

    Relay relayTo(int port) throws IOException {
        Relay relay = new Relay(port);
        others.add(relay);
        return relay;
    }

    Socket stranger(int port) throws IOException {
        Socket socket = new Socket(getLoopbackAddress(), port);
        socket.setSoTimeout((int) LONG.toMillis());
        others.add(socket);
        return socket;
    }

    Socket member(int port) throws IOException {
        Socket socket = stranger(port);
        socket.getOutputStream()
                .write(frame(
                        FrameHead.Kind.HELLO,
                        0,
                        new Hello(Lane.CLIENT, false, PLAIN.proofs().get(0)).encode()));
        return socket;
    }

    static byte[] frame(FrameHead.Kind kind, long id, byte[] body) {
        return ByteBuffer.allocate(FrameHead.BYTES + body.length)
                .put(new FrameHead(kind, id, body.length, body.length, FrameHead.checksum(body, body.length)).encode())
                .put(body)
                .array();
    }

    /** Fails if the other end keeps it open. */
    static void awaitEnd(Socket socket) throws IOException {
        try {
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (java.net.SocketException reset) {
            assertThat(reset).hasMessageContaining("reset");
        }
    }

    static byte[] noise(long seed, int length) {
        byte[] bytes = new byte[length];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }

    @Override
    public void close() throws Exception {
        for (AutoCloseable other : others) {
            other.close();
        }
        callerLoop.close();
        nodeLoop.close();
    }
}
