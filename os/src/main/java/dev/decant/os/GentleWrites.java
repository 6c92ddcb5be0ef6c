package dev.decant.os;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Writes a large file so that others' syncs never queue behind more than one part of it. */
public final class GentleWrites {
    private static final int READ_ONLY = 0;
    private static final int WRITE_AND_WAIT = 1 | 2 | 4;
    private static final int NOT_NEEDED = 4;

    static {
        Native.register(Platform.C_LIBRARY_NAME);
    }

    private GentleWrites() {}

    /**
     * Makes the file and syncs it. It is then dropped from the kernel's cache, so its first reader sees what the disk has. The
     * native calls are only hints: any error of a write is reported by the last sync.
     */
    public static void create(Path file, List<byte[]> parts) throws IOException {
        try (FileOutputStream out = new FileOutputStream(file.toFile())) {
            int descriptor = open(file.toString(), READ_ONLY);
            try {
                long at = 0;
                for (byte[] part : parts) {
                    out.write(part);
                    sync_file_range(descriptor, at, part.length, WRITE_AND_WAIT);
                    at += part.length;
                }
                out.getChannel().force(true);
                posix_fadvise(descriptor, 0, 0, NOT_NEEDED);
            } finally {
                close(descriptor);
            }
        }
    }

    private static native int open(String path, int flags);

    private static native int sync_file_range(int descriptor, long from, long bytes, int flags);

    private static native int posix_fadvise(int descriptor, long from, long bytes, int advice);

    private static native int close(int descriptor);
}
