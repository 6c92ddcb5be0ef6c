package dev.decant.cli.verb;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** A file that gets its name only once all of it is on disk. Until then it has one that no other command shares. */
final class PartialFile implements AutoCloseable {
    private final Path file;
    private final Path partial;
    private final FileOutputStream out;

    PartialFile(Path file) throws IOException {
        this.file = file;
        partial = Files.createFile(file.resolveSibling(UUID.randomUUID() + ".partial"));
        out = new FileOutputStream(partial.toFile());
    }

    void write(byte[] bytes) throws IOException {
        out.write(bytes);
    }

    /** The file and its name are on disk when this returns. */
    void finish() throws IOException {
        out.getFD().sync();
        Files.move(partial, file, ATOMIC_MOVE);
        syncName(file);
    }

    static void syncName(Path file) throws IOException {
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
