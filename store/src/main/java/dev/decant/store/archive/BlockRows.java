package dev.decant.store.archive;

import dev.decant.store.port.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** A block's entries once it is expanded, each as {@code key's length (4) | value's length (4) | key | value}, in the keys' order. */
public record BlockRows(Block block, byte[] plain) {
    static final int LENGTHS_BYTES = 2 * Integer.BYTES;

    public Optional<byte[]> get(byte[] key) {
        for (ByteBuffer in = ByteBuffer.wrap(plain); in.hasRemaining(); ) {
            int keyBytes = in.getInt();
            int valueBytes = in.getInt();
            int value = in.position() + keyBytes;
            if (Arrays.equals(plain, in.position(), value, key, 0, key.length)) {
                return Optional.of(Arrays.copyOfRange(plain, value, value + valueBytes));
            }
            in.position(value + valueBytes);
        }
        return Optional.empty();
    }

    public List<Disk.Entry> entries() {
        List<Disk.Entry> entries = new ArrayList<>();
        for (ByteBuffer in = ByteBuffer.wrap(plain); in.hasRemaining(); ) {
            Disk.Entry entry = new Disk.Entry(new byte[in.getInt()], new byte[in.getInt()]);
            in.get(entry.key()).get(entry.value());
            entries.add(entry);
        }
        return entries;
    }
}
