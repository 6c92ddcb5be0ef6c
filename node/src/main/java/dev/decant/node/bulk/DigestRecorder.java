package dev.decant.node.bulk;

import dev.decant.bulk.BulkNode.Digest;
import dev.decant.bulk.BulkNode.RowDigests;
import dev.decant.bulk.BulkNode.Tally;
import dev.decant.bulk.wire.ReusableBuffer;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Row;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Notes each row's digest as a load passes it, range after range. A row takes its hash, its digest and its size. */
final class DigestRecorder implements RowTable.Visitor {
    private static final int ROW_BYTES = 2 * Long.BYTES + Integer.BYTES;
    private static final int BLOCK_BYTES = 256 * ROW_BYTES;

    /** They travel in one frame with the offer of a file. The rows beyond are scanned when they are compared. */
    private static final int MOST_BLOCKS = 2048;

    private final List<RowDigests> blocks = new ArrayList<>();
    private final ReusableBuffer rows = new ReusableBuffer();
    private long from;
    private long previous;

    void begin(long hash) {
        from = hash;
    }

    @Override
    public void row(long hash, ByteBuffer key, long micros, ByteBuffer cell) {
        if (rows.size() >= BLOCK_BYTES && hash != previous) {
            end(hash);
        }
        previous = hash;
        rows.room(ROW_BYTES).putLong(hash).putLong(digest(hash, micros, cell)).putInt(size(key, cell));
    }

    /** Says that every row from the beginning up to this hash has been shown. */
    void end(long hash) {
        if (from < hash && blocks.size() < MOST_BLOCKS) {
            blocks.add(new RowDigests(
                    new HashRange(from, hash), Arrays.copyOf(rows.contents().array(), rows.size())));
        }
        rows.clear();
        from = hash;
    }

    List<RowDigests> blocks() {
        return blocks;
    }

    /** Of those of the block's rows that lie in the range. */
    static Digest sum(RowDigests block, HashRange range) {
        ByteBuffer rows = ByteBuffer.wrap(block.rows());
        long count = 0;
        long bytes = 0;
        long sum = 0;
        for (int at = 0; at < rows.limit() && rows.getLong(at) < range.to(); at += ROW_BYTES) {
            if (rows.getLong(at) >= range.from()) {
                count++;
                sum += rows.getLong(at + Long.BYTES);
                bytes += rows.getInt(at + 2 * Long.BYTES);
            }
        }
        return new Digest(new Tally(count, bytes), sum);
    }

    static int size(ByteBuffer key, ByteBuffer cell) {
        return key.remaining() + cell.remaining() - Row.HEADER_BYTES;
    }

    /** A row's hash, timestamp, tag and checksum, well mixed. The checksum stands for the key and the document. */
    static long digest(long hash, long micros, ByteBuffer cell) {
        long tag = cell.getLong(cell.position());
        int checksum = cell.getInt(cell.position() + Long.BYTES);
        return mix(mix(mix(mix(hash) + micros) + tag) + checksum);
    }

    /** SplitMix64's finalizer: one to one, so rows that differ in a single field always differ here. */
    private static long mix(long value) {
        value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
        return value ^ (value >>> 31);
    }
}
