package dev.decant.node.changes;

import dev.decant.bulk.BulkNode.ChangePage;
import dev.decant.bulk.LoggedChange;
import dev.decant.protocol.port.ChangeLog.Mark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Reads one page of a change log, without holding up its writers. A change that repeats is given once. */
final class ChangeLogReader {
    static final int MAX_CHANGES = 8_192;
    static final int MAX_ENTRIES_READ = 1 << 18;

    private static final int ENTRIES_A_READ = 2_048;

    /** After entries that could be skipped, the next ones probably can be too. */
    private static final int ENTRIES_AFTER_A_SKIP = 64;

    private final RecentStorageIndex index;
    private final String storage;
    private final int keyspaceTag;
    private final byte[] storageId;
    private final int limit;
    private final Set<LoggedChange> found = new LinkedHashSet<>();

    ChangeLogReader(RecentStorageIndex index, String keyspace, String storageId, int limit) {
        this.index = index;
        this.storage = storageId;
        this.keyspaceTag = ChangeSegment.tag(keyspace);
        this.storageId = HexFormat.of().parseHex(storageId);
        this.limit = Math.max(1, Math.min(limit, MAX_CHANGES));
    }

    /** @param segments the one that has the position, and all later ones */
    ChangePage read(List<ChangeSegment> segments, long from) throws IOException {
        long position = from;
        long budget = MAX_ENTRIES_READ;
        long unread = 0;
        for (ChangeSegment segment : segments) {
            long start = Math.max(from, segment.first());
            if (unread > 0) {
                unread += segment.entries();
            } else {
                position = scan(segment, start, Math.min(segment.end(), start + budget));
                budget -= position - start;
                unread = segment.end() - position;
            }
        }
        return new ChangePage(List.copyOf(found), new Mark(segments.get(0).log(), position), unread);
    }

    private long scan(ChangeSegment segment, long from, long to) throws IOException {
        long position = from;
        while (position < to && found.size() < limit) {
            long next = storage.isEmpty() ? position : index.skipOthers(storage, position, to);
            if (next == to) {
                return to;
            }
            int count = (int) Math.min(next > position ? ENTRIES_AFTER_A_SKIP : ENTRIES_A_READ, to - next);
            position = next;
            ByteBuffer entries = segment.read(position, count);
            for (int i = 0; i < count && found.size() < limit; i++, position++) {
                if (ChangeSegment.matches(entries, i, keyspaceTag, storageId)) {
                    found.add(ChangeSegment.decode(entries, i));
                }
            }
        }
        return position;
    }
}
