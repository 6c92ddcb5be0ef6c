package dev.decant.cluster.layout;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** For what a later run will read: a full disk, a kill or a loss of power leaves the old file or the new, never a part. */
public final class WholeFile {
    private WholeFile() {}

    /** Like any temporary file, it is its owner's only. */
    public static Path write(Path file, CharSequence text) throws IOException {
        Path folder = file.toAbsolutePath().getParent();
        Path draft = Files.createTempFile(folder, "." + file.getFileName(), null);
        try {
            Files.writeString(draft, text, StandardOpenOption.SYNC);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
        try (FileChannel names = FileChannel.open(folder)) {
            names.force(true);
        }
        return file;
    }
}
