package dev.decant.store.port;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/** A disk at one moment. Reading it blocks, so that belongs inside {@link Workers}. Any thread may close it, also twice. */
public interface DiskSnapshot extends AutoCloseable {
    Optional<byte[]> get(Disk.Column column, byte[] key);

    /** For a value that is only passed through, and so is not worth caching. The buffer may be used again for the thread's next. */
    default Optional<ByteBuffer> getInPlace(Disk.Column column, byte[] key) {
        return get(column, key).map(it -> ByteBuffer.wrap(it.clone()));
    }

    /** Shows the visitor each key and value from {@code from} up to, and without, {@code to}, while it returns true. */
    void scan(Disk.Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);

    /** The same keys, the greatest first. */
    void scanDown(Disk.Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);

    /**
     * Like {@link #scan}, in buffers that begin at 0 and may be used again for the next entry. The visitor may change them, and must
     * not begin another such scan.
     */
    default void scanInPlace(Disk.Column column, byte[] from, byte[] to, BiPredicate<ByteBuffer, ByteBuffer> visitor) {
        scan(
                column,
                from,
                to,
                (key, value) -> visitor.test(ByteBuffer.wrap(key.clone()), ByteBuffer.wrap(value.clone())));
    }

    /** See {@link Disk#local}. Closing either closes both. */
    default DiskSnapshot local() {
        return this;
    }

    /** The same, for one thread at a time that is about to get these keys of rows, in this order. Closing either closes both. */
    default DiskSnapshot expecting(Supplier<List<byte[]>> rowKeys) {
        return this;
    }

    @Override
    void close();
}
