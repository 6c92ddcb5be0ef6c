package dev.decant.store.transfer;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.Glance;
import dev.decant.store.replica.ReplicaSnapshot;
import dev.decant.store.transfer.TransferCalls.Leaf;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads of a snapshot that end at a {@linkplain KeySpan cut}, once they have seen enough. They block. */
final class Pages {
    /** What a row costs beside its key and its document, so that a page of tiny rows is bounded too. */
    private static final long ROW_OVERHEAD = 64;

    private Pages() {}

    static long weightOf(Row row) {
        return row.bytes() + ROW_OVERHEAD;
    }

    static long weightOf(Glance row) {
        return row.bytes() + ROW_OVERHEAD;
    }

    /**
     * Shows the visitor about so many bytes, and gives the cut up to which it has seen every row. That is beyond the start, and
     * within a hash only if the next row has the same one as the last.
     */
    static Key glance(ReplicaSnapshot snapshot, Shard shard, KeySpan span, long bytes, Consumer<Glance> visitor) {
        long[] left = {bytes};
        return glanceWhile(snapshot, shard, span, row -> {
            left[0] -= weightOf(row);
            visitor.accept(row);
            return left[0] > 0;
        });
    }

    /** The same, up to the row after which the visitor wants no other. */
    static Key glanceWhile(ReplicaSnapshot snapshot, Shard shard, KeySpan span, Predicate<Glance> visitor) {
        var scan = new Object() {
            Key end = span.to();
            boolean isLast;
            long lastHash;

            /** The remains of a folder may show a key more than once, and always as whole rows. */
            @Nullable
            Key lastWhole;
        };
        snapshot.glance(shard, span, row -> {
            if (scan.isLast && !row.key().equals(scan.lastWhole)) {
                scan.end = row.hash() == scan.lastHash ? row.key() : Key.first(row.hash());
                return false;
            }
            scan.lastHash = row.hash();
            scan.lastWhole = row instanceof Glance.Whole ? row.key() : null;
            scan.isLast |= !visitor.test(row);
            return true;
        });
        return scan.end;
    }

    /** The same, with rows that the visitor may keep. */
    static Key scan(ReplicaSnapshot snapshot, Shard shard, KeySpan span, long bytes, Consumer<Row> visitor) {
        return glance(snapshot, shard, span, bytes, row -> visitor.accept(row.row()));
    }

    /** The same for what the span has of several ranges, which ascend. */
    static Key scan(
            ReplicaSnapshot snapshot,
            Shard shard,
            KeySpan span,
            List<HashRange> ranges,
            long bytes,
            Consumer<Row> visitor) {
        long[] left = {bytes};
        for (HashRange range : ranges) {
            KeySpan part = span.within(range);
            if (!part.isEmpty()) {
                Key end = scan(snapshot, shard, part, left[0], visitor.andThen(row -> left[0] -= weightOf(row)));
                if (left[0] <= 0) {
                    return end;
                }
            }
        }
        return span.to();
    }

    /** The same for some keys of the span, which ascend. */
    static Key lookUp(
            ReplicaSnapshot snapshot, Shard shard, KeySpan span, List<Key> keys, long bytes, Consumer<Row> visitor) {
        ReplicaSnapshot ahead = snapshot.expecting(shard, keys);
        long left = bytes;
        for (Key key : keys) {
            if (left <= 0) {
                return key;
            }
            Optional<Row> row = ahead.get(shard, key);
            row.ifPresent(visitor);
            left -= row.map(Pages::weightOf).orElse(ROW_OVERHEAD);
        }
        return span.to();
    }

    static KeyPage page(ReplicaSnapshot snapshot, Shard shard, KeySpan span, long bytes) {
        List<Row> rows = new ArrayList<>();
        return new KeyPage(rows, scan(snapshot, shard, span, bytes, rows::add));
    }

    static Row requireIntact(Shard shard, Row row) {
        if (!row.isIntact()) {
            throw badChecksum(shard, row.key());
        }
        return row;
    }

    static Unavailable badChecksum(Shard shard, Key key) {
        return new Unavailable("bad checksum at key \"%s\" of storage %s; put or delete that key to replace it"
                .formatted(key.text(), shard.storage()));
    }

    /** The ranges of those leaves for which this snapshot's rows give another digest, or in which one is damaged. */
    static List<HashRange> differing(ReplicaSnapshot snapshot, Shard shard, KeySpan span, List<Leaf> leaves) {
        long[] digests = new long[leaves.size()];
        int[] at = {0};
        glance(snapshot, shard, span, Long.MAX_VALUE, row -> {
            while (row.hash() >= leaves.get(at[0]).end()) {
                at[0]++;
            }
            digests[at[0]] = row.isIntact() ? row.digest(digests[at[0]]) : digests[at[0]] + 1;
        });
        return HashRange.union(IntStream.range(0, digests.length)
                .filter(i -> digests[i] != leaves.get(i).digest())
                .mapToObj(i -> new HashRange(
                        i == 0 ? span.from().hash() : leaves.get(i - 1).end(),
                        leaves.get(i).end()))
                .toList());
    }

    static List<RowHead> heads(ReplicaSnapshot snapshot, TransferCalls.AskHeads ask) {
        Workbench.requireFilled(snapshot.shard(ask.shard()));
        Set<Long> checked = new HashSet<>(ask.checked());
        return snapshot.heads(ask.shard(), ask.keys(), head -> checked.contains(head.fingerprint()));
    }

    /** Whether it has at least these rows, intact. Their keys ascend. */
    static boolean hasAll(ReplicaSnapshot snapshot, Shard shard, List<Row> rows) {
        List<RowHead> heads = snapshot.heads(shard, rows.stream().map(Row::key).toList(), head -> true);
        return heads.size() == rows.size()
                && IntStream.range(0, rows.size())
                        .allMatch(i -> heads.get(i).covers(rows.get(i).head()));
    }

    static boolean isDocument(Row row) {
        return row.isIntact() && row.isWritten() && !row.head().deleted();
    }
}
