package dev.decant.os;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Keeps a folder to one process, by {@code flock} on the folder itself. So it changes nothing there, holds by whichever
 * path the folder is reached, and is not lost when the files in it are deleted.
 */
public final class FolderLock {
    private static final int READ_ONLY = 0;
    private static final int EXCLUSIVE_WITHOUT_WAITING = 2 | 4;
    private static final int WOULD_BLOCK = Platform.isMac() ? 35 : 11;
    private static final long POLL_MILLIS = 50;

    static {
        Native.register(Platform.C_LIBRARY_NAME);
    }

    private FolderLock() {}

    /**
     * Holds the lock until this process ends or starts again.
     *
     * @param patience for a holder that has been killed, and has yet to let go
     */
    public static void take(Path folder, Duration patience) throws IOException, InterruptedException {
        long start = System.nanoTime();
        try {
            int descriptor = open(folder.toString(), READ_ONLY);
            while (!tryLock(descriptor)) {
                if (System.nanoTime() - start >= patience.toNanos()) {
                    close(descriptor);
                    throw new IOException(folder + " is in use by another process");
                }
                Thread.sleep(POLL_MILLIS);
            }
        } catch (LastErrorException e) {
            throw new IOException("cannot lock " + folder, e);
        }
    }

    private static boolean tryLock(int descriptor) {
        try {
            return flock(descriptor, EXCLUSIVE_WITHOUT_WAITING) == 0;
        } catch (LastErrorException e) {
            if (e.getErrorCode() != WOULD_BLOCK) {
                throw e;
            }
            return false;
        }
    }

    private static native int open(String path, int flags) throws LastErrorException;

    private static native int flock(int descriptor, int operation) throws LastErrorException;

    private static native int close(int descriptor);
}
