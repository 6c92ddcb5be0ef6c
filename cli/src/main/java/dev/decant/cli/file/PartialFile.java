package dev.decant.cli.file;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;

/** A file that gets its name only once all of it is on disk. Until then it has one that no other command shares. */
public final class PartialFile implements AutoCloseable {
    private final Path file;
    private final Path partial;
    private final FileOutputStream out;

    public PartialFile(Path file) throws IOException {
        // The rename would take the place of a link, a pipe or a device, and nothing would reach what is behind it.
        if (Files.exists(file, NOFOLLOW_LINKS) && !Files.isRegularFile(file, NOFOLLOW_LINKS)) {
            throw new IOException(file + " is not a plain file, so it is not replaced");
        }
        if (Files.notExists(file.toAbsolutePath().getParent())) {
            throw new NoSuchFileException(String.valueOf(file.getParent()));
        }
        this.file = file;
        partial = Files.createFile(file.resolveSibling(UUID.randomUUID() + ".partial"));
        out = new FileOutputStream(partial.toFile());
    }

    /** Not to be closed: that is left to this file. */
    OutputStream stream() {
        return out;
    }

    public void write(byte[] bytes) throws IOException {
        out.write(bytes);
    }

    /** The file and its name are on disk when this returns. */
    public void finish() throws IOException {
        out.getFD().sync();
        Files.move(partial, file, ATOMIC_MOVE);
        syncName(file);
    }

    public static void syncName(Path file) throws IOException {
        try (FileChannel names = FileChannel.open(file.toAbsolutePath().getParent())) {
            names.force(true);
        }
    }

    @Override
    public void close() throws IOException {
        try (out) {
            Files.deleteIfExists(partial);
        }
    }
}
