package dev.decant.os;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.util.List;

/** The JVM's threads that compile hot code for the second time. */
public final class FullCompiler {
    private static final int ONE_THREAD = 0;

    /** About a tenth of an ordinary thread's share, on a core that both want. */
    private static final int NICE = 10;

    static {
        Native.register(Platform.C_LIBRARY_NAME);
    }

    private FullCompiler() {}

    /** For good, as far as the kernel allows. */
    public static void giveWay() {
        new ProcessThreads().named(List.of("C2 Compiler")).forEach(it -> setpriority(ONE_THREAD, it, NICE));
    }

    private static native int setpriority(int which, int who, int nice);
}
