package dev.decant.store.format;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Lately used records of one {@link Recurring} class, with their bytes. Threads may race here, which costs only a miss. */
final class Spellings {
    private static final int SLOTS = 512;

    private record Spelt(Object record, byte[] bytes) {}

    private final @Nullable Spelt[] byRecord = new Spelt[SLOTS];
    private final @Nullable Spelt[] byBytes = new Spelt[SLOTS];

    byte[] bytesOf(Object record, Function<Object, byte[]> write) {
        int slot = slotOf(record.hashCode());
        Spelt known = byRecord[slot];
        if (known == null || !known.record.equals(record)) {
            known = new Spelt(record, write.apply(record));
            byRecord[slot] = known;
        }
        return known.bytes;
    }

    /** Takes all that remains. */
    Object recordOf(ByteBuffer in, Function<ByteBuffer, Object> read) {
        int from = in.arrayOffset() + in.position();
        int to = from + in.remaining();
        CRC32C hash = new CRC32C();
        hash.update(in.array(), from, to - from);
        int slot = slotOf((int) hash.getValue());
        Spelt known = byBytes[slot];
        if (known == null || !Arrays.equals(known.bytes, 0, known.bytes.length, in.array(), from, to)) {
            known = new Spelt(read.apply(in), Arrays.copyOfRange(in.array(), from, to));
            byBytes[slot] = known;
        }
        in.position(in.limit());
        return known.record;
    }

    private static int slotOf(int hash) {
        return (hash * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(SLOTS - 1);
    }
}
