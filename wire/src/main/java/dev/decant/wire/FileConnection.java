package dev.decant.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.wire.FrameHead.Kind;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * A receiver's connection to a builder. It blocks the worker that uses it, which so pays for all that the bytes cost. It has no
 * timeouts of its own: any thread may close it, and that ends the wait.
 */
final class FileConnection implements AutoCloseable {
    /** A builder's reason for a refusal is shorter. */
    private static final int MOST_REASON_BYTES = 1024;

    /** What one record of TLS holds. */
    private static final int RECORD_BYTES = 16 << 10;

    private final String address;
    private final SocketChannel channel;
    private @Nullable SSLSocket secure;
    private byte[] decrypted = FramedSocket.EMPTY;
    private volatile long heardAt = System.nanoTime();

    /** @param address {@code host:port} */
    FileConnection(String address) throws IOException {
        this.address = address;
        this.channel = SocketChannel.open();
    }

    String address() {
        return address;
    }

    /** Since it was taken into use, or last got bytes. */
    long silentNanos() {
        return System.nanoTime() - heardAt;
    }

    void restartClock() {
        heardAt = System.nanoTime();
    }

    void connect(Optional<SSLContext> tls, Hello hello) throws IOException {
        int colon = address.lastIndexOf(':');
        String host = address.substring(0, colon);
        InetSocketAddress target = new InetSocketAddress(host, Integer.parseInt(address.substring(colon + 1)));
        if (target.isUnresolved()) {
            throw new UnknownHostException("no host is named " + host);
        }
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true).connect(target);
        if (tls.isPresent()) {
            SSLSocket socket = (SSLSocket)
                    tls.get().getSocketFactory().createSocket(channel.socket(), host, target.getPort(), true);
            SSLParameters strict = socket.getSSLParameters();
            strict.setProtocols(new String[] {WireCredentials.PROTOCOL});
            strict.setEndpointIdentificationAlgorithm(WireCredentials.HOST_CHECK);
            socket.setSSLParameters(strict);
            secure = socket;
            decrypted = new byte[RECORD_BYTES];
        }
        // The builder hands the connection to another thread before it answers, so nothing may be sent until then.
        ask(Kind.HELLO, hello.encode(), Kind.PULSE);
    }

    /** Fills what remains of the buffer. */
    void fetch(long id, long at, ByteBuffer into) throws IOException {
        ask(Kind.REQUEST, new FileRequest(id, at, into.remaining()).encode(), Kind.ANSWER);
        fill(into);
    }

    private void ask(Kind kind, byte[] body, Kind expected) throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(FrameHead.BYTES + body.length)
                .put(new FrameHead(kind, 1, body.length, body.length, FrameHead.checksum(body, body.length)).encode())
                .put(body)
                .flip();
        if (secure != null) {
            secure.getOutputStream().write(frame.array());
        } else {
            channel.write(frame);
        }
        FrameHead head = FrameHead.decode(take(FrameHead.BYTES));
        if (head.kind() == Kind.FAILURE && head.sentBytes() <= MOST_REASON_BYTES) {
            throw new IOException(new String(take(head.sentBytes()), UTF_8));
        }
        if (head.kind() != expected || head.sentBytes() != 0) {
            throw new IOException("it has answered something else");
        }
    }

    private byte[] take(int bytes) throws IOException {
        byte[] taken = new byte[bytes];
        fill(ByteBuffer.wrap(taken));
        return taken;
    }

    private void fill(ByteBuffer into) throws IOException {
        while (into.hasRemaining()) {
            if ((secure == null ? channel.read(into) : decrypt(secure, into)) < 0) {
                throw new EOFException("the connection ended");
            }
            restartClock();
        }
    }

    private int decrypt(SSLSocket socket, ByteBuffer into) throws IOException {
        int read = socket.getInputStream().read(decrypted, 0, Math.min(decrypted.length, into.remaining()));
        into.put(decrypted, 0, Math.max(0, read));
        return read;
    }

    /** Below TLS, whose own closing would wait for the reader. */
    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException closedAllTheSame) {
            // The descriptor is given back whatever the kernel says.
        }
    }
}
