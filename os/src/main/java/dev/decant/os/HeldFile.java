package dev.decant.os;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Keeps a file's blocks in use after it is deleted, so that they can be given back a few at a time. */
public final class HeldFile implements AutoCloseable {
    private static final int WRITE_ONLY = 1;
    private static final int CLOSE_ON_EXEC = 0x80000;

    static {
        Native.register(Platform.C_LIBRARY_NAME);
    }

    private final int descriptor;
    private boolean isClosed;

    private HeldFile(int descriptor) {
        this.descriptor = descriptor;
    }

    /** Empty if it cannot be opened. */
    public static Optional<HeldFile> of(Path file) {
        int descriptor = open(file.toString(), WRITE_ONLY | CLOSE_ON_EXEC);
        return descriptor < 0 ? Optional.empty() : Optional.of(new HeldFile(descriptor));
    }

    /** Whether no folder has it any more, under any name. */
    public synchronized boolean isDeleted() throws IOException {
        return (int) Files.getAttribute(path(), "unix:nlink") == 0;
    }

    public synchronized long bytes() throws IOException {
        return Files.size(path());
    }

    /** Cuts so much off its end, and gives what is left. It refuses a file that still has a name. */
    public synchronized long shorten(long bytes) throws IOException {
        long left = Math.max(0, bytes() - bytes);
        if (!isDeleted() || ftruncate(descriptor, left) != 0) {
            throw new IOException("cannot shorten a file");
        }
        return left;
    }

    /** Once it is closed, its number may be another file's. */
    private Path path() throws IOException {
        if (isClosed) {
            throw new IOException("the file is closed");
        }
        return Path.of("/proc/self/fd/" + descriptor);
    }

    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            close(descriptor);
        }
    }

    private static native int open(String path, int flags);

    private static native int ftruncate(int descriptor, long bytes);

    private static native int close(int descriptor);
}
