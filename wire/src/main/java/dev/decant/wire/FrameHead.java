package dev.decant.wire;

import dev.decant.protocol.row.Coded;
import dev.decant.store.port.Network;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * What goes before each frame's body. It has a checksum of its own, so that nobody waits for, or makes room for, a length
 * that was never meant.
 *
 * @param id the call's, which means something only on its own connection
 * @param sentBytes of the body as it is sent. Fewer than {@code plainBytes} means that it is compressed
 * @param checksum CRC32C of the body before any compression
 */
record FrameHead(Kind kind, long id, int sentBytes, int plainBytes, int checksum) {
    static final int BYTES = 25;

    private static final Kind[] KINDS = Kind.values();

    enum Kind implements Coded {
        /** A caller's first frame: see {@link Hello}. */
        HELLO(1),
        REQUEST(2),
        ANSWER(3),
        /** In place of an answer, the reason why there is none. With the id 0, why the whole connection ends. */
        FAILURE(4),
        /** A listener that owes something, and has nothing else to say, shows that the connection works. */
        PULSE(5);

        private final int code;

        Kind(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    FrameHead {
        if (sentBytes < 0 || sentBytes > plainBytes || plainBytes > Network.MOST_BYTES) {
            throw new IllegalArgumentException("a frame claims " + Integer.toUnsignedString(sentBytes) + " bytes for "
                    + Integer.toUnsignedString(plainBytes) + ", and the most is " + Network.MOST_BYTES);
        }
    }

    static FrameHead decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (in.getInt(BYTES - Integer.BYTES) != checksum(bytes, BYTES - Integer.BYTES)) {
            throw new IllegalArgumentException("a frame is damaged, or only one end uses TLS");
        }
        return new FrameHead(Coded.among(KINDS, in.get()), in.getLong(), in.getInt(), in.getInt(), in.getInt());
    }

    byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(BYTES);
        out.put((byte) kind.code())
                .putLong(id)
                .putInt(sentBytes)
                .putInt(plainBytes)
                .putInt(checksum);
        return out.putInt(checksum(out.array(), out.position())).array();
    }

    static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
