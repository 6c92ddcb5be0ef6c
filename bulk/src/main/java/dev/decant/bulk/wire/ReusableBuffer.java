package dev.decant.bulk.wire;

import java.nio.ByteBuffer;

/** A buffer that grows and is used again. As a call's last argument, it comes back holding what the callee put in. */
public final class ReusableBuffer {
    private ByteBuffer buffer = ByteBuffer.allocate(4096);

    /** The buffer to put the next bytes into, with room for at least this many. */
    public ByteBuffer room(int bytes) {
        if (buffer.remaining() < bytes) {
            buffer = ByteBuffer.allocate(Math.max(2 * buffer.capacity(), size() + bytes))
                    .put(buffer.flip());
        }
        return buffer;
    }

    /** Not a copy: it is good until the buffer is next cleared. */
    public ByteBuffer contents() {
        return buffer.slice(0, size());
    }

    public int size() {
        return buffer.position();
    }

    public ReusableBuffer clear() {
        buffer.clear();
        return this;
    }
}
