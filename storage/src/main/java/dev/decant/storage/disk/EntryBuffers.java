package dev.decant.storage.disk;

import java.nio.ByteBuffer;

/** Where a thread's scans in place put each entry. A larger key or value gets an array. */
record EntryBuffers(ByteBuffer key, ByteBuffer value) {
    private static final int KEY_BYTES = 4 << 10;
    private static final int VALUE_BYTES = 20 << 10;

    private static final ThreadLocal<ByteBuffer> OWN =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(KEY_BYTES + VALUE_BYTES));

    static EntryBuffers ofThisThread() {
        return new EntryBuffers(OWN.get().slice(0, KEY_BYTES), OWN.get().slice(KEY_BYTES, VALUE_BYTES));
    }

    boolean fitsKey(int bytes) {
        return bytes <= KEY_BYTES;
    }

    boolean fitsValue(int bytes) {
        return bytes <= VALUE_BYTES;
    }
}
