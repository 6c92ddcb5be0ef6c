package dev.decant.node.catchup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How many notes of the disk's progress {@code run.dir} has taken, kept both there and in the {@link MachineMemory}. It shows
 * a {@code run.dir} that was put back to after the last beat.
 */
final class NoteCount {
    static final int BYTES = Long.BYTES;

    private final Path file;
    private final ByteBuffer inMemory;
    private ByteBuffer inRunDir = ByteBuffer.allocate(BYTES);

    NoteCount(Path file, ByteBuffer inMemory) {
        this.file = file;
        this.inMemory = inMemory;
    }

    /** Only before this run has counted anything. */
    synchronized boolean isPutBack() throws IOException {
        byte[] stored = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        return (stored.length == BYTES ? ByteBuffer.wrap(stored).getLong() : 0) < inMemory.getLong(0);
    }

    synchronized void start() throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
            channel.truncate(BYTES);
            inRunDir = channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
        }
        raise();
    }

    synchronized void raise() {
        long next = inMemory.getLong(0) + 1;
        // The file first, so that a kill between the two leaves it ahead of the memory and not behind.
        inRunDir.putLong(0, next);
        inMemory.putLong(0, next);
    }
}
