package dev.decant.storage.disk;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/** A small file that is replaced whole, and ends in its checksum. */
final class CheckedFile {
    private CheckedFile() {}

    /** Nothing if it is missing or damaged. */
    static Optional<byte[]> read(Path file) throws IOException {
        byte[] stored;
        try {
            stored = Files.readAllBytes(file);
        } catch (NoSuchFileException none) {
            return Optional.empty();
        }
        byte[] content = Arrays.copyOf(stored, Math.max(0, stored.length - Integer.BYTES));
        return Arrays.equals(sealed(content), stored) ? Optional.of(content) : Optional.empty();
    }

    static void write(Path file, byte[] content) throws IOException {
        Folders.replace(file, sealed(content));
    }

    /** In place and without a sync, so a loss of power may leave an earlier content, or none. */
    static void overwrite(Path file, byte[] content) throws IOException {
        try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
            out.write(sealed(content));
            out.setLength(out.getFilePointer());
        }
    }

    /** The checksum is inverted, or four zeros would pass for an empty content. */
    private static byte[] sealed(byte[] content) {
        CRC32C sum = new CRC32C();
        sum.update(content);
        return ByteBuffer.allocate(content.length + Integer.BYTES)
                .put(content)
                .putInt(~(int) sum.getValue())
                .array();
    }
}
