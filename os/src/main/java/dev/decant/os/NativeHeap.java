package dev.decant.os;

import com.sun.jna.Function;
import com.sun.jna.Platform;

/** The C library's heap, which keeps what the compilers and RocksDB have freed. */
public final class NativeHeap {
    private NativeHeap() {}

    /** Gives its free pages back. False if this C library cannot. */
    public static boolean trim() {
        try {
            Function.getFunction(Platform.C_LIBRARY_NAME, "malloc_trim").invokeInt(new Object[] {0L});
            return true;
        } catch (LinkageError e) {
            return false;
        }
    }
}
