package dev.decant.storage.disk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.zip.CRC32C;

/** Reads a write-ahead log or a MANIFEST: blocks of records, each with a masked checksum, a length, a type and its content. */
final class RecordFile {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int HEADER_BYTES = 7;
    private static final int MASK = 0xa282ead8;

    /** Padding, a whole record, its three kinds of part, and the record that names the log before. */
    private static final Set<Integer> TYPES = Set.of(0, 1, 2, 3, 4, 130);

    private RecordFile() {}

    /**
     * Where the first record begins that is cut or damaged, or else the file's length.
     *
     * @throws DiskFailure at a record of an unknown type. If that is one of a recycled log, RocksDB reads it for ever
     */
    static long wholeBytes(Path file) throws IOException {
        long flaw = Long.MAX_VALUE;
        try (InputStream in = Files.newInputStream(file)) {
            for (long start = 0; ; start += BLOCK_BYTES) {
                byte[] block = in.readNBytes(BLOCK_BYTES);
                int whole = wholeBytes(ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN));
                if (whole + HEADER_BYTES <= block.length
                        && !TYPES.contains(Byte.toUnsignedInt(block[whole + HEADER_BYTES - 1]))) {
                    throw Failures.damaged(file + " has a damaged record at byte " + (start + whole));
                }
                if (whole < BLOCK_BYTES) {
                    flaw = Math.min(flaw, start + whole);
                }
                if (block.length < BLOCK_BYTES) {
                    return flaw;
                }
            }
        } catch (FileSystemException unopened) {
            throw unopened;
        } catch (IOException e) {
            throw Failures.passing("while reading " + file + ": " + e.getMessage());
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
