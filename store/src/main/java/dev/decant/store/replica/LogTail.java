package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.PendingRows.Place;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The last synced entries of a replica's own log, in memory. Every write is told of about three times to each replica. With this,
 * a sender whose followers keep up reads no disk, and a follower need not look up what it has just logged itself.
 */
final class LogTail {
    /** A chunk that ends at {@code last}, and the rows that its heads were taken from. */
    record Appended(long last, LogChunk chunk, List<Row> rows) {}

    private static final class Entry {
        final Place place;
        final Origin origin;
        final RowHead head;
        final long position;

        /** Rows are dropped long before their heads. */
        @Nullable
        Row row;

        Entry(Place place, Origin origin, RowHead head, long position, Row row) {
            this.place = place;
            this.origin = origin;
            this.head = head;
            this.position = position;
            this.row = row;
        }
    }

    private record Kept(long last, LogChunk chunk, List<Entry> entries) {}

    private static final int PAGES_OF_ROWS = 2;
    private static final int SLICES_OF_HEADS = 8;

    private final ReplicaState state;
    private final StoreLimits limits;
    private final Deque<Kept> chunks = new ArrayDeque<>();
    private final Queue<Entry> havingRows = new ArrayDeque<>();
    private final Map<Place, Entry> latest = new HashMap<>();
    private final Map<Origin, Long> rowsBeyond = new EnumMap<>(Origin.class);
    private long log;
    private long end;
    private long headsBeyond;
    private long rowBytes;
    private long endAtLastLook;

    LogTail(ReplicaState state, StoreLimits limits) {
        this.state = state;
        this.limits = limits;
    }

    /** Must be given every chunk of the log, as it is shown. */
    void add(long toLog, Appended next) {
        LogChunk chunk = next.chunk;
        long before = next.last - chunk.size();
        if (toLog != log || before != end) {
            dropUpTo(end);
            log = toLog;
            headsBeyond = before;
            rowsBeyond.clear();
            endAtLastLook = before;
        }
        end = next.last;
        List<Entry> entries = new ArrayList<>(next.rows.size());
        for (int i = 0; i < next.rows.size(); i++) {
            Row row = next.rows.get(i);
            Entry entry = new Entry(
                    new Place(chunk.shard(), row.key()),
                    chunk.origin(),
                    chunk.heads().get(i),
                    before + i + 1,
                    row);
            entries.add(entry);
            havingRows.add(entry);
            latest.put(entry.place, entry);
            rowBytes += Rows.weight(row);
        }
        chunks.add(new Kept(end, chunk, entries));
        dropUpTo(end - (long) SLICES_OF_HEADS * limits.keysAtOnce());
    }

    /** Drops what was there at the last call, so that a replica at rest keeps nothing. */
    void age() {
        dropUpTo(endAtLastLook);
        endAtLastLook = end;
    }

    private void dropUpTo(long position) {
        while (!chunks.isEmpty() && chunks.getFirst().last <= position) {
            Kept old = chunks.removeFirst();
            old.entries.forEach(it -> latest.remove(it.place, it));
            headsBeyond = old.last;
        }
        while (!havingRows.isEmpty()
                && (havingRows.element().position <= headsBeyond
                        || rowBytes > (long) PAGES_OF_ROWS * limits.pageBytes())) {
            Entry old = havingRows.remove();
            rowBytes -= Rows.weight(Objects.requireNonNull(old.row));
            rowsBeyond.put(old.origin, old.position);
            old.row = null;
        }
    }

    /** True only if the log has an entry of that key which is no older. */
    boolean covers(Shard shard, RowHead head) {
        Entry own = latest.get(new Place(shard, head.key()));
        return own != null && own.head.covers(head);
    }

    /** The logs for a follower that lacks nothing but what is here. It is good until the loop's next step. */
    Optional<LogView> viewFor(LogVector since, Optional<Origin> withRows) {
        if (since.at(log) < Math.max(headsBeyond, withRows.map(rowsBeyond::get).orElse(0L))
                || !since.covers(state.trimmed())) {
            return Optional.empty();
        }
        for (long held : state.heldLogs()) {
            if (state.vector().at(held) > (held == log ? end : since.at(held))) {
                return Optional.empty();
            }
        }
        return Optional.of(new View());
    }

    private final class View implements LogView {
        @Override
        public LogVector vector() {
            return state.vector();
        }

        @Override
        public LogVector trimmed() {
            return state.trimmed();
        }

        @Override
        public List<Long> heldLogs() {
            return state.heldLogs();
        }

        @Override
        public ShardRecord shard(Shard shard) {
            // Every shard with an entry has a record, so one that is not in memory is purged. A timer must not be
            // refused.
            return state.records().hasInMemory(shard)
                    ? state.shard(shard)
                    : new ShardRecord(shard, ShardState.PURGED, "", Lineage.NONE, LogVector.EMPTY);
        }

        @Override
        public List<ShardRecord> trimmedBeyond(LogVector since) {
            return List.of();
        }

        @Override
        public void chunks(long ofLog, long beyond, BiPredicate<Long, LogChunk> visitor) {
            Deque<Kept> wanted = new ArrayDeque<>();
            for (Iterator<Kept> back = chunks.descendingIterator(); ofLog == log && back.hasNext(); ) {
                Kept kept = back.next();
                if (kept.last <= beyond) {
                    break;
                }
                wanted.addFirst(kept);
            }
            for (Kept kept : wanted) {
                if (!visitor.test(kept.last, kept.chunk)) {
                    return;
                }
            }
        }

        @Override
        public Optional<Row> get(Shard shard, Key key) {
            Entry entry = Objects.requireNonNull(latest.get(new Place(shard, key)));
            return Optional.of(Objects.requireNonNull(entry.row));
        }
    }
}
