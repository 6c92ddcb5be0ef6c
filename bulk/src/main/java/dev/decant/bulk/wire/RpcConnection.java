package dev.decant.bulk.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.row.Coded;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.zip.CRC32C;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** One socket between two ends that have proved the secret to each other, carrying checksummed frames. */
final class RpcConnection implements AutoCloseable {
    /** What a callee sends: any number of {@code WORKING} and {@code HELD}, then one of the others and its frames. */
    enum Signal implements Coded {
        WORKING(1),
        DONE(2),
        FAILED(3),
        CORRUPT(4),
        HELD(5);

        private final int code;

        Signal(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    /** Which end this is. It goes into the proof, or an outsider could send an end's own proof back to it. */
    enum End {
        CALLER,
        CALLEE
    }

    /** Goes into the proof too, so that ends that would misread each other do not talk at all. */
    private static final String PROTOCOL = "decant bulk 4";

    private static final int MAX_FRAME_BYTES = 32 << 20;
    private static final int NONCE_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Socket socket;
    private final DataInputStream in;
    private final DataOutputStream out;
    private final ReusableBuffer message = new ReusableBuffer();

    RpcConnection(Socket socket, End end, List<String> secrets) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        // A callee's answers have the deadline of an idle connection.
        out = new DataOutputStream(
                new BufferedOutputStream(end == End.CALLER ? new TimedOutput(socket) : socket.getOutputStream()));

        byte[] mine = new byte[NONCE_BYTES];
        RANDOM.nextBytes(mine);
        byte[] theirs = swap(mine);
        if (end == End.CALLER) {
            identify(swap(proof(secrets.get(0), end, theirs, mine)), secrets.subList(0, 1), End.CALLEE, mine, theirs);
        } else {
            // The caller goes first, so that an outsider gets nothing to guess the secret from.
            String secret = identify(in.readNBytes(NONCE_BYTES), secrets, End.CALLER, mine, theirs);
            out.write(proof(secret, end, theirs, mine));
            out.flush();
        }
    }

    private byte[] swap(byte[] bytes) throws IOException {
        out.write(bytes);
        out.flush();
        return in.readNBytes(bytes.length);
    }

    /** The secret that the other end has proved. */
    private static String identify(byte[] given, List<String> secrets, End prover, byte[] challenge, byte[] salt)
            throws IOException {
        return secrets.stream()
                .filter(secret -> MessageDigest.isEqual(given, proof(secret, prover, challenge, salt)))
                .findFirst()
                .orElseThrow(() -> new IOException("the two ends differ in their bulk secret, TLS or version"));
    }

    private static byte[] proof(String secret, End prover, byte[] challenge, byte[] salt) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
            mac.update((PROTOCOL + prover).getBytes(UTF_8));
            mac.update(challenge);
            return mac.doFinal(salt);
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has HMAC-SHA-256", e);
        }
    }

    void send(Signal signal) throws IOException {
        out.write(signal.code());
    }

    Signal receiveSignal() throws IOException {
        try {
            return Coded.of(Signal.class, in.readUnsignedByte());
        } catch (IllegalArgumentException unknown) {
            throw new IOException(unknown.getMessage(), unknown);
        }
    }

    /** Sends the values as one frame. */
    void sendValues(Object... values) throws IOException, ReflectiveOperationException {
        message.clear();
        for (Object value : values) {
            RpcCodec.write(value, message);
        }
        send(message);
    }

    ByteBuffer receiveValues() throws IOException {
        receive(message);
        return message.contents();
    }

    void send(ReusableBuffer buffer) throws IOException {
        out.writeInt(buffer.size());
        out.writeInt(checksum(buffer));
        out.write(buffer.contents().array(), 0, buffer.size());
    }

    void receive(ReusableBuffer buffer) throws IOException {
        int size = in.readInt();
        int checksum = in.readInt();
        if (size < 0 || size > MAX_FRAME_BYTES) {
            throw new IOException("a frame of " + size + " bytes");
        }
        in.readFully(buffer.clear().room(size).position(size).array(), 0, size);
        if (checksum(buffer) != checksum) {
            throw new IOException("a frame was damaged on its way");
        }
    }

    private static int checksum(ReusableBuffer buffer) {
        CRC32C crc = new CRC32C();
        crc.update(buffer.contents());
        return (int) crc.getValue();
    }

    void flush() throws IOException {
        out.flush();
    }

    @Override
    public void close() {
        close(socket);
    }

    static void close(Socket socket) {
        try {
            // Without a linger of zero, closing a TLS socket waits for a write that a paused peer has blocked.
            socket.setSoLinger(true, 0);
            socket.close();
        } catch (IOException alreadyBroken) {
            // There is nothing left to release.
        }
    }
}
