package dev.decant.os;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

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
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (Files.readString(thread.resolve("comm")).startsWith("C2 Compiler")) {
                    setpriority(
                            ONE_THREAD, Integer.parseInt(thread.getFileName().toString()), NICE);
                }
            }
        } catch (IOException threadHasEnded) {
            // The compiler's first thread is among the oldest, and so has been seen.
        }
    }

    private static native int setpriority(int which, int who, int nice);
}
