package dev.decant.store.archive;

import dev.decant.store.format.Tag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

    public boolean isSameAs(Block other) {
        return id().equals(other.id());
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

    /** Cuts them into runs that one fetch can bring: each lies side by side, and ends once it has so many bytes. */
    static List<List<Block>> inRuns(List<Block> blocks, int mostBytes) {
        List<List<Block>> runs = new ArrayList<>();
        List<Block> run = new ArrayList<>();
        long bytes = 0;
        for (Block next : blocks) {
            if (run.isEmpty() || bytes >= mostBytes || !run.get(run.size() - 1).touches(next)) {
                run = new ArrayList<>();
                runs.add(run);
                bytes = 0;
            }
            run.add(next);
            bytes += next.bytes;
        }
        return runs;
    }

    static int checksumOf(byte[] bytes, int from, int length) {
        CRC32C sum = new CRC32C();
        sum.update(bytes, from, length);
        return (int) sum.getValue();
    }
}
