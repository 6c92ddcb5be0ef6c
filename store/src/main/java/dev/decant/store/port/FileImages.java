package dev.decant.store.port;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Files for {@link Disk.Column#ROWS} as bytes, so that one replica can build what several ingest. An {@link Image} is such a
 * file. Every call blocks, and so belongs inside {@link Workers}. A bad image is refused with {@code Unavailable}, and harms
 * no disk.
 */
public interface FileImages {
    interface Builder extends AutoCloseable {
        /** The keys ascend. It may move the buffers' positions, and keeps neither. */
        void add(ByteBuffer key, ByteBuffer value);

        /**
         * After at least one entry. The caller closes the image, which outlasts the builder.
         *
         * @param reader is shown every entry of the finished file, as by {@link DiskSnapshot#scanInPlace}. It may refuse the file with
         *     {@code Unavailable}
         */
        Image finish(BiConsumer<ByteBuffer, ByteBuffer> reader);

        default Image finish() {
            return finish((key, value) -> {});
        }

        @Override
        void close();
    }

    /** @param cold whether the disks that will take it are those of a cold placement */
    Builder builder(boolean cold);

    /** Like {@link Disk#stage}. It refuses an image with a key below {@code from}, or not below {@code to}. */
    Disk.StagedFile stage(Image image, byte[] from, byte[] to);

    List<Disk.Entry> entriesOf(Image image);

    static long bytesOf(List<byte[]> parts) {
        return parts.stream().mapToLong(it -> it.length).sum();
    }
}
