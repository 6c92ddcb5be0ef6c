package dev.decant.os;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes a new file so that others' syncs never queue behind more than one part of it. The native calls are only hints: any error of a
 * write is reported by {@link #sync}.
 */
public final class GentleWrites implements AutoCloseable {
    private static final int READ_ONLY = 0;
    private static final int BEGIN_WRITING = 2;
    private static final int WAIT = 1;
    private static final int NOT_NEEDED = 4;

    static {
        Native.register(Platform.C_LIBRARY_NAME);
    }

    private final FileChannel out;
    private final int descriptor;
    private long written;
    private long lastBegan;

    public GentleWrites(Path file) throws IOException {
        out = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        descriptor = open(file.toString(), READ_ONLY);
    }

    /** Waits until the disk has taken the part before, and only begins to write this one. The caller can get the next meanwhile. */
    public void add(ByteBuffer part) throws IOException {
        int bytes = part.remaining();
        while (part.hasRemaining()) {
            out.write(part);
        }
        if (written > 0) {
            sync_file_range(descriptor, lastBegan, written - lastBegan, WAIT);
        }
        sync_file_range(descriptor, written, bytes, BEGIN_WRITING);
        lastBegan = written;
        written += bytes;
    }

    public void sync() throws IOException {
        out.force(true);
    }

    @Override
    public void close() throws IOException {
        close(descriptor);
        out.close();
    }

    /** Takes a file that has been synced out of the kernel's cache. */
    public static void uncache(Path file) {
        int opened = open(file.toString(), READ_ONLY);
        posix_fadvise(opened, 0, 0, NOT_NEEDED);
        close(opened);
    }

    private static native int open(String path, int flags);

    private static native int sync_file_range(int descriptor, long from, long bytes, int flags);

    private static native int posix_fadvise(int descriptor, long from, long bytes, int advice);

    private static native int close(int descriptor);
}
