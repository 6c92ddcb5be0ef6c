package dev.decant.store.format;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;

/** A growing array, in which a length can be put before bytes that are already written. */
final class ByteSink {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int MOST_KEPT_BYTES = 512 << 10;
    private static final ThreadLocal<ByteSink> KEPT = ThreadLocal.withInitial(ByteSink::new);

    private byte[] bytes = new byte[256];
    private int size;
    private boolean isLent;

    /** What the writer writes. A thread uses one array again and again, since growing a new one writes each byte about four times. */
    static byte[] gather(Consumer<ByteSink> writer) {
        ByteSink kept = KEPT.get();
        ByteSink out = kept.isLent ? new ByteSink() : kept;
        byte[] first = out.bytes;
        out.isLent = true;
        try {
            writer.accept(out);
            return out.toArray();
        } finally {
            out.isLent = false;
            out.size = 0;
            if (out.bytes.length > MOST_KEPT_BYTES) {
                out.bytes = first;
            }
        }
    }

    void varint(long value) {
        reserve(10);
        size = varintAt(size, value);
    }

    void fixed(long value) {
        reserve(Long.BYTES);
        LONGS.set(bytes, size, value);
        size += Long.BYTES;
    }

    void raw(byte[] value) {
        reserve(value.length);
        System.arraycopy(value, 0, bytes, size, value.length);
        size += value.length;
    }

    /** Leaves a byte for a length, and gives what {@link #end} needs. */
    int begin() {
        reserve(1);
        return ++size;
    }

    void end(int start) {
        int length = size - start;
        int extra = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(length | 1)) / 7;
        if (extra > 0) {
            reserve(extra);
            System.arraycopy(bytes, start, bytes, start + extra, length);
            size += extra;
        }
        varintAt(start - 1, length);
    }

    byte[] toArray() {
        return Arrays.copyOf(bytes, size);
    }

    private int varintAt(int start, long value) {
        int at = start;
        long rest = value;
        for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
            bytes[at++] = (byte) (rest | 0x80);
        }
        bytes[at] = (byte) rest;
        return at + 1;
    }

    private void reserve(int more) {
        if (bytes.length - size < more) {
            bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, size + more + 64));
        }
    }
}
