package dev.decant.wire;

import java.nio.ByteBuffer;

/** Asks for a part of an offered file. The answer is an empty frame with those bytes after it, or else a failure. */
record FileRequest(long id, long at, int bytes) {
    static final int BYTES = 2 * Long.BYTES + Integer.BYTES;

    /** With TLS the builder has this much in memory for each connection. */
    static final int MOST_BYTES = 512 << 10;

    FileRequest {
        if (at < 0 || bytes < 0 || bytes > MOST_BYTES) {
            throw new IllegalArgumentException("a file has no part of " + bytes + " bytes at " + at);
        }
    }

    static FileRequest decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return new FileRequest(in.getLong(), in.getLong(), in.getInt());
    }

    byte[] encode() {
        return ByteBuffer.allocate(BYTES).putLong(id).putLong(at).putInt(bytes).array();
    }
}
