package dev.decant.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.zip.CRC32C;

/** How far a database's MANIFEST reached at some moment. RocksDB takes one that has lost its last records for whole. */
record ManifestEnd(long number, long length) {
    private static final String PREFIX = "MANIFEST-";

    // The file is blocks of records. A record has a masked checksum, a length, a type and its content.
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int HEADER_BYTES = 7;
    private static final int MASK = 0xa282ead8;

    static ManifestEnd of(Path folder) throws IOException {
        String name = new String(Files.readAllBytes(folder.resolve("CURRENT")), UTF_8).strip();
        if (!name.matches(PREFIX + "[0-9]{1,10}")) {
            throw Failures.damaged(folder.resolve("CURRENT") + " names no MANIFEST");
        }
        return new ManifestEnd(Long.parseLong(name.substring(PREFIX.length())), Files.size(folder.resolve(name)));
    }

    /** It may end in a compaction's record that is not synced yet, and a loss of power would then look like damage. */
    static ManifestEnd syncedIn(Path folder) throws IOException {
        try {
            return measureAndSync(folder);
        } catch (NoSuchFileException replaced) {
            // A compaction may just have begun a new one, and deleted the last.
            return measureAndSync(folder);
        }
    }

    private static ManifestEnd measureAndSync(Path folder) throws IOException {
        ManifestEnd end = of(folder);
        try (FileChannel file = FileChannel.open(end.fileIn(folder))) {
            file.force(false);
        }
        return end;
    }

    static ManifestEnd unpack(long word) {
        return new ManifestEnd(word >>> 32, word & 0xffffffffL);
    }

    long pack() {
        if ((number | length) >>> 32 != 0) {
            throw new IllegalStateException(this + " does not fit in a proof");
        }
        return (number << 32) | length;
    }

    /** Like {@link #of}, but only as far as RocksDB will read it. */
    static ManifestEnd readableIn(Path folder) throws IOException {
        ManifestEnd file = of(folder);
        return new ManifestEnd(file.number, file.wholeBytes(folder));
    }

    /** A later MANIFEST begins with all that an earlier one had, and does not open without it. */
    boolean reaches(ManifestEnd other) {
        return number > other.number || (number == other.number && length >= other.length);
    }

    private Path fileIn(Path folder) {
        return folder.resolve(String.format(Locale.ROOT, "%s%06d", PREFIX, number));
    }

    /** Where the first record begins that is cut or damaged, or else the file's length. */
    private long wholeBytes(Path folder) throws IOException {
        try (InputStream in = Files.newInputStream(fileIn(folder))) {
            for (long start = 0; ; start += BLOCK_BYTES) {
                int whole =
                        wholeBytes(ByteBuffer.wrap(in.readNBytes(BLOCK_BYTES)).order(ByteOrder.LITTLE_ENDIAN));
                if (whole < BLOCK_BYTES) {
                    return start + whole;
                }
            }
        }
    }

    private static int wholeBytes(ByteBuffer block) {
        int at = 0;
        while (at + HEADER_BYTES <= block.limit()) {
            int length = Short.toUnsignedInt(block.getShort(at + Integer.BYTES));
            if (at + HEADER_BYTES + length > block.limit()) {
                return at;
            }
            CRC32C sum = new CRC32C();
            sum.update(block.slice(at + HEADER_BYTES - 1, length + 1));
            if (Integer.rotateRight((int) sum.getValue(), 15) + MASK != block.getInt(at)) {
                return at;
            }
            at += HEADER_BYTES + length;
        }
        return block.limit() == BLOCK_BYTES ? BLOCK_BYTES : at;
    }
}
