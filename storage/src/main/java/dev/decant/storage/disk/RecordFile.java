package dev.decant.storage.disk;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.zip.CRC32C;
import org.rocksdb.RocksDBException;

/** Reads a write-ahead log or a MANIFEST: blocks of records, each with a masked checksum, a length, a type and its content. */
final class RecordFile {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int HEADER_BYTES = 7;
    private static final int MASK = 0xa282ead8;
    private static final int WHOLE = 1;
    private static final int FIRST = 2;
    private static final int MIDDLE = 3;
    private static final int LAST = 4;

    /** Padding, a whole record, its three kinds of part, and the record that names the log before. */
    private static final Set<Integer> TYPES = Set.of(0, WHOLE, FIRST, MIDDLE, LAST, 130);

    interface Visitor {
        void visit(ByteBuffer record) throws RocksDBException;
    }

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
            if (!isIntact(block, at)) {
                return at;
            }
            at += HEADER_BYTES + lengthAt(block, at);
        }
        return block.limit() == BLOCK_BYTES ? BLOCK_BYTES : at;
    }

    /** Shows each record whose parts are all intact, also after one that is not. */
    static void forEachIntact(Path file, Visitor visitor) throws IOException, RocksDBException {
        forEachIntactAfter(file, 0, visitor);
    }

    static boolean hasIntactAfter(Path file, long position) throws IOException, RocksDBException {
        boolean[] found = {false};
        forEachIntactAfter(file, position, record -> found[0] = true);
        return found[0];
    }

    private static void forEachIntactAfter(Path file, long position, Visitor visitor)
            throws IOException, RocksDBException {
        long start = -BLOCK_BYTES;
        ByteArrayOutputStream parts = new ByteArrayOutputStream();
        boolean isBegun = false;
        try (InputStream in = Files.newInputStream(file)) {
            for (byte[] bytes = in.readNBytes(BLOCK_BYTES); bytes.length > 0; bytes = in.readNBytes(BLOCK_BYTES)) {
                start += BLOCK_BYTES;
                ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
                for (int at = 0; at + HEADER_BYTES <= bytes.length; at += HEADER_BYTES + lengthAt(block, at)) {
                    int type = isIntact(block, at) ? bytes[at + HEADER_BYTES - 1] : 0;
                    if (type == WHOLE || type == FIRST) {
                        parts.reset();
                    }
                    isBegun = type == WHOLE || type == FIRST || (isBegun && (type == MIDDLE || type == LAST));
                    if (isBegun) {
                        parts.write(bytes, at + HEADER_BYTES, lengthAt(block, at));
                    }
                    if (isBegun && (type == WHOLE || type == LAST)) {
                        isBegun = false;
                        if (start + at >= position) {
                            visitor.visit(ByteBuffer.wrap(parts.toByteArray()));
                        }
                    }
                }
            }
        }
    }

    private static int lengthAt(ByteBuffer block, int at) {
        return Short.toUnsignedInt(block.getShort(at + Integer.BYTES));
    }

    private static boolean isIntact(ByteBuffer block, int at) {
        if (at + HEADER_BYTES + lengthAt(block, at) > block.limit()) {
            return false;
        }
        CRC32C sum = new CRC32C();
        sum.update(block.slice(at + HEADER_BYTES - 1, lengthAt(block, at) + 1));
        return Integer.rotateRight((int) sum.getValue(), 15) + MASK == block.getInt(at);
    }
}
