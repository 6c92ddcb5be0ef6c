package dev.decant.node.bulk;

import com.google.common.collect.AbstractIterator;
import dev.decant.bulk.BulkNode.Bookmark;
import dev.decant.bulk.BulkNode.Load;
import dev.decant.bulk.BulkNode.Tally;
import dev.decant.bulk.Holders;
import dev.decant.bulk.Nodes;
import dev.decant.bulk.wire.Parcel;
import dev.decant.core.row.Span;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.utils.ByteBufferUtil;

/** A load's rows, checked, span by span in the order given. Each page comes from any replica that will give it. */
final class Feed extends AbstractIterator<Feed.Entry> {
    /** A row, and the shard of the target that it belongs in. */
    record Entry(int shard, Row row) {}

    private static final int MAX_SPANS_A_PAGE = 256;

    private final Load load;
    private final RowTable target;
    private final Nodes nodes;
    private final Supplier<Parcel> parcels;
    private final Deque<Span> unread;
    private final Scans.Counter counter = new Scans.Counter();
    private ByteBuffer page = ByteBuffer.allocate(0);

    /** A row's cell stays in the parcel that it came in. So if that is used again, a row is good only until the next. */
    Feed(Load load, List<Span> spans, RowTable target, Nodes nodes, Supplier<Parcel> parcels) {
        this.load = load;
        this.target = target;
        this.nodes = nodes;
        this.parcels = parcels;
        this.unread = new ArrayDeque<>(load.sources().cut(spans));
    }

    Tally tally() {
        return counter.tally();
    }

    /** How the source puts a row on a page. */
    static void put(Parcel page, long hash, ByteBuffer key, long micros, ByteBuffer cell) {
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
        Scans.requireIntact(load.from().storage(), hash, key, micros, cell);
        counter.row(hash, key, micros, cell);
        return new Entry(load.to().storage().shardOf(hash), target.row(hash, key, micros, cell));
    }

    private ByteBuffer nextField() {
        return ByteBufferUtil.readBytes(page, page.getInt());
    }

    private void turnPage() {
        Holders holders = holders(unread.getFirst());
        List<Span> spans = unread.stream()
                .takeWhile(span -> holders(span).equals(holders))
                .limit(MAX_SPANS_A_PAGE)
                .toList();
        Parcel parcel = parcels.get();
        Bookmark bookmark = nodes.askAny(holders.replicas(), node -> node.read(load.from(), spans, parcel));
        for (int i = 0; i < bookmark.spans(); i++) {
            unread.removeFirst();
        }
        if (bookmark.spans() < spans.size()) {
            unread.addFirst(unread.removeFirst().startingAt(bookmark.end()));
        }
        page = parcel.contents();
    }

    private Holders holders(Span span) {
        return load.sources().at(span.from()).holders();
    }
}
