package dev.decant.os;

import com.sun.jna.LastErrorException;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.file.Path;

/** A file for libraries that want a path. It never touches a disk, and no kill leaves it behind. */
public final class MemoryFile implements AutoCloseable {
    private static final int CLOSE_ON_EXEC = 1;

    static {
        Native.register(Platform.C_LIBRARY_NAME);
    }

    private final int descriptor;
    private boolean isClosed;

    public MemoryFile() throws IOException {
        try {
            descriptor = memfd_create("decant", CLOSE_ON_EXEC);
        } catch (LastErrorException e) {
            throw new IOException("cannot make a file in memory", e);
        }
    }

    /** Good in this process, until it is closed. */
    public Path path() {
        return Path.of("/proc/self/fd/" + descriptor);
    }

    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            close(descriptor);
        }
    }

    private static native int memfd_create(String name, int flags) throws LastErrorException;

    private static native int close(int descriptor);
}
