package dev.decant.os;

import com.sun.jna.Function;
import com.sun.jna.Platform;

/**
 * A JVM that is out of memory calls the C library's {@code exit}. That runs native libraries' destructors, which may wait for their
 * threads for any time, while Java's threads go on half broken and nothing restarts the process.
 */
public final class QuickExit {
    private QuickExit() {}

    /** From now on the process ends before the destructors of what has been loaded so far. False if this C library cannot do that. */
    public static boolean skipDestructors() {
        try {
            // Handlers run in reverse order, and this kind is given the exit code.
            Function end = Function.getFunction(Platform.C_LIBRARY_NAME, "_exit");
            return Function.getFunction(Platform.C_LIBRARY_NAME, "on_exit").invokeInt(new Object[] {end, null}) == 0;
        } catch (LinkageError e) {
            return false;
        }
    }
}
