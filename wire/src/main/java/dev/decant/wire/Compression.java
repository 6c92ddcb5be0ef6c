package dev.decant.wire;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.util.Native;

/**
 * Of frames' bodies. Zstd's library is unpacked at its first use, which may fail for want of a descriptor or of room. Its class would
 * then stay unusable until a restart, so the library is loaded apart, which can be tried again.
 */
final class Compression {
    private static final int LEVEL = 1;
    private static final int LEAST_BYTES = 256;

    private Compression() {}

    /** The same array, unless it gets shorter. */
    static byte[] shrink(byte[] plain) {
        if (plain.length < LEAST_BYTES) {
            return plain;
        }
        try {
            Native.load();
        } catch (LinkageError notNow) {
            return plain;
        }
        byte[] compressed = Zstd.compress(plain, LEVEL);
        return compressed.length < plain.length ? compressed : plain;
    }

    static byte[] expand(byte[] sent, int plainBytes) {
        if (sent.length >= plainBytes) {
            return sent;
        }
        Native.load();
        return Zstd.decompress(sent, plainBytes);
    }
}
