package dev.decant.store.backup;

import dev.decant.protocol.row.Row;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.Buckets;
import dev.decant.store.port.DamagedObject;
import dev.decant.store.port.Digests;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Rows in the order of their keys, deletion markers included, as blocks of {@code length (4) | checksum (4) | plain length (4) |
 * compressed rows}. Each block can be read and checked by itself, so a reader may fetch a file in ranges.
 */
public final class RowFile {
    private static final int BLOCK_BYTES = 64 << 10;

    /** What a row costs beside its key and its document, so that a file of tiny rows is bounded too. */
    private static final int ROW_OVERHEAD = 48;

    private static final int HEAD_BYTES = 2 * Integer.BYTES;

    record Block(@Tag(1) List<Row> rows) {}

    /** The bytes of a file, and what a manifest says of it. */
    public record Built(SavedFile file, byte[] bytes) {}

    private RowFile() {}

    /** For one thread at a time. */
    public static final class Builder {
        private final Buckets.Compressor compressor;
        private final List<byte[]> blocks = new ArrayList<>();
        private final List<Row> block = new ArrayList<>();
        private @Nullable Row first;
        private long weight;
        private long weightInBlocks;
        private long greatestMicros;

        public Builder(Buckets.Compressor compressor) {
            this.compressor = compressor;
        }

        /** Reservations' claims are left out, as they speak only of writes to the table that they were made in. */
        public void add(Row row) {
            weight += row.bytes() + ROW_OVERHEAD;
            if (!row.isWritten()) {
                return;
            }
            first = first == null ? row : first;
            block.add(row.withOwnClaim());
            greatestMicros = Math.max(greatestMicros, row.greatestMicros());
            if (weight - weightInBlocks >= BLOCK_BYTES) {
                endBlock();
            }
        }

        /** About the bytes of all that it was given, before compression. */
        public long weight() {
            return weight;
        }

        private void endBlock() {
            if (block.isEmpty()) {
                return;
            }
            byte[] plain = Tagged.encode(new Block(block));
            byte[] shrunk = compressor.shrink(plain);
            ByteBuffer whole = ByteBuffer.allocate(HEAD_BYTES + Integer.BYTES + shrunk.length);
            whole.putInt(Integer.BYTES + shrunk.length)
                    .putInt(0)
                    .putInt(plain.length)
                    .put(shrunk);
            whole.putInt(Integer.BYTES, checksumOf(whole.position(HEAD_BYTES)));
            blocks.add(whole.array());
            block.clear();
            weightInBlocks = weight;
        }

        /** Empty if there is no row. */
        public Optional<Built> build() {
            endBlock();
            ByteBuffer all = ByteBuffer.allocate(
                    blocks.stream().mapToInt(it -> it.length).sum());
            blocks.forEach(all::put);
            byte[] bytes = all.array();
            return Optional.ofNullable(first)
                    .map(row -> new Built(
                            new SavedFile(Digests.of(bytes), bytes.length, row.key(), greatestMicros), bytes));
        }
    }

    private static int checksumOf(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.duplicate());
        return (int) crc.getValue();
    }

    /** How many bytes the block at the buffer's position needs, as far as the buffer tells. */
    public static long nextBlockBytes(ByteBuffer in) {
        return HEAD_BYTES + (in.remaining() < HEAD_BYTES ? 0 : Integer.toUnsignedLong(in.getInt(in.position())));
    }

    /**
     * Takes one block from the buffer.
     *
     * @throws DamagedObject with that name, if it is not whole
     */
    public static List<Row> readBlock(String name, ByteBuffer in, Buckets.Compressor compressor) {
        long length = nextBlockBytes(in) - HEAD_BYTES;
        if (length < Integer.BYTES || length > in.remaining() - HEAD_BYTES) {
            throw DamagedObject.changed(name);
        }
        int checksum = in.getInt(in.position() + Integer.BYTES);
        ByteBuffer body = in.slice(in.position() + HEAD_BYTES, (int) length);
        if (checksumOf(body) != checksum) {
            throw DamagedObject.changed(name);
        }
        in.position(in.position() + HEAD_BYTES + (int) length);
        byte[] shrunk =
                Arrays.copyOfRange(body.array(), body.arrayOffset() + Integer.BYTES, body.arrayOffset() + (int) length);
        List<Row> rows = Tagged.decode(Block.class, compressor.expand(shrunk, body.getInt(0)))
                .rows();
        if (!rows.stream().allMatch(Row::isIntact)) {
            throw DamagedObject.changed(name);
        }
        return rows;
    }
}
