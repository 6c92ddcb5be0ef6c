package dev.decant.store.archive;

import dev.decant.store.format.Tag;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Where some neighbouring rows lie in a bucket. A replica keeps this in their place. It has the checksum, so no other bytes that a
 * bucket may give are ever taken for those rows.
 *
 * @param first the least of its keys, as on a disk
 * @param last the greatest
 */
public record Block(
        @Tag(1) String object,
        @Tag(2) int offset,
        @Tag(3) int bytes,
        @Tag(4) int plainBytes,
        @Tag(5) int checksum,
        @Tag(6) byte[] first,
        @Tag(7) byte[] last) {
    /** Tells blocks apart, as arrays do not. */
    record Id(String object, int offset) {}

    Id id() {
        return new Id(object, offset);
    }

    public boolean beginsAfter(byte[] key) {
        return Arrays.compareUnsigned(first, key) > 0;
    }

    public boolean endsBefore(byte[] key) {
        return Arrays.compareUnsigned(last, key) < 0;
    }

    public boolean overlaps(Block other) {
        return !beginsAfter(other.last) && !endsBefore(other.first);
    }

    boolean touches(Block other) {
        return object.equals(other.object) && (offset + bytes == other.offset || other.offset + other.bytes == offset);
    }

    static int checksumOf(byte[] bytes, int from, int length) {
        CRC32C sum = new CRC32C();
        sum.update(bytes, from, length);
        return (int) sum.getValue();
    }
}
