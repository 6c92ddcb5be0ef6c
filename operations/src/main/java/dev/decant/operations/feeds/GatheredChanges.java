package dev.decant.operations.feeds;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The changes of one answer, each key once. */
final class GatheredChanges {
    private static final long MOST_BYTES = 4 << 20;
    private static final int BYTES_BESIDE_A_ROW = 256;

    private record Name(TableRef table, Key key) {}

    private final Map<Name, FeedPage.Changed> changes = new LinkedHashMap<>();
    private long bytes;

    /** False if there is no room for it. */
    boolean add(FeedPage.Changed change, int limit) {
        Name name = new Name(change.table(), change.row().key());
        if (!changes.containsKey(name)) {
            if (changes.size() >= limit || isFull()) {
                return false;
            }
            bytes += change.row().bytes();
        }
        changes.merge(
                name,
                change,
                (one, other) -> new FeedPage.Changed(one.table(), one.row().merge(other.row())));
        return true;
    }

    int size() {
        return changes.size();
    }

    /** About what they take of the heap. */
    long weight() {
        return bytes + (long) BYTES_BESIDE_A_ROW * changes.size();
    }

    boolean isEmpty() {
        return changes.isEmpty();
    }

    boolean isFull() {
        return bytes >= MOST_BYTES;
    }

    /** It lets go of them, as a watch that is shared may keep its call in memory for seconds. */
    List<FeedPage.Changed> take() {
        List<FeedPage.Changed> all = List.copyOf(changes.values());
        changes.clear();
        return all;
    }
}
