package dev.decant.protocol.row;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Computes the checksums of rows for one thread. It makes no object for a row, as a scan's garbage would have clients wait for the
 * collector. It moves the positions of the buffers that it is given, and puts them back.
 */
public final class RowChecksum {
    private final CRC32C crc = new CRC32C();
    private final ByteBuffer numbers = ByteBuffer.allocate(3 * Long.BYTES);

    public boolean isIntact(long hash, ByteBuffer key, long micros, ByteBuffer cell) {
        return cell.remaining() >= Row.HEADER_BYTES
                && cell.getInt(cell.position() + Row.CHECKSUM_AT) == of(hash, key, micros, cell);
    }

    int of(long hash, ByteBuffer key, long micros, ByteBuffer cell) {
        int keyAt = key.position();
        int cellAt = cell.position();
        numbers.clear().putLong(hash).putLong(micros).putLong(cell.getLong(cellAt));
        crc.reset();
        crc.update(numbers.array());
        crc.update(key);
        crc.update(cell.position(cellAt + Row.KIND_AT));
        key.position(keyAt);
        cell.position(cellAt);
        return (int) crc.getValue();
    }
}
