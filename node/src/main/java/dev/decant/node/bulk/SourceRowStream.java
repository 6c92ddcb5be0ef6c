package dev.decant.node.bulk;

import com.google.common.collect.AbstractIterator;
import dev.decant.bulk.BulkNode.ReadPosition;
import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.bulk.BulkNode.Tally;
import dev.decant.bulk.RangeOwnership;
import dev.decant.bulk.ShardOwners;
import dev.decant.bulk.wire.ReusableBuffer;
import dev.decant.protocol.row.HashRange;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.utils.ByteBufferUtil;

/** A load's rows, checked, range by range in the order given. */
final class SourceRowStream extends AbstractIterator<SourceRowStream.Entry> {
    record Entry(long hash, ByteBuffer key, long micros, ByteBuffer cell) {
        Row asRowOf(RowTable table) {
            return table.row(hash, key, micros, cell);
        }
    }

    private static final int MAX_RANGES_A_PAGE = 256;

    private final StorageRef from;
    private final RangeOwnership sources;
    private final SourceReader reader;
    private final int replicaChoice = ThreadLocalRandom.current().nextInt();
    private final Supplier<ReusableBuffer> buffers;
    private final Deque<HashRange> unread;
    private final LocalScanner.Counter counter = new LocalScanner.Counter();
    private ByteBuffer page = ByteBuffer.allocate(0);

    /** A row's cell stays in the buffer that it came in. So if that is used again, a row is good only until the next. */
    SourceRowStream(
            StorageRef from,
            RangeOwnership sources,
            List<HashRange> ranges,
            SourceReader reader,
            Supplier<ReusableBuffer> buffers) {
        this.from = from;
        this.sources = sources;
        this.reader = reader;
        this.buffers = buffers;
        this.unread = new ArrayDeque<>(sources.cut(ranges));
    }

    Tally tally() {
        return counter.tally();
    }

    /** How the source puts a row on a page. */
    static void put(ReusableBuffer page, long hash, ByteBuffer key, long micros, ByteBuffer cell) {
        page.room(2 * Long.BYTES + 2 * Integer.BYTES + key.remaining() + cell.remaining())
                .putLong(hash)
                .putLong(micros)
                .putInt(key.remaining())
                .put(key.duplicate())
                .putInt(cell.remaining())
                .put(cell.duplicate());
    }

    @Override
    protected Entry computeNext() {
        while (!page.hasRemaining()) {
            if (unread.isEmpty()) {
                return endOfData();
            }
            turnPage();
        }
        long hash = page.getLong();
        long micros = page.getLong();
        // A copy, since an SSTable's writer keeps some keys for its index.
        ByteBuffer key = ByteBufferUtil.clone(nextField());
        ByteBuffer cell = nextField();
        LocalScanner.requireIntact(from.storage(), hash, key, micros, cell);
        counter.row(hash, key, micros, cell);
        return new Entry(hash, key, micros, cell);
    }

    private ByteBuffer nextField() {
        return ByteBufferUtil.readBytes(page, page.getInt());
    }

    private void turnPage() {
        ShardOwners holders = holders(unread.getFirst());
        List<HashRange> ranges = unread.stream()
                .takeWhile(range -> holders(range).equals(holders))
                .limit(MAX_RANGES_A_PAGE)
                .toList();
        ReusableBuffer buffer = buffers.get();
        ReadPosition bookmark = reader.read(from, holders.replicas(), replicaChoice, ranges, buffer);
        for (int i = 0; i < bookmark.ranges(); i++) {
            unread.removeFirst();
        }
        if (bookmark.ranges() < ranges.size()) {
            unread.addFirst(unread.removeFirst().startingAt(bookmark.end()));
        }
        page = buffer.contents();
    }

    private ShardOwners holders(HashRange range) {
        return sources.at(range.from()).holders();
    }
}
