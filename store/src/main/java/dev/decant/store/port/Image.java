package dev.decant.store.port;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The bytes of one of {@link FileImages}' files, wherever they lie: in the heap, beside it, or on the node that built it. */
public interface Image extends AutoCloseable {
    /** Stands for a file that would have no entry. */
    Image NONE = of(List.of());

    long bytes();

    /**
     * Fills what remains of the buffer with the bytes from that place on, which must all exist. It blocks, and so belongs inside
     * {@link Workers}. It throws {@code Unavailable} if they cannot be had, as after {@link #close}.
     */
    void read(long at, ByteBuffer into);

    default boolean isInHeap() {
        return false;
    }

    /** Gives back the memory of an image that a builder has made. */
    @Override
    default void close() {}

    /** Copies it into the heap. It blocks. */
    default List<byte[]> parts(int partBytes) {
        List<byte[]> parts = new ArrayList<>();
        for (long at = 0; at < bytes(); at += partBytes) {
            byte[] part = new byte[(int) Math.min(partBytes, bytes() - at)];
            read(at, ByteBuffer.wrap(part));
            parts.add(part);
        }
        return parts;
    }

    static Image of(List<byte[]> parts) {
        long bytes = FileImages.bytesOf(parts);
        return new Image() {
            @Override
            public long bytes() {
                return bytes;
            }

            @Override
            public boolean isInHeap() {
                return true;
            }

            @Override
            public void read(long at, ByteBuffer into) {
                long skipped = at;
                for (byte[] part : parts) {
                    int from = (int) Math.min(skipped, part.length);
                    into.put(part, from, Math.min(part.length - from, into.remaining()));
                    skipped -= from;
                }
            }
        };
    }
}
