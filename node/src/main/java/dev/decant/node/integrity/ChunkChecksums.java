package dev.decant.node.integrity;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.cassandra.io.compress.CompressionMetadata;
import org.apache.cassandra.io.compress.CorruptBlockException;
import org.apache.cassandra.io.sstable.CorruptSSTableException;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.util.Memory;
import org.apache.cassandra.utils.concurrent.Ref;

/**
 * A copy of the checksum that ends each chunk of an SSTable's data. Cassandra compares a chunk only with the checksum
 * beside it, so it would believe any whole chunk, of whichever file or offset. Each read is compared with this copy too.
 */
final class ChunkChecksums {
    private static final int BYTES = Integer.BYTES;
    private static final Cleaner CLEANER = Cleaner.create();
    private static final Map<Path, Guard> GUARDS = new ConcurrentHashMap<>();

    private record Guard(ChunkChecksums checksums, CompressionMetadata chunks) {}

    private interface ByteVisitor {
        /** @param index counts the bytes of all of the file's checksums */
        void visit(int index, byte found);
    }

    /** Where the last chunk's checksum ends in the file. */
    private final long end;

    private final int size;
    /** Off the heap, since a terabyte has hundreds of megabytes of them. */
    private final Memory copy;

    ChunkChecksums(long end, byte[] checksums) {
        this.end = end;
        size = checksums.length;
        copy = Memory.allocate(Math.max(1, size));
        CLEANER.register(this, copy::free);
        for (int index = 0; index < size; index++) {
            copy.setByte(index, checksums[index]);
        }
    }

    /** Reads all the data, and fails unless it matches the file's digest. */
    static ChunkChecksums take(SSTableReader reader) throws IOException {
        if (!reader.compression) {
            return new ChunkChecksums(0, new byte[0]);
        }
        CompressionMetadata chunks = reader.getCompressionMetadata();
        byte[] checksums = new byte[count(chunks) * BYTES];
        // The chunks' offsets are freed with the SSTable.
        Ref<SSTableReader> held = reader.tryRef();
        if (held == null) {
            throw new NoSuchFileException(reader.getFilename());
        }
        try {
            SSTableFiles.of(reader.descriptor).verifyData((position, piece) -> {
                visitChecksums(chunks, position, piece, (index, found) -> checksums[index] = found);
                return true;
            });
            return new ChunkChecksums(checksums.length == 0 ? 0 : endOf(chunks, count(chunks) - 1), checksums);
        } finally {
            held.release();
        }
    }

    /** From now on {@link #checkRead} knows this SSTable's data, through whichever channel it is read. */
    void guard(SSTableReader reader) {
        if (size > 0) {
            Path data = SSTableFiles.of(reader.descriptor).file(SSTableFiles.DATA);
            Guard guard = new Guard(this, reader.getCompressionMetadata());
            GUARDS.put(data, guard);
            CLEANER.register(reader.descriptor, () -> GUARDS.remove(data, guard));
        }
    }

    static void checkRead(Path file, long position, ByteBuffer bytes) {
        Guard guard = GUARDS.get(file);
        if (guard != null) {
            visitChecksums(guard.chunks(), position, bytes, (index, found) -> {
                if (found != guard.checksums().byteAt(index)) {
                    String name = file.toString();
                    throw new CorruptSSTableException(new CorruptBlockException(name, position, bytes.limit()), name);
                }
            });
        }
    }

    /** Cheap enough for each start, and finds data that another file's has replaced as a whole. */
    void verifyLast(SSTableFiles sstable) throws IOException {
        if (size > 0) {
            ByteBuffer found = ByteBuffer.allocate(BYTES);
            try (FileChannel data = FileChannel.open(sstable.file(SSTableFiles.DATA))) {
                data.read(found, end - BYTES);
            }
            if (!found.flip().equals(ByteBuffer.wrap(bytesFrom(size - BYTES)))) {
                throw new IOException(SSTableFiles.DATA + " does not end as it was written");
            }
        }
    }

    /** By the byte, since a read may begin or end within a checksum. */
    private static void visitChecksums(
            CompressionMetadata chunks, long position, ByteBuffer bytes, ByteVisitor visitor) {
        long limit = position + bytes.limit();
        for (int chunk = firstToEndAfter(chunks, position); chunk < count(chunks); chunk++) {
            long start = endOf(chunks, chunk) - BYTES;
            if (start >= limit) {
                return;
            }
            for (long at = Math.max(start, position); at < Math.min(start + BYTES, limit); at++) {
                visitor.visit(chunk * BYTES + (int) (at - start), bytes.get((int) (at - position)));
            }
        }
    }

    private static int firstToEndAfter(CompressionMetadata chunks, long position) {
        int low = 0;
        for (int high = count(chunks); low < high; ) {
            int middle = (low + high) >>> 1;
            if (endOf(chunks, middle) > position) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private static int count(CompressionMetadata chunks) {
        return (int) ((chunks.dataLength + chunks.chunkLength() - 1) / chunks.chunkLength());
    }

    private static long endOf(CompressionMetadata chunks, int index) {
        CompressionMetadata.Chunk chunk = chunks.chunkFor((long) index * chunks.chunkLength());
        return chunk.offset + chunk.length + BYTES;
    }

    private byte byteAt(int index) {
        try {
            return copy.getByte(Objects.checkIndex(index, size));
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    private byte[] bytesFrom(int first) {
        byte[] bytes = new byte[size - first];
        for (int index = first; index < size; index++) {
            bytes[index - first] = byteAt(index);
        }
        return bytes;
    }

    void writeTo(DataOutput out) throws IOException {
        out.writeLong(end);
        out.writeInt(size / BYTES);
        out.write(bytesFrom(0));
    }

    static ChunkChecksums readFrom(DataInput in) throws IOException {
        long end = in.readLong();
        byte[] checksums = new byte[in.readInt() * BYTES];
        in.readFully(checksums);
        return new ChunkChecksums(end, checksums);
    }
}
