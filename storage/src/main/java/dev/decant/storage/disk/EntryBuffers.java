package dev.decant.storage.disk;

import java.nio.ByteBuffer;

/** Where a thread's reads in place put each entry. What is too large for them gets an array. */
record EntryBuffers(ByteBuffer key, ByteBuffer value) {
    private static final int KEY_BYTES = 4 << 10;
    private static final int VALUE_BYTES = 20 << 10;
    private static final int LARGE_BYTES = 256 << 10;

    private static final ThreadLocal<ByteBuffer> OWN =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(KEY_BYTES + VALUE_BYTES));

    /** Only threads that meet a large value have one. */
    private static final ThreadLocal<ByteBuffer> LARGE =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(LARGE_BYTES));

    private static final ThreadLocal<ByteBuffer> OF_FILES =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(KEY_BYTES + LARGE_BYTES));

    static EntryBuffers ofThisThread() {
        return new EntryBuffers(OWN.get().slice(0, KEY_BYTES), OWN.get().slice(KEY_BYTES, VALUE_BYTES));
    }

    /** Others than those, since a scan's visitor may read a file, and then goes on with the scan's entry. */
    static EntryBuffers forAFile() {
        return new EntryBuffers(
                OF_FILES.get().slice(0, KEY_BYTES), OF_FILES.get().slice(KEY_BYTES, LARGE_BYTES));
    }

    /** It is empty, and none of those of {@link #ofThisThread}. */
    static ByteBuffer large() {
        return LARGE.get().clear();
    }

    boolean fitsKey(int bytes) {
        return bytes <= KEY_BYTES;
    }

    boolean fitsValue(int bytes) {
        return bytes <= value.capacity();
    }
}
