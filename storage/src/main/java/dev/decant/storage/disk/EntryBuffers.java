package dev.decant.storage.disk;

import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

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

    static EntryBuffers ofThisThread() {
        return new EntryBuffers(OWN.get().slice(0, KEY_BYTES), OWN.get().slice(KEY_BYTES, VALUE_BYTES));
    }

    /** It is empty, and none of those of {@link #ofThisThread}. */
    static ByteBuffer large() {
        return LARGE.get().clear();
    }

    /** @param read puts as much as fits into a buffer, and tells how many bytes there are */
    static ByteBuffer inLarge(ToIntFunction<ByteBuffer> read, Supplier<byte[]> whole) {
        ByteBuffer large = large();
        return read.applyAsInt(large) <= LARGE_BYTES ? large : ByteBuffer.wrap(whole.get());
    }

    boolean fitsKey(int bytes) {
        return bytes <= KEY_BYTES;
    }

    boolean fitsValue(int bytes) {
        return bytes <= VALUE_BYTES;
    }
}
