package dev.decant.store.transfer;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.ReplicaSnapshot;
import java.util.List;
import java.util.function.Consumer;

/** The rows that are to be mended: those of some ranges, or else those of some keys. Either ascend. */
record Suspects(List<HashRange> ranges, List<Key> keys) {
    static Suspects ofRanges(List<HashRange> ranges) {
        return new Suspects(ranges, List.of());
    }

    static Suspects ofKeys(List<Key> keys) {
        return new Suspects(List.of(), keys);
    }

    Suspects within(KeySpan span) {
        return new Suspects(
                span.hashes().withinAny(ranges),
                keys.stream().filter(span::contains).toList());
    }

    boolean isEmpty() {
        return ranges.isEmpty() && keys.isEmpty();
    }

    /** As {@link Pages#scan}. It blocks. */
    Key scan(ReplicaSnapshot snapshot, Shard shard, KeySpan span, long bytes, Consumer<Row> visitor) {
        return keys.isEmpty()
                ? Pages.scan(snapshot, shard, span, ranges, bytes, visitor)
                : Pages.lookUp(snapshot, shard, span, within(span).keys, bytes, visitor);
    }
}
