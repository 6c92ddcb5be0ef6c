package dev.decant.wire;

import dev.decant.protocol.row.Coded;
import dev.decant.store.port.Network.Lane;
import java.nio.ByteBuffer;

/** The body of a caller's first frame. Requests follow it at once, so a new connection costs no round trip of ours. */
record Hello(Lane lane, boolean isCompressed, byte[] proof) {
    private static final byte FRAMING = 1;
    private static final int PROOF_BYTES = 32;
    static final int BYTES = 3 + PROOF_BYTES;

    static Hello decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        if (in.get() != FRAMING) {
            throw new IllegalArgumentException("it knows framing " + FRAMING + ", and not " + bytes[0]);
        }
        Hello hello = new Hello(Coded.of(Lane.class, in.get()), in.get() != 0, new byte[PROOF_BYTES]);
        in.get(hello.proof);
        return hello;
    }

    byte[] encode() {
        return ByteBuffer.allocate(BYTES)
                .put(FRAMING)
                .put((byte) lane.code())
                .put((byte) (isCompressed ? 1 : 0))
                .put(proof)
                .array();
    }
}
